#include "io/store/s3_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <openssl/hmac.h>

#include <array>

#include "base/secrets.h"

namespace kestrel::store {
namespace {

std::string compute_hmac(const std::string& key, const std::string& text) {
  std::array<unsigned char, 32> digest{};
  HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(text.data()),
       text.size(), digest.data(), nullptr);
  return {digest.begin(), digest.end()};
}

// Proxies pass the host on in lowercase, without a final dot and without the scheme's default port.
std::string normalize_authority(const std::string& authority, int default_port) {
  const std::size_t colon = authority.ends_with(']') ? authority.npos : authority.rfind(':');
  const std::string host =
      absl::AsciiStrToLower(absl::StripSuffix(authority.substr(0, colon), "."));
  int port = 0;
  const bool has_port =
      colon != authority.npos && absl::SimpleAtoi(authority.substr(colon + 1), &port);
  return has_port && port != default_port ? fmt::format("{}:{}", host, port) : host;
}

}  // namespace

void sign_s3_request(std::string_view method, std::string_view url,
                     const S3Credentials& credentials, std::string_view region, TimeMs time_ms,
                     S3Headers& headers) {
  const int default_port = url.starts_with("https:") ? 443 : 80;
  url.remove_prefix(url.find("//") + 2);
  const std::pair<std::string, std::string> path_and_query =
      absl::StrSplit(std::string(url.substr(url.find('/'))), '?');
  const std::string time =
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
  headers["host"] = normalize_authority(std::string(url.substr(0, url.find('/'))), default_port);
  headers["x-amz-date"] = time;
  if (!credentials.session_token.empty()) {
    headers["x-amz-security-token"] = credentials.session_token;
  }
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, path_and_query.first, path_and_query.second,
                  header_lines, header_names, headers.at("x-amz-content-sha256"));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", time.substr(0, 8), region);
  std::string key = "AWS4" + credentials.secret_key;
  for (const auto part : absl::StrSplit(scope, '/')) key = compute_hmac(key, std::string(part));
  const std::string signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope,
                                    absl::BytesToHexString(compute_sha256(canonical_request))));
  headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                  credentials.access_key, scope, header_names, absl::BytesToHexString(signature));
}

}  // namespace kestrel::store
