// Internal to the HTTP library.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "io/http/message.h"

namespace kestrel::http {

// Parses one request into a Request that the connection reuses, so it rarely allocates.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  explicit RequestParser(Request& request);

  bool is_head() const { return is_head_; }
  bool is_version_1_0() const { return is_version_1_0_; }
  bool expects_continue() const { return expects_continue_ && !is_version_1_0_; }
  // Returns the refusal that the header fields call for, if any. Requires is_header_done().
  std::optional<Response> check_fields() const;

 private:
  using Error = boost::system::error_code;
  using Field = boost::beast::http::field;
  using Text = boost::beast::string_view;
  using Verb = boost::beast::http::verb;

  void on_request_impl(Verb verb, Text method, Text target, int version, Error&) override;
  void on_field_impl(Field field, Text name, Text value, Error& error) override;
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
  const char* field_error_ = nullptr;
  bool has_host_ = false;
  bool has_authorization_ = false;
  bool is_head_ = false;
  bool is_version_1_0_ = false;
  bool expects_continue_ = false;
  bool has_content_coding_ = false;
};

}  // namespace kestrel::http
