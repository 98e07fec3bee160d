#include "io/store/s3_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>
#include <pugixml.hpp>

#include <algorithm>
#include <array>

#include "base/secrets.h"
#include "io/store/s3_signature.h"

namespace kestrel::store {
namespace {

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

// Includes the name lookup, for which a resolver may try several servers for 5 s each.
constexpr long kConnectTimeoutSeconds = 20;
// A transfer times out if it stays below kMinBytesPerSecond for kStallTimeoutSeconds.
constexpr long kMinBytesPerSecond = 1024;
constexpr long kStallTimeoutSeconds = 20;
// CompleteMultipartUpload can send only white space for minutes.
constexpr long kCompletionTimeoutSeconds = 600;
// A minute of the 30 that commands and builders allow.
constexpr int kCompletionRetryDivisor = 30;
constexpr long kKeepAliveSeconds = 3;
constexpr long kTransferBufferBytes = 512 << 10;
constexpr curl_off_t kMaxRetryAfterSeconds = 300;
constexpr std::size_t kMaxErrorTextLength = 300;
constexpr std::string_view kTransientErrorCodes[] = {"BadDigest",      "IncompleteBody",
                                                     "RequestTimeout", "RequestTimeTooSkewed",
                                                     "SlowDown",       "XAmzContentSHA256Mismatch"};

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

std::string compute_md5(std::string_view bytes) {
  std::array<unsigned char, 16> digest{};
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  return {digest.begin(), digest.end()};
}

S3Headers make_headers(const S3Request& request) {
  S3Headers headers;
  headers["x-amz-content-sha256"] = absl::BytesToHexString(compute_sha256(request.body));
  if (request.method == "PUT" || request.method == "POST") {
    headers["content-type"] = "application/octet-stream";
  }
  // A bucket with Object Lock refuses an upload without it.
  if (request.method == "PUT") {
    headers["content-md5"] = absl::Base64Escape(compute_md5(request.body));
  }
  if (request.is_create_only) headers["if-none-match"] = "*";
  return headers;
}

HeaderList make_header_list(const S3Headers& headers) {
  HeaderList list(nullptr, curl_slist_free_all);
  for (const auto& [name, value] : headers) {
    list.reset(curl_slist_append(list.release(), fmt::format("{}: {}", name, value).c_str()));
  }
  return list;
}

std::string get_response_header(void* handle, const char* name) {
  curl_header* header = nullptr;
  const bool is_present = curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
  return is_present ? header->value : "";
}

StatusCode classify_error(long http_status, std::string_view error_code) {
  if (error_code == "NoSuchKey") return StatusCode::kNotFound;
  if (error_code == "NoSuchUpload") return StatusCode::kAborted;
  if (http_status == 412) return StatusCode::kAlreadyExists;
  if (http_status == 416) return StatusCode::kDataLoss;
  if (http_status == 501 || error_code == "NotImplemented") return StatusCode::kUnimplemented;
  if (http_status == 507) return StatusCode::kResourceExhausted;
  const bool is_transient = http_status == 200 || http_status == 408 || http_status == 409 ||
                            http_status == 429 || http_status >= 500 ||
                            std::ranges::count(kTransientErrorCodes, error_code) > 0;
  return is_transient ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition;
}

// The server's text goes into logs and terminals.
std::string escape_server_text(const std::string& text) {
  return absl::StrReplaceAll(absl::CHexEscape(text.substr(0, kMaxErrorTextLength)), {{"\\'", "'"}});
}

Status check_response(void* handle, const S3Request& request, long http_status,
                      const std::string& body, const std::string& region) {
  const bool is_success = http_status / 100 == 2;
  if (is_success && request.method != "POST") return {};
  // CompleteMultipartUpload can report an error in the body of a 200 response.
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  if (is_success && document.document_element() && !error) return {};
  std::string text = fmt::format("status={} code={} message={}", http_status,
                                 error.child_value("Code"), error.child_value("Message"));
  std::string bucket_region = get_response_header(handle, "x-amz-bucket-region");
  if (bucket_region.empty()) bucket_region = error.child_value("Region");
  if (!bucket_region.empty() && bucket_region != region) {
    text += fmt::format("; the bucket is in region={}, not {}", bucket_region, region);
  }
  return {classify_error(http_status, error.child_value("Code")), escape_server_text(text)};
}

Status make_transport_error(CURLcode code, const char* details) {
  const char* message = *details != '\0' ? details : curl_easy_strerror(code);
  if (code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{}; name a private authority in store.ca_file (--ca-file for a backup) or "
                      "AWS_CA_BUNDLE",
                      message);
  }
  // OpenSSL's text for a server that answers a TLS handshake in plain HTTP.
  const bool is_permanent =
      code == CURLE_URL_MALFORMAT || absl::StrContains(message, "wrong version number");
  return {is_permanent ? StatusCode::kFailedPrecondition : StatusCode::kUnavailable, message};
}

void set_transfer_options(void* handle, const S3Request& request) {
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  // In HTTP/2, a timeout closes only the stream, and the retry would use the stalled connection.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  // A resumed TLS session verifies no certificate, so a removed authority would stay trusted.
  curl_easy_setopt(handle, CURLOPT_SSL_SESSIONID_CACHE, 0L);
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
  if (!request.byte_range.empty()) {
    curl_easy_setopt(handle, CURLOPT_RANGE, request.byte_range.c_str());
  }
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
}

}  // namespace

