// Internal to the HTTP library.
#pragma once

#include "io/http/message.h"
#include "io/rpc/stream.h"

namespace kestrel::http {

// Serializes one response, in one part unless its body is large or has a source. Not thread-safe.
class ResponseWriter {
 public:
  // What the request asked for.
  struct Options {
    bool is_head = false;
    bool is_version_1_0 = false;
    bool keeps_alive = false;
    std::string_view request_id;
  };

  // Is finished.
  ResponseWriter() = default;
  ResponseWriter(const Response& response, Options options);

  // False also if only the end of the connection can delimit the body.
  bool keeps_alive() const { return keeps_alive_; }
  bool has_body_source() const { return append_part_ != nullptr; }
  bool is_finished() const { return text_.empty() && !has_body_source(); }
  // Requires !is_finished().
  void write_part(rpc::Stream& stream);

 private:
  std::string text_;  // The head, and a small body.
  std::function<bool(std::string&)> append_part_;
  bool is_chunked_ = false;
  bool keeps_alive_ = false;
};

}  // namespace kestrel::http
