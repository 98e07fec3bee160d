// Internal to the HTTP library.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include <atomic>

#include "io/http/request_parser.h"
#include "io/http/server.h"
#include "io/http/socket.h"

namespace kestrel::http {

// What every connection of a server shares.
struct SharedResources {
  Limits limits;
  std::optional<boost::asio::ssl::context> tls_context;
  std::atomic<std::size_t> large_body_bytes = 0;
};

// The open connections of one loop. `connections` is used only on that loop's thread.
struct Shard : LoopHandler {
  explicit Shard(const LoopHandler& handler) : LoopHandler(handler) {}

  absl::flat_hash_set<std::shared_ptr<Connection>> connections;
  std::atomic<std::size_t> connection_count = 0;  // Includes pending TLS handshakes.
};

// Used only on its shard's loop. After close() it touches neither `shard` nor `resources`.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `session` is established, or null for plain HTTP. close() decrements shard.connection_count.
  Connection(Socket socket, TlsSession session, Shard& shard, SharedResources& resources);

  // If `is_over_limit`, it responds with 429 and closes.
  void start(bool is_over_limit);
  const Request& get_request() const { return request_; }
  void send_response(const Response& response);
  // Called periodically, so that a request needs no timer of its own.
  void check_timeout(Clock::time_point now);
  void close();

 private:
  enum class Phase { kIdle, kHeaders, kBody, kHandling, kWriting, kDraining };

  void begin_request();
  void parse_input();
  // Returns false if it sent a refusal or "100 Continue", which suspends parsing.
  bool begin_body(const RequestParser& parser);
  bool reserve_large_body(std::size_t byte_count);
  void release_large_body();
  void refuse_malformed_request(const boost::system::error_code& error);
  void refuse_request(const Response& response);
  void finish_response();
  void drain_input();
  void enter_phase(Phase phase, Clock::duration timeout);
  void read_input();
  void write_output(void (Connection::*continuation)());

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;
  Shard& shard_;
  SharedResources& resources_;
  const Limits& limits_;

  boost::beast::flat_buffer input_;
  std::string output_;
  Request request_;
  std::optional<RequestParser> parser_;
  std::size_t reserved_body_bytes_ = 0;
  Phase phase_ = Phase::kIdle;
  Deadline deadline_ = Deadline::max();
  bool keeps_alive_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::http
