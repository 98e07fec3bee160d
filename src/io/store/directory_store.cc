#include "io/store/directory_store.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/secrets.h"
#include "io/store/file_transfer.h"

namespace kestrel::store {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(Path root) : root_(std::move(root)) { check_root().IgnoreError(); }

  Status put_object(const std::string& key, std::string_view bytes) override {
    RETURN_IF_ERROR(create_parent_directory(key));
    return write_file_atomically(root_ / key, bytes);
  }

  // link(2), unlike rename(2), never replaces its target, and is atomic on NFS too.
  Status create_object(const std::string& key, std::string_view bytes) override {
    const std::string temporary_key =
        fmt::format("{}.{}{}", key, generate_random_token(8), kTemporaryFileSuffix);
    RETURN_IF_ERROR(put_object(temporary_key, bytes));
    const Path path = root_ / key;
    Status status = ::link((root_ / temporary_key).c_str(), path.c_str()) == 0
                        ? sync_directory(path.parent_path())
                        : make_file_error(errno, "link", path);
    status.Update(delete_object(temporary_key));
    return status;
  }

  Result<std::string> get_object(const std::string& key) override {
    RETURN_IF_ERROR(check_root());
    return read_file(root_ / key);
  }

  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override {
    RETURN_IF_ERROR(check_root());
    ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
    return read_file_range(file, offset, size);
  }

  Result<ObjectDigest> upload_file(const std::string& key, const Path& source) override {
    ASSIGN_OR_RETURN(const File input, File::open(source, O_RDONLY));
    ASSIGN_OR_RETURN(const ObjectDigest digest, compute_file_digest(input));
    RETURN_IF_ERROR(create_parent_directory(key));
    RETURN_IF_ERROR(create_file_atomically(root_ / key, [&](const File& output) {
      return transfer_parts(kUploadThreadCount, digest.size_bytes, [&](auto offset, auto size) {
        const Result<std::string> bytes = read_file_range(input, offset, size);
        return bytes.ok() ? output.write_back_at(offset, *bytes) : bytes.status();
      });
    }));
    return digest;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    RETURN_IF_ERROR(check_root());
    std::vector<ObjectInfo> objects;
    RETURN_IF_ERROR(collect_objects(prefix.substr(0, prefix.rfind('/') + 1), prefix, objects));
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  Status delete_object(const std::string& key) override {
    RETURN_IF_ERROR(check_root());
    const Path path = root_ / key;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT)
      return make_file_error(errno, "unlink", path);
    // An earlier call may have unlinked the file and failed here.
    const Status status = sync_directory(path.parent_path());
    return absl::IsNotFound(status) ? Status() : status;
  }

  Status sync_object(const std::string& key) override {
    RETURN_IF_ERROR(check_root());
    ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
    RETURN_IF_ERROR(file.sync());
    return sync_directory(file.get_path().parent_path());
  }

  std::string get_url() const override { return root_; }

  std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const override {
    Path path = root_;
    for (; level_count > 0; --level_count) path = path.parent_path();
    return open_directory_store(path);
  }

 private:
  // A temporary file of this age belongs to a writer that crashed.
  static constexpr TimeMs kMaxTemporaryFileAgeMs = 3'600'000;

  // A root that disappears, for example with its file system, says nothing about the objects.
  // Creating it again would put new objects where no other node finds them.
  Status check_root() {
    const bool is_expected = has_seen_root_;
    std::error_code error;
    if (std::filesystem::is_directory(root_, error)) {
      has_seen_root_ = true;
    } else if (is_expected) {
      return make_error(StatusCode::kUnavailable, "the store's directory={} has disappeared",
                        root_.string());
    }
    return {};
  }

  Status create_parent_directory(const std::string& key) {
    RETURN_IF_ERROR(check_root());
    RETURN_IF_ERROR(create_directories_durably((root_ / key).parent_path()));
    return check_root();
  }

  // `directory_key` is empty or ends with '/'.
  Status collect_objects(const std::string& directory_key, const std::string& prefix,
                         std::vector<ObjectInfo>& objects) {
    const Result<std::vector<Path>> paths = list_directory(root_ / directory_key);
    if (absl::IsNotFound(paths.status())) return {};
    RETURN_IF_ERROR(paths.status());
    for (const Path& path : *paths) {
      const std::string key = directory_key + path.filename().string();
      if (!key.starts_with(prefix)) continue;
      struct stat attributes {};
      if (::stat(path.c_str(), &attributes) != 0) {
        if (errno == ENOENT) continue;
        return make_file_error(errno, "stat", path);
      }
      if (S_ISDIR(attributes.st_mode)) {
        RETURN_IF_ERROR(collect_objects(key + '/', prefix, objects));
      } else if (!key.ends_with(kTemporaryFileSuffix)) {
        objects.push_back({key, static_cast<std::uint64_t>(attributes.st_size)});
      } else if (get_wall_time_ms() - attributes.st_mtim.tv_sec * 1000 > kMaxTemporaryFileAgeMs) {
        RETURN_IF_ERROR(delete_object(key));
      }
    }
    return {};
  }

  const Path root_;
  std::atomic<bool> has_seen_root_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> open_directory_store(const Path& root) {
  const Path path = std::filesystem::absolute(root).lexically_normal();
  return std::make_shared<DirectoryStore>(path.has_filename() ? path : path.parent_path());
}

}  // namespace kestrel::store
