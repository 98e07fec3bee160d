// Requests and responses, free of Boost types.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace kestrel::http {

struct Request {
  std::string method;  // HEAD is reported as GET; the server then omits the response body.
  std::string target;
  std::string authorization;
  std::optional<std::string> idempotency_key;
  std::string body;
  Clock::time_point received_at;  // When the last byte was read.
};

struct Response {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";  // Must have static storage.
  std::string headers;  // Further header lines, each ending in CRLF. Never users' text.
};

// Returns {"error": {"code", "message"}}, with Retry-After if `status` is 429.
Response make_error_response(int status, std::string_view code, std::string_view message);

class Connection;

// One request that awaits its response. Copies refer to the same request.
class Exchange {
 public:
  explicit Exchange(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  // Valid until send_response().
  const Request& get_request() const;
  // Call it exactly once, on the connection's loop.
  void send_response(const Response& response) const;

 private:
  std::shared_ptr<Connection> connection_;
};

// Serves the connections of one event loop, on that loop's thread.
class Handler {
 public:
  virtual ~Handler() = default;
  // Runs before a large body is read. A returned response refuses the request.
  virtual std::optional<Response> check_headers(const Request& request) = 0;
  virtual void handle_request(Exchange exchange) = 0;
};

}  // namespace kestrel::http
