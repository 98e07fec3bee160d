// Internal to the HTTP library.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>

#include <atomic>

#include "io/http/admission_queue.h"
#include "io/http/batch_pacer.h"
#include "io/http/connection_table.h"
#include "io/http/request_parser.h"
#include "io/http/server.h"
#include "io/rpc/stream.h"

namespace kestrel::http {

// An established connection that no loop serves.
struct DetachedConnection {
  std::unique_ptr<rpc::Stream> stream;
  std::uint64_t number;  // Selects the loop.
  bool has_slot = false;
};

// What every connection of a server shares.
struct SharedResources {
  std::size_t select_loop(std::uint64_t connection_number) const {
    return connection_number % active_loop_count;
  }

  Limits limits;
  // Starts the connection on the loop that its number selects. Thread-safe.
  std::function<void(DetachedConnection)> start_connection;
  std::atomic<std::size_t> active_loop_count = 1;
  std::atomic<std::size_t> free_slot_count = limits.max_connections;
  std::array<std::atomic<std::size_t>, kRequestClasses.size()> large_body_bytes = {};
};

// The state of one loop. Used only on its thread.
struct Shard : LoopHandler {
  Shard(const LoopHandler& handler, std::size_t index, SharedResources& resources,
        std::size_t max_overflow_count)
      : LoopHandler(handler),
        index(index),
        pacer(resources.limits.max_batch_interval),
        connections(resources.free_slot_count, max_overflow_count),
        admission(std::make_shared<AdmissionQueue>(handler, resources.limits)) {}

  const std::size_t index;
  BatchPacer pacer;
  ConnectionTable connections;
  const std::shared_ptr<AdmissionQueue> admission;
};

// Used only on its shard's loop. After close() it touches neither `shard` nor `resources`.
class Connection final : public rpc::Stream::Listener,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(DetachedConnection detached, Shard& shard, SharedResources& resources);

  void start();
  const Request& get_request() const { return request_; }
  const Flow& get_flow() const { return flow_; }
  void send_response(const Response& response);
  void set_cancel_handler(std::function<void()> cancel) { cancel_ = std::move(cancel); }
  // Called periodically, so that a request needs no timer of its own.
  // Also drops a read whose client has disconnected.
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

 private:
  enum class Phase { kIdle, kHeaders, kBody, kWaiting, kHandling, kWriting, kDraining };

  void begin_request();
  void leave_loop();
  void parse_input();
  void submit_request();
  void cancel_handler();
  std::atomic<std::size_t>& get_large_body_bytes() const;
  // Returns false if it sent a refusal.
  bool begin_body(const RequestParser& parser);
  bool reserve_large_body(std::size_t byte_count);
  void release_large_body();
  void refuse_malformed_request(const boost::system::error_code& error);
  void refuse_request(const Response& response);
  void enter_phase(Phase phase, Clock::duration timeout);
  void wait_for_input();
  bool is_reading() const { return phase_ <= Phase::kBody; }

  std::span<char> get_input_space() override;
  void handle_input(std::size_t byte_count) override;
  void handle_input_end() override;
  void handle_output_sent() override;
  void handle_failure(const std::string&) override { close(); }

  std::unique_ptr<rpc::Stream> stream_;  // Null once the connection has left its loop.
  const std::uint64_t number_;
  Shard& shard_;
  SharedResources& resources_;
  const Limits& limits_;

  boost::beast::flat_buffer input_;
  Request request_;
  Flow flow_;
  std::function<void()> cancel_;
  std::optional<RequestParser> parser_;
  std::size_t reserved_body_bytes_ = 0;
  Phase phase_ = Phase::kIdle;
  Deadline deadline_ = Deadline::max();
  bool has_slot_;
  bool keeps_alive_ = false;
  bool has_input_ended_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::http