S3Client::S3Client(std::string bucket_url, StoreOptions options, S3Credentials credentials)
    : bucket_url_(std::move(bucket_url)),
      options_(std::move(options)),
      credentials_(std::move(credentials)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  Handle handle = acquire_handle();
  S3Response response;
  const auto run_attempt = [&] {
    AttemptResult result = send_attempt(handle.get(), request, response = {});
    if (!result.status.ok()) {
      result.status = make_error(result.status.code(), "S3 {} {}/{}: {}", request.method,
                                 bucket_url_, request.key, get_message(result.status));
    }
    return result;
  };
  // A server can accept one kind and fail another. The directory separates the periodic listings
  // and reads of the owner marker from the reads of a build.
  const std::string request_kind =
      fmt::format("{} {} {}", request.method, request.byte_range.empty() ? "whole" : "range",
                  Path(request.key).parent_path().string());
  const Clock::duration timeout =
      options_.retry_timeout / (request.is_completion ? kCompletionRetryDivisor : 1);
  Status status = retry_request(timeout, run_attempt, {}, request_kind);
  if (absl::IsUnavailable(status) && timeout < options_.retry_timeout)
    status = absl::AbortedError(status.message());
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(std::move(handle));
  RETURN_IF_ERROR(status);
  return response;
}

S3Client::Handle S3Client::acquire_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

// A file that is being replaced may be missing or empty. The previous credentials then stay in use.
S3Credentials S3Client::reload_credentials() {
  const Result<S3Credentials> credentials = read_s3_credentials(options_.credentials_file);
  const std::lock_guard lock(mutex_);
  if (credentials.ok()) {
    credentials_ = *credentials;
  } else if (!has_invalid_credentials_) {
    spdlog::warn("keeping the previous S3 credentials: {}", get_message(credentials.status()));
  }
  has_invalid_credentials_ = !credentials.ok();
  return credentials_;
}

AttemptResult S3Client::send_attempt(void* handle, const S3Request& request, S3Response& response) {
  const std::string url = bucket_url_ + format_target(request);
  S3Headers signed_headers = make_headers(request);
  sign_s3_request(request.method, url, reload_credentials(), options_.region,
                  get_wall_time_ms() + clock_offset_ms_, signed_headers);
  const HeaderList headers = make_header_list(signed_headers);
  std::array<char, CURL_ERROR_SIZE> error_details{};

  curl_easy_reset(handle);
  set_transfer_options(handle, request);
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  if (!options_.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    // Each new connection reads the file. By default libcurl keeps its contents for 24 hours.
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  }
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_details.data());
  const CURLcode code = curl_easy_perform(handle);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
  if (code != CURLE_OK) return {make_transport_error(code, error_details.data())};

  long http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  curl_off_t retry_after_s = 0;
  curl_easy_getinfo(handle, CURLINFO_RETRY_AFTER, &retry_after_s);
  response.is_partial = http_status == 206;
  response.etag = get_response_header(handle, "ETag");
  if (http_status == 403 && absl::StrContains(response.body, "RequestTimeTooSkewed")) {
    const TimeMs server_time_ms =
        1000 * curl_getdate(get_response_header(handle, "Date").c_str(), nullptr);
    if (server_time_ms > 0) clock_offset_ms_ = server_time_ms - get_wall_time_ms();
  }
  return {check_response(handle, request, http_status, response.body, options_.region),
          std::chrono::seconds(std::clamp<curl_off_t>(retry_after_s, 0, kMaxRetryAfterSeconds))};
}

}  // namespace kestrel::store
