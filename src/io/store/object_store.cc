#include "io/store/object_store.h"

#include "io/store/directory_store.h"
#include "io/store/file_transfer.h"
#include "io/store/s3_store.h"

namespace kestrel::store {

Status ObjectStore::download_file(const std::string& key, const ObjectDigest& expected,
                                  const Path& target) {
  return create_file_atomically(target, [&](const File& file) -> Status {
    RETURN_IF_ERROR(transfer_parts(expected.size_bytes, [&](auto offset, auto size) {
      const Result<std::string> bytes = get_object_range(key, offset, size);
      return bytes.ok() ? file.write_back_at(offset, *bytes) : bytes.status();
    }));
    ASSIGN_OR_RETURN(const ObjectDigest actual, compute_file_digest(file));
    if (actual == expected) return {};
    return make_error(StatusCode::kDataLoss,
                      "checksum mismatch: key={} expected={:#x} actual={:#x}", key,
                      expected.checksum, actual.checksum);
  });
}

bool is_s3_url(std::string_view url) {
  return url.starts_with("http://") || url.starts_with("https://");
}

Result<std::shared_ptr<ObjectStore>> open_object_store(const StoreOptions& options) {
  if (is_s3_url(options.url)) return open_s3_store(options);
  if (options.url.find("://") == std::string::npos) return open_directory_store(options.url);
  return make_error(StatusCode::kInvalidArgument,
                    "store URL '{}' is neither a directory nor http(s)://HOST/BUCKET[/PREFIX]",
                    options.url);
}

}  // namespace kestrel::store
