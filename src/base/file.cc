#include "base/file.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/secrets.h"

namespace kestrel {
namespace {

Path get_parent_directory(const Path& path) {
  return path.has_parent_path() ? path.parent_path() : Path(".");
}

}  // namespace

Status make_file_error(int error_number, std::string_view operation, const Path& path) {
  const Status status =
      absl::ErrnoToStatus(error_number, fmt::format("{} path={}", operation, path.string()));
  // Abseil also maps the errors of a detached device, such as ENXIO, to kNotFound.
  const bool is_device_error = absl::IsNotFound(status) && error_number != ENOENT;
  return is_device_error ? absl::UnknownError(status.message()) : status;
}

Result<File> File::open(const Path& path, int flags) {
  File file;
  file.path_ = path;
  file.descriptor_ = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (file.descriptor_ < 0) return make_file_error(errno, "open", path);
  return file;
}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Status File::read_at(std::uint64_t offset, void* buffer, std::size_t size) const {
  for (std::size_t total = 0; total < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pread(descriptor_, static_cast<char*>(buffer) + total, size - total, offset + total));
    if (count < 0) return make_file_error(errno, "read", path_);
    if (count == 0) {
      return make_error(StatusCode::kDataLoss, "unexpected end of file: path={} offset={} size={}",
                        path_.string(), offset, size);
    }
    total += count;
  }
  return {};
}

Status File::write_at(std::uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) return make_file_error(errno, "write", path_);
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Status File::write_back_at(std::uint64_t offset, std::string_view bytes) const {
  RETURN_IF_ERROR(write_at(offset, bytes));
  constexpr unsigned kFlags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (::sync_file_range(descriptor_, offset, bytes.size(), kFlags) == 0) return {};
  return make_file_error(errno, "sync_file_range", path_);
}

Status File::truncate(std::uint64_t size) const {
  return ::ftruncate(descriptor_, size) == 0 ? Status() : make_file_error(errno, "truncate", path_);
}

Status File::sync() const {
  if (::fdatasync(descriptor_) == 0) return {};
  const int error_number = errno;
  // Linux marks the unwritten pages clean. Evicting them makes readers see what the disk holds.
  ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  return make_file_error(error_number, "fdatasync", path_);
}

Result<std::uint64_t> File::get_size() const {
  struct stat attributes {};
  if (::fstat(descriptor_, &attributes) != 0) return make_file_error(errno, "stat", path_);
  return attributes.st_size;
}

Result<std::string> read_file(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.read_at(0, bytes.data(), size));
  return bytes;
}

Result<std::vector<Path>> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) return make_file_error(error.value(), "list", directory);
  return paths;
}

Status write_file_atomically(const Path& path, std::string_view bytes) {
  return create_file_atomically(path, [&](const File& file) { return file.write_at(0, bytes); });
}

Status create_file_atomically(const Path& path,
                              const std::function<Status(const File&)>& write_contents) {
  const Path temporary_path =
      fmt::format("{}.{}{}", path.string(), generate_random_token(8), kTemporaryFileSuffix);
  ASSIGN_OR_RETURN(const File file, File::open(temporary_path, O_RDWR | O_CREAT | O_EXCL));
  Status status = write_contents(file);
  if (status.ok()) status = file.sync();
  if (status.ok()) status = rename_durably(temporary_path, path);
  if (!status.ok()) ::unlink(temporary_path.c_str());
  return status;
}

Status rename_durably(const Path& source, const Path& target) {
  if (::rename(source.c_str(), target.c_str()) != 0) {
    return make_file_error(errno, "rename", target);
  }
  return sync_directory(get_parent_directory(target));
}

Status sync_directory(const Path& directory) {
  ASSIGN_OR_RETURN(const File file, File::open(directory, O_RDONLY | O_DIRECTORY));
  // EINVAL: the file system cannot synchronize a directory, like some network shares.
  if (::fsync(file.get_descriptor()) == 0 || errno == EINVAL) return {};
  return make_file_error(errno, "fsync", directory);
}

Result<File> lock_directory(const Path& directory) {
  ASSIGN_OR_RETURN(File file, File::open(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(file.get_descriptor(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) return make_file_error(errno, "flock", directory);
  return make_error(StatusCode::kFailedPrecondition, "another process is using directory={}",
                    directory.string());
}

Status create_directories_durably(const Path& directory) {
  std::error_code error;
  const Path parent = get_parent_directory(directory);
  if (std::filesystem::is_directory(directory, error)) {
    // Its creator may be another thread, or may have crashed, before syncing the parent.
    return ::access(parent.c_str(), R_OK | W_OK) == 0 ? sync_directory(parent) : Status();
  }
  RETURN_IF_ERROR(create_directories_durably(parent));
  if (::mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_file_error(errno, "mkdir", directory);
  }
  return sync_directory(parent);
}

}  // namespace kestrel
