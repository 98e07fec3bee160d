#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace kestrel::store {

struct S3Request {
  std::string method;
  std::string key;  // Empty for a request on the bucket.
  // Signature Version 4 needs sorted parameters, and libcurl 7.88 does not sort them.
  std::map<std::string, std::string> parameters;
  std::string_view body;
  std::string byte_range;  // "FIRST-LAST", or empty for the whole object.
};

struct S3Response {
  std::string body;
  std::string etag;
  bool is_partial = false;  // A server may ignore byte_range and send the whole object.
};

// Sends signed requests to one bucket over reused connections. Thread-safe.
class S3Client {
 public:
  // `credentials` is ACCESS_KEY:SECRET_KEY.
  S3Client(std::string bucket_url, const std::string& region, std::string credentials);

  // Retries transient failures twice. Every body carries a SHA-256 that the server verifies.
  Result<S3Response> send_request(const S3Request& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle acquire_handle();
  Result<S3Response> send_attempt(void* handle, const S3Request& request) const;

  const std::string bucket_url_;
  const std::string signature_provider_;
  const std::string credentials_;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace kestrel::store
