#include "io/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <map>
#include <mutex>
#include <regex>
#include <thread>

#include "base/progress_timer.h"
#include "base/secrets.h"
#include "io/store/exclusive_creation.h"
#include "io/store/file_transfer.h"
#include "io/store/pending_request.h"

namespace kestrel::store {
namespace {

// Whether create_file_atomically or create_object chose the name.
bool is_temporary_key(const std::string& key) {
  static const auto* const kPattern = new std::regex(R"(\.[0-9a-f]{16}\.tmp$)");
  return key.ends_with(kTemporaryFileSuffix) && std::regex_search(key, *kPattern);
}

// Gives `source` the name `target`, unless that exists. link(2) is atomic on NFS, which lacks
// RENAME_NOREPLACE; SMB and FAT have only the latter. Returns kUnimplemented if neither works.
Status publish_without_replacing(const Path& source, const Path& target) {
  const auto is_unsupported = [] { return errno == EOPNOTSUPP || errno == ENOSYS; };
  if (::link(source.c_str(), target.c_str()) != 0) {
    if (!is_unsupported() && errno != EPERM) return make_file_error(errno, "link", target);
    if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) != 0) {
      if (is_unsupported() || errno == EINVAL) return absl::UnimplementedError("RENAME_NOREPLACE");
      return make_file_error(errno, "rename", target);
    }
  }
  return sync_directory(target.parent_path());
}

constexpr const char* kReadErrorPayload = "kestrel/read-error";

