// Internal to the HTTP library.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>

#include <atomic>

#include "io/http/admission_queue.h"
#include "io/http/connection_table.h"
#include "io/http/memory_budget.h"
#include "io/http/request_parser.h"
#include "io/http/response_writer.h"
#include "io/http/server.h"
#include "io/http/transfer_queue.h"
#include "io/rpc/stream.h"

namespace kestrel::http {

// The state of one loop. Used only on its thread, except for the atomic fields.
struct Shard : LoopHandler {
  Shard(const LoopHandler& handler, const Limits& limits, MemoryBudget& memory)
      : LoopHandler(handler),
        limits(limits),
        memory(memory),
        admission(std::make_shared<AdmissionQueue>(handler, limits)),
        transfers(std::make_shared<TransferQueue>(*handler.loop)) {}

  const Limits& limits;
  MemoryBudget& memory;
  std::atomic<std::size_t> connection_count = 0;  // Includes those on their way to the loop.
  std::atomic<bool> allows_keep_alive = true;
  ConnectionTable connections;
  const std::shared_ptr<AdmissionQueue> admission;
  const std::shared_ptr<TransferQueue> transfers;
  // The loop has seen all input that arrived before the earlier of its last two sweeps.
  Clock::time_point last_sweep_at = Clock::now();
  Clock::time_point previous_sweep_at = last_sweep_at;
};

// Used only on its shard's loop. After close() it does not touch `shard`.
class Connection final : public rpc::Stream::Listener,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::unique_ptr<rpc::Stream> stream, Shard& shard)
      : stream_(std::move(stream)), shard_(shard), limits_(shard.limits) {}

  void start();
  const Request& get_request() const { return request_; }
  const Flow& get_flow() const { return flow_; }
  bool is_abandoned(Clock::time_point now) const;
  bool reserve_response_memory(std::size_t byte_count, const SharedObject& shared_object);
  std::size_t get_reserved_response_bytes() const { return reserved_response_bytes_; }
  void send_response(const Response& response);
  void set_cancel_handler(std::function<void()> cancel) { cancel_ = std::move(cancel); }
  // Called periodically, so that a request needs no timer of its own.
  // Also drops a read whose client has disconnected.
  void check_timeout(Clock::time_point now);
  void close();
  // Closes the connection unless a request has begun to arrive.
  void close_if_idle();

  // Whether a complete request awaits start_handler() or shed_request().
  bool is_waiting() const { return phase_ == Phase::kWaiting && !is_closed_; }
  // The same for one request of this connection.
  bool is_waiting(Clock::time_point received_at) const {
    return is_waiting() && request_.received_at == received_at;
  }
  void start_handler();
  // Responds with 429.
  void shed_request();

  // Sends the next part of the response, or else resumes reading. Returns the number of reads
  // without a key since the last call.
  int continue_transfer();

  // False while the handler runs a request that cannot be cancelled, such as a write.
  bool is_evictable() const { return phase_ != Phase::kHandling || cancel_; }
  // Requires is_evictable(). Responds with 429 if a complete request is unanswered, and closes.
  void evict();

 private:
  enum class Phase { kIdle, kHeaders, kBody, kWaiting, kHandling, kWriting, kDraining };

  void begin_request();
  // Call it before each read, because a read lets the client's remaining bytes arrive.
  void measure_input_delay();
  void parse_input();
  void submit_request();
  void cancel_handler();
  bool has_slot() { return shard_.connections.has_slot(*this); }
  bool is_public() const { return flow_.request_class == RequestClass::kPublic; }
  void classify_request(std::size_t min_body_bytes);
  // Returns false if it sent a refusal.
  bool begin_body(const RequestParser& parser);
  bool reserve_large_body(std::size_t byte_count);
  void release_large_body();
  void queue_transfer();
  void refuse_malformed_request(const boost::system::error_code& error);
  void refuse_request(const Response& response);
  void enter_phase(Phase phase, Clock::duration timeout);
  void wait_for_input();
  bool is_reading() const { return phase_ <= Phase::kBody; }

  std::span<char> get_input_space() override;
  void handle_input(std::size_t byte_count) override;
  void handle_input_end() override;
  void handle_output_sent() override;
  void handle_failure(const std::string& reason) override;

  const std::unique_ptr<rpc::Stream> stream_;
  Shard& shard_;
  const Limits& limits_;

  boost::beast::flat_buffer input_;
  Request request_;
  Flow flow_;
  std::function<void()> cancel_;
  std::optional<RequestParser> parser_;
  std::size_t header_bytes_ = 0;  // That the parser has consumed.
  ResponseWriter response_;       // What is not yet written to the stream.
  MemoryBudget::ReservationPointer body_reservation_;
  std::size_t reserved_body_bytes_ = 0;
  MemoryBudget::ReservationPointer response_reservation_;
  std::size_t reserved_response_bytes_ = 0;
  // Since when it awaits continue_transfer().
  std::optional<Clock::time_point> queued_at_;
  Clock::time_point last_read_at_;
  Clock::duration last_input_age_{};
  Clock::duration
      input_delay_{};  // For how long the request had unread input, up to last_read_at_.
  // The start of a pause of the loop that preceded the last read, and any read of the request.
  Clock::time_point last_pause_start_ = Deadline::max();
  Clock::time_point pause_start_ = Deadline::max();
  int keyless_read_count_ = 0;
  Phase phase_ = Phase::kIdle;
  Deadline deadline_ = Deadline::max();
  bool keeps_alive_ = false;
  bool has_input_ended_ = false;
  bool is_stream_broken_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::http
