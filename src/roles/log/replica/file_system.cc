#include "roles/log/replica/file_system.h"

#include <unistd.h>

namespace kestrel::replica {
namespace {

class LocalFile final : public FileHandle {
 public:
  explicit LocalFile(File file) : file_(std::move(file)) {}

  Status read_at(std::uint64_t offset, void* buffer, std::size_t size) const override {
    return file_.read_at(offset, buffer, size);
  }
  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    return file_.write_at(offset, bytes);
  }
  Status truncate(std::uint64_t size) override { return file_.truncate(size); }
  Status sync() override { return file_.sync(); }
  Result<std::uint64_t> get_size() const override { return file_.get_size(); }

 private:
  const File file_;
};

class LocalFileSystem final : public FileSystem {
 public:
  Result<FilePointer> open_file(const Path& path, int flags) override {
    ASSIGN_OR_RETURN(File file, File::open(path, flags));
    return std::make_unique<LocalFile>(std::move(file));
  }

  Status allocate_file(const Path& path, std::uint64_t size) override {
    ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT));
    const int error_number = ::posix_fallocate(file.get_descriptor(), 0, size);
    if (error_number == 0) return {};
    RETURN_IF_ERROR(remove_file(path));
    return make_file_error(error_number, "fallocate", path);
  }

  Result<std::uint64_t> get_file_size(const Path& path) override {
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(path, error);
    if (error) return make_file_error(error.value(), "stat", path);
    return size;
  }

  Status remove_file(const Path& path) override {
    return ::unlink(path.c_str()) == 0 ? Status() : make_file_error(errno, "unlink", path);
  }

  Status rename_durably(const Path& source, const Path& target) override {
    return kestrel::rename_durably(source, target);
  }

  Status create_directory_durably(const Path& directory) override {
    return create_directories_durably(directory);
  }

  Result<std::vector<std::string>> list_file_names(const Path& directory) override {
    ASSIGN_OR_RETURN(const std::vector<Path> paths, list_directory(directory));
    std::vector<std::string> names;
    names.reserve(paths.size());
    for (const Path& path : paths) names.push_back(path.filename());
    return names;
  }

  Status sync_directory(const Path& directory) override {
    return kestrel::sync_directory(directory);
  }

  Result<std::uint64_t> get_free_bytes(const Path& path) override {
    std::error_code error;
    const std::uint64_t free_bytes = std::filesystem::space(path, error).available;
    if (error) return make_file_error(error.value(), "statvfs", path);
    return free_bytes;
  }
};

}  // namespace

FileSystem& get_local_file_system() {
  static auto* const file_system = new LocalFileSystem();  // Outlives every thread.
  return *file_system;
}

}  // namespace kestrel::replica
