#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "base/types.h"

namespace kestrel::store {

struct ObjectDigest {
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;  // compute_checksum of the whole object.

  bool operator==(const ObjectDigest&) const = default;
};

struct ObjectInfo {
  std::string key;
  std::uint64_t size_bytes = 0;
};

// Bytes that were written for `key`, but are not those of a current object.
struct Remnant {
  enum Kind { kTemporaryFile, kOldVersion, kUnfinishedUpload };

  std::string key;
  Kind kind = kTemporaryFile;
  std::string id;  // The file's name, or the ID of the version or upload.
};

// Blocking and thread-safe. A put is atomic and durable on return. Keys are '/'-separated.
// Errors: kNotFound, kUnavailable (outage or timeout), kDataLoss, kResourceExhausted.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Status put_object(const std::string& key, std::string_view bytes) = 0;
  // Like put_object, but returns kAlreadyExists instead of replacing an object. For small objects.
  // Of concurrent calls with different bytes, at most one succeeds; see exclusive_creation.h.
  virtual Status create_object(const std::string& key, std::string_view bytes) = 0;
  // The caller verifies the contents.
  virtual Result<std::string> get_object(const std::string& key) = 0;
  virtual Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                               std::uint64_t size) = 0;
  // The next two stream with bounded memory.
  virtual Result<ObjectDigest> upload_file(const std::string& key, const Path& source) = 0;
  // Creates `target` atomically and durably, and only if the object matches `expected`.
  virtual Status download_file(const std::string& key, const ObjectDigest& expected,
                               const Path& target);
  // Sorted by key.
  virtual Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) = 0;
  // Succeeds if the object does not exist.
  virtual Status delete_object(const std::string& key) = 0;
  // Makes a readable object durable. In a directory, it is not if its put failed or was
  // interrupted. The default suits a store that shows only durable objects.
  virtual Status sync_object(const std::string& /*key*/) { return {}; }
  // Includes those of writes in progress, which fail if their remnant is deleted.
  virtual Result<std::vector<Remnant>> list_remnants(const std::string& /*prefix*/) {
    return std::vector<Remnant>();
  }
  // Succeeds if it does not exist.
  virtual Status delete_remnant(const Remnant& /*remnant*/) { return {}; }

  virtual std::string get_url() const = 0;
  // Returns the store whose URL is shorter by `level_count` names, or null if there is none.
  virtual std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const = 0;
};

// The retry timeout for work that is expensive to start again: commands and builds.
inline constexpr std::chrono::minutes kLongRetryTimeout{30};

struct StoreOptions {
  // A directory, or an S3 bucket as http(s)://host[:port]/bucket[/prefix].
  std::string url;
  // The remaining options apply only to S3.
  std::string region = "us-east-1";
  // Holds ACCESS_KEY:SECRET_KEY[:SESSION_TOKEN], and is read again for each request.
  Path credentials_file;
  Path ca_file;
  // The host names the bucket, and the whole path is the prefix. Implied by AWS's host names.
  bool is_virtual_host = false;
  // How long a request is retried after its first three attempts have failed.
  Clock::duration retry_timeout{};
};

bool is_s3_url(std::string_view url);
Status check_store_url(const StoreOptions& options);

// Does not contact the store, so a node starts during an outage.
Result<std::shared_ptr<ObjectStore>> open_object_store(const StoreOptions& options);

}  // namespace kestrel::store
