// Requests and responses, free of Boost types.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/fair_queue.h"
#include "base/types.h"

namespace kestrel::http {

// The value of If-Match or If-None-Match.
enum class TagCondition : std::uint8_t { kAbsent, kAny, kListedTags };

struct Request {
  std::string method;  // HEAD is reported as GET; the server then omits the response body.
  std::string target;  // Percent-encoded letters, digits and "-._~" are decoded.
  std::string authorization;
  std::optional<std::string> idempotency_key;
  // The header X-Request-Id if it has 1 to 128 printable ASCII characters, and otherwise a new ID.
  // Every response repeats it.
  std::string request_id;
  TagCondition if_match = TagCondition::kAbsent;
  TagCondition if_none_match = TagCondition::kAbsent;
  std::string body;
  std::size_t min_body_bytes =
      0;  // Content-Length, or what a chunked body had when it was classified.
  Clock::time_point received_at;  // When the last byte was read.
  // received_at, less the time for which the request's bytes waited to be read, for example during
  // a pause of the process. Exact to within one kernel tick.
  Clock::time_point arrived_at;
};

// Returns the start of a read's `timeout`. The time for which a busy loop left the request unread
// counts, up to half of `timeout`, unless the response is late in any case.
Clock::time_point get_timeout_start(const Request& request, Clock::duration timeout);

// A request must not take effect later than this after Request::arrived_at.
inline constexpr std::chrono::seconds kMaxWriteAge{5};

// A response with a larger body needs Exchange::reserve_response_memory().
inline constexpr std::size_t kSmallResponseBytes = 8 << 10;
inline constexpr std::size_t kResponsePartBytes = 16 << 10;

// Produces a body in parts, as fast as the client reads them. Runs on the connection's loop.
struct BodySource {
  // Appends up to about kResponsePartBytes, and returns false with the last part.
  std::function<bool(std::string& output)> append_part;
  std::optional<std::size_t> byte_count;  // If it is unknown, the response is chunked.
};

BodySource make_body_source(std::shared_ptr<const std::string> body);

struct Response {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";  // Must have static storage.
  std::string headers;  // Further header lines, each ending in CRLF. Never users' text.
  BodySource source;    // If it is set, `body` must be empty.
};

// Returns {"error": {"code", "message"}}, with Retry-After if `status` is 429.
Response make_error_response(int status, std::string_view code, std::string_view message);

// Requests of one class never wait behind those of another.
enum class RequestClass : std::uint8_t {
  kPublic,    // Needs no key, or is refused at once. Served even without a free connection slot.
  kControl,   // Removals and administration. Served even without a free connection slot.
  kBulkEdit,  // A large request to an endpoint whose small ones are kControl.
  kWrite,
  kRead,
  kList,  // A read that reserves the memory of its response when it starts.
};
inline constexpr std::array kRequestClasses = {RequestClass::kPublic,   RequestClass::kControl,
                                               RequestClass::kBulkEdit, RequestClass::kWrite,
                                               RequestClass::kRead,     RequestClass::kList};

// A read is dropped if its client disconnects.
inline bool is_read(RequestClass request_class) { return request_class >= RequestClass::kRead; }

// The unit of fairness under overload.
struct Flow {
  RequestClass request_class = RequestClass::kPublic;
  ClientId client_id = 0;

  bool operator==(const Flow&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Flow& flow) {
    return State::combine(std::move(state), flow.request_class, flow.client_id);
  }
};

class Connection;
using SharedObject = std::shared_ptr<const void>;

// One request that awaits its response. Copies refer to the same request.
class Exchange {
 public:
  explicit Exchange(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  // Valid until send_response().
  const Request& get_request() const;
  // Whether the client has disconnected. Shutting down its sending side counts only after 100 ms.
  bool is_abandoned() const;
  // Counts `byte_count` against the server's memory until the response is sent, unless the request
  // has a reservation already. Requests that retain the same `shared_object` count once. Returns
  // false if the flow holds too much; the response should then be a 429.
  [[nodiscard]] bool reserve_response_memory(std::size_t byte_count,
                                             const SharedObject& shared_object = {}) const;
  // Call it exactly once, on the connection's loop.
  void send_response(const Response& response) const;
  // Allows the server to end the request when its client disconnects or its connection is evicted.
  // It then calls `cancel`, after which the exchange must not be used. Replaces an earlier handler.
  void set_cancel_handler(std::function<void()> cancel) const;

 private:
  std::shared_ptr<Connection> connection_;
};

// Serves the connections of one event loop, on that loop's thread.
class Handler {
 public:
  virtual ~Handler() = default;
  // Runs before the body is read, and again while a large chunked one grows.
  virtual Flow classify_request(const Request& /*request*/) { return {}; }
  // Runs before a large body is read. A returned response refuses the request.
  virtual std::optional<Response> check_headers(const Request& /*request*/) { return {}; }
  // While this is false, the client's reads wait.
  virtual bool can_start_read(ClientId /*client_id*/) { return true; }
  // The time within which a read that waits must be answered.
  virtual Clock::duration get_read_timeout(const Request& /*request*/) {
    return std::chrono::hours(1);
  }
  virtual void handle_request(Exchange exchange) = 0;
  // Runs before each part of a response to a request with a key. False closes the connection.
  virtual bool can_continue_response(const Flow& /*flow*/) { return true; }
  // Reports a 429 that the server sent itself.
  virtual void record_shed_request(const Request& /*request*/) {}
};

}  // namespace kestrel::http
