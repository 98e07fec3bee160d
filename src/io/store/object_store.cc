#include "io/store/object_store.h"

#include <atomic>

#include "io/store/directory_store.h"
#include "io/store/file_transfer.h"
#include "io/store/retry.h"
#include "io/store/s3_endpoint.h"
#include "io/store/s3_store.h"

namespace kestrel::store {
namespace {

// Under throttling, a download that began again after each failed part might never finish.
constexpr std::chrono::minutes kResumeTimeout{1};

}  // namespace

Status ObjectStore::download_file(const std::string& key, const ObjectDigest& expected,
                                  const Path& target) {
  return download_parts(key, expected, target, [&](auto offset, auto size) {
    return get_object_range(key, offset, size);
  });
}

Status download_parts(const std::string& key, const ObjectDigest& expected, const Path& target,
                      const RangeReader& read_range, std::uint64_t part_bytes) {
  std::atomic<bool> has_progress = false;
  return create_file_atomically(target, [&](const File& file) -> Status {
    const auto download_part = [&](std::uint64_t offset, std::uint64_t size) -> Status {
      Result<std::string> bytes = read_range(offset, size);
      if (absl::IsUnavailable(bytes.status()) && has_progress) {
        RETURN_IF_ERROR(retry_request(kResumeTimeout, [&] {
          bytes = read_range(offset, size);
          return AttemptResult{bytes.status()};
        }));
      }
      RETURN_IF_ERROR(bytes.status());
      has_progress = true;
      return file.write_back_at(offset, *bytes);
    };
    RETURN_IF_ERROR(
        transfer_parts(kDownloadThreadCount, expected.size_bytes, download_part, part_bytes));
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
