#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "io/store/retry.h"
#include "io/store/s3_endpoint.h"

namespace kestrel::store {

struct S3Request {
  std::string method;
  std::string key;  // Empty for a request on the bucket.
  // Signature Version 4 needs sorted parameters, and libcurl 7.88 does not sort them.
  std::map<std::string, std::string> parameters;
  std::string_view body;
  std::string byte_range;  // "FIRST-LAST", or empty for the whole object.
  bool is_create_only = false;
  // Of a multipart upload. A server can refuse that for good with a transient error, so its retries
  // end sooner, and with kAborted.
  bool is_completion = false;
};

struct S3Response {
  std::string body;
  std::string etag;
  bool is_partial = false;  // A server may ignore byte_range and send the whole object.
};

// Sends signed requests to one bucket over reused connections. Thread-safe.
class S3Client {
 public:
  S3Client(std::string bucket_url, StoreOptions options, S3Credentials credentials);

  // Retries transient failures; see StoreOptions::retry_timeout. The server verifies the checksums
  // of every body. Returns kAborted if the server has forgotten a multipart upload.
  Result<S3Response> send_request(const S3Request& request);
  Clock::duration get_retry_timeout() const { return options_.retry_timeout; }

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle acquire_handle();
  S3Credentials reload_credentials();
  AttemptResult send_attempt(void* handle, const S3Request& request, S3Response& response);

  const std::string bucket_url_;
  const StoreOptions options_;
  std::atomic<TimeMs> clock_offset_ms_ = 0;  // The server's time minus the local time.
  std::mutex mutex_;                         // Guards the fields below.
  S3Credentials credentials_;
  bool has_invalid_credentials_ = false;
  std::vector<Handle> idle_handles_;
};

}  // namespace kestrel::store
