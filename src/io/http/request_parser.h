// Internal to the HTTP library.
#pragma once

#include <absl/strings/ascii.h>
#include <boost/beast/http/basic_parser.hpp>

#include <charconv>

#include "io/http/message.h"

namespace kestrel::http {

// Parses one request into a Request that the connection reuses, so it rarely allocates.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  explicit RequestParser(Request& request) : request_(request) {
    request_.authorization.clear();
    request_.idempotency_key.reset();
    request_.body.clear();
  }

  bool is_head() const { return is_head_; }
  bool is_version_1_0() const { return is_version_1_0_; }
  bool expects_continue() const { return expects_continue_ && !is_version_1_0_; }
  bool has_content_coding() const { return has_content_coding_; }

 private:
  using Error = boost::system::error_code;
  using Field = boost::beast::http::field;
  using Text = boost::beast::string_view;
  using Verb = boost::beast::http::verb;

  // RFC 9112 section 3.2.2: a server accepts a target such as "http://host/path".
  static std::string_view remove_authority(std::string_view target) {
    if (!target.starts_with("http://") && !target.starts_with("https://")) return target;
    const std::size_t path_index = target.find_first_of("/?", target.find("//") + 2);
    return path_index == std::string_view::npos ? "/" : target.substr(path_index);
  }

  // RFC 3986 section 6.2.2.2: an encoded unreserved character is equivalent to the character.
  static void decode_unreserved_characters(std::string& target) {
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

  void on_request_impl(Verb verb, Text method, Text target, int version, Error&) override {
    is_head_ = verb == Verb::head;
    is_version_1_0_ = version == 10;
    request_.method = is_head_ ? std::string_view("GET") : std::string_view(method);
    request_.target = remove_authority(target);
    decode_unreserved_characters(request_.target);
  }

  void on_field_impl(Field field, Text name, Text value, Error& error) override {
    if (is_header_done()) return;  // A trailer.
    if (field == Field::authorization) {
      request_.authorization = std::string_view(value);
    } else if (field == Field::transfer_encoding && !boost::beast::iequals(value, "chunked")) {
      // Beast would ignore the coding, and parse the body as the next request.
      error = boost::beast::http::error::bad_transfer_encoding;
    } else if (field == Field::content_encoding) {
      has_content_coding_ |= !value.empty() && !boost::beast::iequals(value, "identity");
    } else if (field == Field::expect) {
      expects_continue_ = boost::beast::iequals(value, "100-continue");
    } else if (field == Field::unknown && boost::beast::iequals(name, "Idempotency-Key")) {
      request_.idempotency_key = std::string_view(value);
    }
  }

  std::size_t on_body_impl(Text bytes, Error&) override {
    request_.body += std::string_view(bytes);
    return bytes.size();
  }
  std::size_t on_chunk_body_impl(std::uint64_t, Text bytes, Error& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int, Text, int, Error&) override {}
  void on_header_impl(Error&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, Error&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, Error&) override {}
  void on_finish_impl(Error&) override {}

  Request& request_;
  bool is_head_ = false;
  bool is_version_1_0_ = false;
  bool expects_continue_ = false;
  bool has_content_coding_ = false;
};

}  // namespace kestrel::http
