#include "io/http/request_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <random>

#include "base/bytes.h"

namespace kestrel::http {
namespace {

using boost::beast::iequals;

// A connection keeps buffers up to this size for its next request.
constexpr std::size_t kMaxReusedFieldBytes = 256;
constexpr std::size_t kMaxRequestIdBytes = 128;

void generate_request_id(std::string& request_id) {
  thread_local std::uint64_t counter = [] {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }();
  request_id.resize(16);
  fmt::format_to(request_id.data(), FMT_COMPILE("{:016x}"), mix_bits(counter++));
}

bool is_valid_request_id(std::string_view value) {
  return !value.empty() && value.size() <= kMaxRequestIdBytes &&
         std::ranges::all_of(value, absl::ascii_isprint);
}

void clear_field(std::string& field) {
  field.clear();
  if (field.capacity() > kMaxReusedFieldBytes) field.shrink_to_fit();
}

// RFC 9112 section 3.2.2: a server accepts a target such as "http://host/path".
std::string_view remove_authority(std::string_view target) {
  if (!iequals(target.substr(0, 7), "http://") && !iequals(target.substr(0, 8), "https://"))
    return target;
  const std::size_t path_index = target.find_first_of("/?", target.find("//") + 2);
  return path_index == std::string_view::npos || target[path_index] == '?'
             ? "/"
             : target.substr(path_index);
}

// RFC 3986 section 6.2.2.2: an encoded unreserved character is equivalent to the character.
void decode_unreserved_characters(std::string& target) {
  std::size_t size = std::min(target.find('%'), target.size());
  for (std::size_t index = size; index < target.size(); ++index) {
    const char* digits = &target[index + 1];
    unsigned char decoded = 0;
    const bool is_decoded = target[index] == '%' && index + 2 < target.size() &&
                            std::from_chars(digits, digits + 2, decoded, 16).ptr == digits + 2 &&
                            (absl::ascii_isalnum(decoded) ||
                             std::string_view("-._~").find(decoded) != std::string_view::npos);
    target[size++] = is_decoded ? static_cast<char>(decoded) : target[index];
    if (is_decoded) index += 2;
  }
  target.resize(size);
}

// RFC 9110 section 7.2: uri-host [ ":" port ].
bool is_valid_host(std::string_view value) {
  const std::size_t colon_index = value.find_last_of(":]");
  if (colon_index != std::string_view::npos && value[colon_index] == ':') {
    if (!std::ranges::all_of(value.substr(colon_index + 1), absl::ascii_isdigit)) return false;
    value = value.substr(0, colon_index);
  }
  const bool is_ip_literal = value.size() > 2 && value.starts_with('[') && value.ends_with(']');
  if (is_ip_literal) value = value.substr(1, value.size() - 2);
  return std::ranges::all_of(value, [&](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("-._~%!$&'()*+,;=", character) ||
           (is_ip_literal && character == ':');
  });
}

// A repeated field forms one list. "*" takes precedence for If-None-Match and a tag for If-Match,
// so that a malformed mixture is a false condition.
void add_condition(std::string_view value, TagCondition preferred, TagCondition& condition) {
  if (condition != preferred)
    condition = value == "*" ? TagCondition::kAny : TagCondition::kListedTags;
}

}  // namespace

RequestParser::RequestParser(Request& request) : request_(request) {
  for (std::string* field : {&request_.method, &request_.target, &request_.authorization})
    clear_field(*field);
  request_.idempotency_key.reset();
  generate_request_id(request_.request_id);
  request_.if_match = request_.if_none_match = TagCondition::kAbsent;
  request_.body.clear();
}

std::optional<Response> RequestParser::check_fields() const {
  if (field_error_ != nullptr) return make_error_response(400, "invalid_argument", field_error_);
  if (!has_host_ && !is_version_1_0_)
    return make_error_response(400, "invalid_argument", "Host: HTTP/1.1 requires this header");
  if (!has_content_coding_) return std::nullopt;
  Response response = make_error_response(415, "unsupported_encoding",
                                          "Content-Encoding: send the body uncompressed");
  response.headers = "Accept-Encoding: identity\r\n";
  return response;
}

void RequestParser::on_request_impl(Verb verb, Text method, Text target, int version, Error&) {
  is_head_ = verb == Verb::head;
  is_version_1_0_ = version == 10;
  request_.method = is_head_ ? std::string_view("GET") : std::string_view(method);
  request_.target = remove_authority(target);
  decode_unreserved_characters(request_.target);
}

void RequestParser::on_field_impl(Field field, Text name, Text value, Error& error) {
  if (is_header_done()) return;  // A trailer.
  switch (field) {
    case Field::host:
      if (std::exchange(has_host_, true) || !is_valid_host(value))
        field_error_ = "Host: expected one header with a host and an optional port";
      return;
    case Field::authorization:
      if (std::exchange(has_authorization_, true)) field_error_ = "Authorization: duplicate header";
      request_.authorization = std::string_view(value);
      return;
    case Field::transfer_encoding:
      // Beast would ignore another coding, and parse the body as the next request. RFC 9112 section
      // 6.1 declares any coding faulty in HTTP/1.0.
      if (!iequals(value, "chunked") || is_version_1_0_)
        error = boost::beast::http::error::bad_transfer_encoding;
      return;
    case Field::content_encoding:
      has_content_coding_ |= !value.empty() && !iequals(value, "identity");
      return;
    case Field::content_range:
      // RFC 9110 section 14.5: a part must not be stored as the whole.
      if (request_.method == "PUT") field_error_ = "Content-Range: a PUT must send the whole body";
      return;
    case Field::expect:
      expects_continue_ |= iequals(value, "100-continue");
      return;
    case Field::if_match:
      return add_condition(value, TagCondition::kListedTags, request_.if_match);
    case Field::if_none_match:
      return add_condition(value, TagCondition::kAny, request_.if_none_match);
    default:
      if (iequals(name, "X-Request-Id") && is_valid_request_id(value))
        request_.request_id = std::string_view(value);
      if (!iequals(name, "Idempotency-Key")) return;
      if (request_.idempotency_key) field_error_ = "Idempotency-Key: duplicate header";
      request_.idempotency_key = std::string_view(value);
  }
}

}  // namespace kestrel::http