// System calls on a stalled mount block without a timeout.
class FileRequest : public PendingRequest {
 public:
  FileRequest(std::string_view operation, const Path& root) {
    set_error(fmt::format("a {} in the object store at url={} makes no progress", operation,
                          root.string()),
              kStallTimeout);
  }
};

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(Path root, Clock::duration temporary_file_timeout)
      : root_(std::move(root)), temporary_file_timeout_(temporary_file_timeout) {}

  Status put_object(const std::string& key, std::string_view bytes) override {
    const FileRequest request("write", root_);
    return write_object(key, [&](const File& file) { return file.write_at(0, bytes); });
  }

  Status create_object(const std::string& key, std::string_view bytes) override {
    const FileRequest request("write", root_);
    const std::string temporary_key =
        fmt::format("{}.{}{}", key, generate_random_token(8), kTemporaryFileSuffix);
    RETURN_IF_ERROR(put_object(temporary_key, bytes));
    Status status = publish_without_replacing(root_ / temporary_key, root_ / key);
    status.Update(delete_object(temporary_key));
    return absl::IsUnimplemented(status) ? create_object_by_proposal(*this, key, bytes) : status;
  }

  Result<std::string> get_object(const std::string& key) override {
    const FileRequest request("read", root_);
    RETURN_IF_ERROR(check_root());
    return read_file(root_ / key);
  }

  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override {
    const FileRequest request("read", root_);
    for (int attempt_count = 1;; ++attempt_count) {
      RETURN_IF_ERROR(check_root());
      ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
      Result<std::string> bytes = read_file_range(file, offset, size);
      if (!absl::IsUnknown(bytes.status())) return bytes;
      // A bad sector or a file system's checksum gives EIO, EBADMSG or EUCLEAN at every read. The
      // caller then rebuilds the object from another copy, and keeps it if there is none.
      if (attempt_count == kMaxReadAttemptCount) {
        Status status = absl::DataLossError(bytes.status().message());
        status.SetPayload(kReadErrorPayload, {});
        return status;
      }
      std::this_thread::sleep_for(kReadRetryDelay);
    }
  }

  Result<ObjectDigest> upload_file(const std::string& key, const Path& source) override {
    ASSIGN_OR_RETURN(const File input, File::open(source, O_RDONLY));
    ASSIGN_OR_RETURN(const ObjectDigest digest, compute_file_digest(input));
    const FileRequest request("write", root_);
    RETURN_IF_ERROR(write_object(key, [&](const File& output) {
      return transfer_parts(kUploadThreadCount, digest.size_bytes, [&](auto offset, auto size) {
        request.record_progress();
        const Result<std::string> bytes = read_file_range(input, offset, size);
        return bytes.ok() ? output.write_back_at(offset, *bytes) : bytes.status();
      });
    }));
    return digest;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    const FileRequest request("listing", root_);
    RETURN_IF_ERROR(check_root());
    std::vector<ObjectInfo> objects;
    RETURN_IF_ERROR(
        collect_objects(prefix.substr(0, prefix.rfind('/') + 1), prefix, request, objects));
    remove_temporary_files(prefix, objects);
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  Status delete_object(const std::string& key) override {
    const FileRequest request("delete", root_);
    RETURN_IF_ERROR(check_root());
    const Path path = root_ / key;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT)
      return make_file_error(errno, "unlink", path);
    // An earlier call may have unlinked the file and failed here.
    const Status status = sync_directory(path.parent_path());
    return absl::IsNotFound(status) ? Status() : status;
  }

  Status sync_object(const std::string& key) override {
    const FileRequest request("write", root_);
    RETURN_IF_ERROR(check_root());
    ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
    RETURN_IF_ERROR(file.sync());
    return sync_directory(file.get_path().parent_path());
  }

  Result<std::vector<Remnant>> list_remnants(const std::string& prefix) override {
    const FileRequest request("listing", root_);
    RETURN_IF_ERROR(check_root());
    std::vector<ObjectInfo> files;
    RETURN_IF_ERROR(
        collect_objects(prefix.substr(0, prefix.rfind('/') + 1), prefix, request, files));
    std::vector<Remnant> remnants;
    for (const ObjectInfo& file : files) {
      // create_object writes its temporary file through another one.
      std::string key = file.key;
      while (is_temporary_key(key)) key.resize(key.rfind('.', key.rfind('.') - 1));
      if (key != file.key) remnants.push_back({key, Remnant::kTemporaryFile, file.key});
    }
    return remnants;
  }

  Status delete_remnant(const Remnant& remnant) override { return delete_object(remnant.id); }

  std::string get_url() const override { return root_; }

  std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const override {
    Path path = root_;
    for (; level_count > 0; --level_count) path = path.parent_path();
    return open_directory_store(path);
  }

 private:
  static constexpr int kMaxReadAttemptCount = 4;
  static constexpr std::chrono::milliseconds kReadRetryDelay{500};

  struct TemporaryFile {
    std::uint64_t size_bytes = 0;
    Clock::time_point first_seen_time;  // With this size.
  };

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

  Status write_object(const std::string& key,
                      const std::function<Status(const File&)>& write_contents) {
    const Path path = root_ / key;
    RETURN_IF_ERROR(check_root());
    RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
    RETURN_IF_ERROR(check_root());
    return create_file_atomically(path, [&](const File& file) {
      inherit_owner(file.get_path());
      return write_contents(file);
    });
  }

  // Files are private to their owner, and nodes must read what a command writes as root. A file
  // system that refuses lchown(2) assigns owners itself.
  void inherit_owner(Path path) const {
    struct stat root {};
    if (::geteuid() != 0 || ::stat(root_.c_str(), &root) != 0 || root.st_uid == 0) return;
    while (path.native().size() > root_.native().size() &&
           ::lchown(path.c_str(), root.st_uid, root.st_gid) == 0) {
      path = path.parent_path();
    }
  }

  // Removes them from the listing of `prefix`, and deletes those of writers that crashed. Their
  // modification times come from another machine's clock, so they do not tell an age.
  void remove_temporary_files(const std::string& prefix, std::vector<ObjectInfo>& objects) {
    const Clock::time_point now = Clock::now();
    std::map<std::string, TemporaryFile> files;
    std::erase_if(objects, [&](const ObjectInfo& object) {
      return is_temporary_key(object.key) &&
             files.insert({object.key, {object.size_bytes, now}}).second;
    });
    {
      const std::lock_guard lock(mutex_);
      std::erase_if(temporary_files_, [&](const auto& entry) {
        const auto file = files.find(entry.first);
        return entry.first.starts_with(prefix) &&
               (file == files.end() || file->second.size_bytes != entry.second.size_bytes);
      });
      for (auto& [key, file] : files) file = temporary_files_.emplace(key, file).first->second;
    }
    for (const auto& [key, file] : files) {
      if (now - file.first_seen_time > temporary_file_timeout_) delete_object(key).IgnoreError();
    }
  }

  // `directory_key` is empty or ends with '/'.
  Status collect_objects(const std::string& directory_key, const std::string& prefix,
                         const FileRequest& request, std::vector<ObjectInfo>& objects) {
    const Result<std::vector<Path>> paths = list_directory(root_ / directory_key);
    if (absl::IsNotFound(paths.status())) return {};
    RETURN_IF_ERROR(paths.status());
    for (const Path& path : *paths) {
      const std::string key = directory_key + path.filename().string();
      if (!key.starts_with(prefix)) continue;
      request.record_progress();
      struct stat attributes {};
      if (::stat(path.c_str(), &attributes) != 0) {
        if (errno == ENOENT) continue;
        return make_file_error(errno, "stat", path);
      }
      if (S_ISDIR(attributes.st_mode)) {
        RETURN_IF_ERROR(collect_objects(key + '/', prefix, request, objects));
      } else {
        objects.push_back({key, static_cast<std::uint64_t>(attributes.st_size)});
      }
    }
    return {};
  }

  const Path root_;
  const Clock::duration temporary_file_timeout_;
  std::atomic<bool> has_seen_root_ = false;
  std::mutex mutex_;
  std::map<std::string, TemporaryFile> temporary_files_;  // Guarded by mutex_.
};

}  // namespace

std::shared_ptr<ObjectStore> open_directory_store(const Path& root,
                                                  Clock::duration temporary_file_timeout) {
  const Path path = std::filesystem::absolute(root).lexically_normal();
  return std::make_shared<DirectoryStore>(path.has_filename() ? path : path.parent_path(),
                                          temporary_file_timeout);
}

bool is_read_error(const Status& status) {
  return status.GetPayload(kReadErrorPayload).has_value();
}

}  // namespace kestrel::store
