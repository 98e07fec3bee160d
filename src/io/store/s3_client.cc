#include "io/store/s3_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>
#include <pugixml.hpp>

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/secrets.h"

namespace kestrel::store {
namespace {

constexpr int kMaxAttemptCount = 3;
constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr long kConnectTimeoutSeconds = 5;
// A transfer times out if it stays below kMinBytesPerSecond for kStallTimeoutSeconds.
constexpr long kMinBytesPerSecond = 1024;
constexpr long kStallTimeoutSeconds = 20;
// CompleteMultipartUpload can send only white space for minutes.
constexpr long kCompletionTimeoutSeconds = 600;
constexpr long kKeepAliveSeconds = 3;
constexpr long kTransferBufferBytes = 512 << 10;
// NoSuchUpload follows a completion whose response was lost. Uploading the object again succeeds.
constexpr std::string_view kTransientErrorCodes[] = {"IncompleteBody", "NoSuchUpload",
                                                     "RequestTimeout", "XAmzContentSHA256Mismatch"};

std::string escape_component(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), text.size()), curl_free);
  return escaped.get();
}

std::string format_target(const S3Request& request) {
  std::string target = "/" + absl::StrReplaceAll(escape_component(request.key), {{"%2F", "/"}});
  char separator = '?';
  for (const auto& [name, value] : request.parameters) {
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escape_component(value));
  }
  return target;
}

std::size_t append_to_body(char* data, std::size_t, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

StatusCode classify_error(long http_status, std::string_view error_code) {
  if (error_code == "NoSuchKey") return StatusCode::kNotFound;
  if (http_status == 416) return StatusCode::kDataLoss;
  if (http_status == 507) return StatusCode::kResourceExhausted;
  const bool is_transient = http_status == 200 || http_status == 408 || http_status == 409 ||
                            http_status == 429 || http_status >= 500 ||
                            std::ranges::count(kTransientErrorCodes, error_code) > 0;
  return is_transient ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition;
}

Status check_response(const S3Request& request, long http_status, const std::string& body) {
  const bool is_success = http_status / 100 == 2;
  if (is_success && request.method != "POST") return {};
  // CompleteMultipartUpload can report an error in the body of a 200 response.
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  if (is_success && document.document_element() && !error) return {};
  return make_error(classify_error(http_status, error.child_value("Code")),
                    "S3 {} key={}: status={} code={} message={}", request.method, request.key,
                    http_status, error.child_value("Code"), error.child_value("Message"));
}

}  // namespace

S3Client::S3Client(std::string bucket_url, const std::string& region, std::string credentials)
    : bucket_url_(std::move(bucket_url)),
      signature_provider_(fmt::format("aws:amz:{}:s3", region)),
      credentials_(std::move(credentials)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  Handle handle = acquire_handle();
  Result<S3Response> response = send_attempt(handle.get(), request);
  for (int attempt = 1; attempt < kMaxAttemptCount && absl::IsUnavailable(response.status());
       ++attempt) {
    std::this_thread::sleep_for(attempt * kRetryDelay);
    response = send_attempt(handle.get(), request);
  }
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(std::move(handle));
  return response;
}

S3Client::Handle S3Client::acquire_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

Result<S3Response> S3Client::send_attempt(void* handle, const S3Request& request) const {
  const std::string hash_header =
      "x-amz-content-sha256: " + absl::BytesToHexString(compute_sha256(request.body));
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, hash_header.c_str()), curl_slist_free_all);
  S3Response response;

  curl_easy_reset(handle);
  curl_easy_setopt(handle, CURLOPT_URL, (bucket_url_ + format_target(request)).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, signature_provider_.c_str());
  curl_easy_setopt(handle, CURLOPT_USERPWD, credentials_.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  const bool is_completion = request.method == "POST" && request.parameters.contains("uploadId");
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME,
                   is_completion ? kCompletionTimeoutSeconds : kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, kKeepAliveSeconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, kKeepAliveSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  if (!request.byte_range.empty()) {
    curl_easy_setopt(handle, CURLOPT_RANGE, request.byte_range.c_str());
  }
  if (request.method == "PUT" || request.method == "POST") {
    curl_slist_append(headers.get(), "Content-Type: application/octet-stream");
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }

  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    return make_error(StatusCode::kUnavailable, "S3 {} key={}: {}", request.method, request.key,
                      curl_easy_strerror(code));
  }
  long http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  RETURN_IF_ERROR(check_response(request, http_status, response.body));
  response.is_partial = http_status == 206;
  curl_header* etag = nullptr;
  if (curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    response.etag = etag->value;
  }
  return response;
}

}  // namespace kestrel::store
