// Internal to the HTTP library.
#pragma once

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include <atomic>

#include "io/http/admission_queue.h"
#include "io/http/connection_table.h"
#include "io/http/request_parser.h"
#include "io/http/server.h"
#include "io/http/socket.h"

namespace kestrel::http {

// What every connection of a server shares.
struct SharedResources {
  Limits limits;
  std::atomic<std::size_t> free_slot_count = limits.max_connections;
  std::array<std::atomic<std::size_t>, kRequestClasses.size()> large_body_bytes = {};
};

// The state of one loop. Only `connection_count` is used on other threads.
struct Shard : LoopHandler {
  Shard(const LoopHandler& handler, SharedResources& resources, std::size_t max_overflow_count)
      : LoopHandler(handler),
        connections(resources.free_slot_count, max_overflow_count),
        admission(std::make_shared<AdmissionQueue>(handler, resources.limits)) {}

  ConnectionTable connections;
  const std::shared_ptr<AdmissionQueue> admission;
  std::atomic<std::size_t> connection_count = 0;  // Includes those on their way to the loop.
};

// Used only on its shard's loop. After close() it touches neither `shard` nor `resources`.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `session` is established, or null for plain HTTP. close() decrements shard.connection_count.
  Connection(Socket socket, TlsSession session, Shard& shard, SharedResources& resources);

  void start();
  const Request& get_request() const { return request_; }
  const Flow& get_flow() const { return flow_; }
  void send_response(const Response& response);
  void set_cancel_handler(std::function<void()> cancel) { cancel_ = std::move(cancel); }
  // Called periodically, so that a request needs no timer of its own.
  void check_timeout(Clock::time_point now);
  void close();

  // Whether a complete request awaits start_handler() or shed_request().
  bool is_waiting() const { return phase_ == Phase::kWaiting && !is_closed_; }
  void start_handler();
  // Responds with 429.
  void shed_request();

  // False while the handler runs a request that cannot be cancelled, such as a write.
  bool is_evictable() const { return phase_ != Phase::kHandling || cancel_; }
  // Requires is_evictable(). Responds with 429 if a complete request is unanswered, and closes.
  void evict();
  // Whether a read is waiting or running, and should be dropped if its client has disconnected.
  bool has_cancellable_read() const;
  int get_descriptor() { return socket_.native_handle(); }

 private:
  enum class Phase { kIdle, kHeaders, kBody, kWaiting, kHandling, kWriting, kDraining };

  void begin_request();
  void parse_input();
  void submit_request();
  void cancel_handler();
  std::atomic<std::size_t>& get_large_body_bytes() const;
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
  Flow flow_;
  std::function<void()> cancel_;
  std::optional<RequestParser> parser_;
  std::size_t reserved_body_bytes_ = 0;
  Phase phase_ = Phase::kIdle;
  Deadline deadline_ = Deadline::max();
  bool has_slot_ = false;
  bool keeps_alive_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::http
