#include "io/store/object_store.h"

#include "io/store/directory_store.h"
#include "io/store/file_transfer.h"
#include "io/store/s3_endpoint.h"
#include "io/store/s3_store.h"

namespace kestrel::store {

Status ObjectStore::download_file(const std::string& key, const ObjectDigest& expected,
                                  const Path& target) {
  return download_parts(key, expected, target, [&](auto offset, auto size) {
    return get_object_range(key, offset, size);
  });
}

bool is_s3_url(std::string_view url) {
  return url.starts_with("http://") || url.starts_with("https://");
}

Status check_store_url(const StoreOptions& options) {
  if (is_s3_url(options.url)) return parse_s3_location(options).status();
  if (!options.url.empty() && options.url.find("://") == std::string::npos) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "store URL '{}' is neither a directory nor http(s)://HOST/BUCKET[/PREFIX]",
                    options.url);
}

Result<std::shared_ptr<ObjectStore>> open_object_store(const StoreOptions& options) {
  RETURN_IF_ERROR(check_store_url(options));
  if (is_s3_url(options.url)) return open_s3_store(options);
  return open_directory_store(options.url);
}

}  // namespace kestrel::store
