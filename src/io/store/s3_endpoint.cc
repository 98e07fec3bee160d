#include "io/store/s3_endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>

#include "base/secrets.h"

namespace kestrel::store {
namespace {

// A secret key may contain colons. A session token has none, and has hundreds of characters.
constexpr std::size_t kMinTokenLength = 100;

// The packaged libcurl knows only the first path.
constexpr const char* kSystemCaBundles[] = {
    "/etc/ssl/certs/ca-certificates.crt",  // Debian, Ubuntu, Arch.
    "/etc/pki/tls/certs/ca-bundle.crt",    // Fedora, RHEL, Amazon Linux.
    "/etc/ssl/ca-bundle.pem",              // SUSE.
    "/etc/ssl/cert.pem"};

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// BUCKET.s3.REGION.amazonaws.com and its variants. A VPC endpoint's own name has no bucket.
bool is_aws_virtual_host(const std::string& host) {
  return absl::StrContains(host, ".amazonaws.com") &&
         (absl::StrContains(host, ".s3.") || absl::StrContains(host, ".s3-")) &&
         !host.starts_with("bucket.vpce-") && !host.starts_with("vpce-");
}

bool can_start_with_bucket(const std::string& host) {
  return absl::StrContains(host, '.') && !host.starts_with("s3.") &&
         std::ranges::any_of(host, absl::ascii_isalpha);
}

bool is_valid_credential(const std::string& text) {
  return !text.empty() && std::ranges::none_of(text, absl::ascii_iscntrl);
}

S3Credentials parse_credentials(const std::string& line) {
  const auto strip_field = [](const std::string& field) {
    return std::string(absl::StripAsciiWhitespace(field));
  };
  const std::size_t first_colon = line.find(':');
  if (first_colon == std::string::npos) return {};
  const std::size_t last_colon = line.rfind(':');
  const bool has_token = last_colon > first_colon && line.size() - last_colon > kMinTokenLength;
  const std::size_t secret_end = has_token ? last_colon : line.size();
  return {strip_field(line.substr(0, first_colon)),
          strip_field(line.substr(first_colon + 1, secret_end - first_colon - 1)),
          has_token ? strip_field(line.substr(last_colon + 1)) : ""};
}

}  // namespace

Result<S3Location> parse_s3_location(const StoreOptions& options) {
  std::vector<std::string> components = absl::StrSplit(options.url, '/', absl::SkipEmpty());
  // libcurl and proxies remove dot segments after the request is signed.
  std::erase(components, ".");
  const std::string host = components.size() < 2 ? "" : components[1];
  // The message omits the URL, which may hold a password.
  if (host.empty() || absl::StrContains(host, '@') ||
      options.url.find_first_of("?#") != std::string::npos) {
    return absl::InvalidArgumentError(
        "an S3 URL must be http(s)://HOST[:PORT]/BUCKET[/PREFIX], without credentials or a query");
  }
  if (std::ranges::count(components, "..") > 0) {
    return make_error(StatusCode::kInvalidArgument, "url={} must not contain '..'", options.url);
  }
  const bool is_virtual_host = options.is_virtual_host || is_aws_virtual_host(host) ||
                               (components.size() == 2 && can_start_with_bucket(host));
  if (!is_virtual_host && components.size() == 2) {
    return make_error(StatusCode::kInvalidArgument,
                      "url={} names no bucket: use http(s)://HOST[:PORT]/BUCKET[/PREFIX]",
                      options.url);
  }
  S3Location location{components[0] + "//" + host};
  if (!is_virtual_host) location.bucket_url += '/' + components[2];
  for (std::size_t index = is_virtual_host ? 2 : 3; index < components.size(); ++index) {
    location.key_prefix += components[index] + '/';
  }
  return location;
}

Result<S3Credentials> read_s3_credentials(const Path& path) {
  S3Credentials credentials;
  if (path.empty()) {
    credentials = {get_environment_variable("AWS_ACCESS_KEY_ID"),
                   get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                   get_environment_variable("AWS_SESSION_TOKEN")};
  } else {
    ASSIGN_OR_RETURN(const std::string text, read_secret_file(path));
    if (is_valid_credential(text)) credentials = parse_credentials(text);
  }
  if (is_valid_credential(credentials.access_key) && is_valid_credential(credentials.secret_key) &&
      (credentials.session_token.empty() || is_valid_credential(credentials.session_token))) {
    return credentials;
  }
  if (path.empty()) {
    return absl::InvalidArgumentError(
        "an S3 store requires store.credentials_file (--credentials-file for a backup), or "
        "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  return make_error(StatusCode::kInvalidArgument,
                    "path={} must hold one line, ACCESS_KEY:SECRET_KEY[:SESSION_TOKEN]",
                    path.string());
}

Result<Path> find_ca_bundle(const Path& ca_file) {
  const Path path = ca_file.empty() ? Path(get_environment_variable("AWS_CA_BUNDLE")) : ca_file;
  if (!path.empty()) {
    const Status status = File::open(path, O_RDONLY).status();
    if (status.ok()) return path;
    return make_error(StatusCode::kInvalidArgument, "cannot read the store's CA bundle: {}",
                      get_message(status));
  }
  for (const char* candidate : kSystemCaBundles) {
    if (File::open(candidate, O_RDONLY).ok()) return Path(candidate);
  }
  return absl::FailedPreconditionError(
      "the system has no CA bundle: install ca-certificates, or set store.ca_file or "
      "AWS_CA_BUNDLE");
}

}  // namespace kestrel::store
