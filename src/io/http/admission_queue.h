// Internal to the HTTP library.
#pragma once

#include <array>
#include <map>

#include "io/http/server.h"

namespace kestrel::http {

// Decides when the requests that one loop has received reach their handler, and refuses the rest
// before their bodies are parsed. Used only on that loop. See journal/overload.md.
//
// - Work in progress goes first: a round of admissions follows the loop's other events.
// - Classes take turns. Within a class, the client with the fewest requests in progress is next.
// - After a body that blocked the loop for long, its flow pauses for as long again.
// - Refusals are paced. Each costs a third of a search, and a connection that awaits one sends
//   nothing. Pacing never delays a refusal beyond three quarters of a read's timeout.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  AdmissionQueue(const LoopHandler& loop_handler, const Limits& limits)
      : loop_(*loop_handler.loop), handler_(*loop_handler.handler), limits_(limits) {}

  // Each leads to one call of Connection::start_handler() or Connection::shed_request(), unless the
  // connection stops waiting first.
  void add_request(std::shared_ptr<Connection> connection);
  void add_refusal(std::shared_ptr<Connection> connection);
  // Call it when a request in progress has reserved its response.
  void record_reservation(const Connection& connection);
  // Call it once for each start_handler(), while the connection still holds the request.
  void finish_request(const Connection& connection);
  // The handler is not used after this.
  void close();

 private:
  struct WaitingRequest {
    std::shared_ptr<Connection> connection;
    std::uint64_t round_number;
  };
  struct Refusal {
    std::shared_ptr<Connection> connection;
    Clock::time_point received_at;
  };
  struct ClassState {
    // Serving thousands of connections in rotation would find each one's state outside the caches.
    FairQueue<WaitingRequest> waiting{/*max_fifo_delay=*/std::chrono::milliseconds(150),
                                      /*max_fifo_length=*/512};
    ClientCounts in_progress;
    std::size_t in_progress_bytes = 0;
    absl::flat_hash_map<ClientId, std::size_t> client_bytes;  // Only for writes, and without zeros.
    absl::flat_hash_map<ClientId, Deadline> paused_until;
  };

  ClassState& get_state(RequestClass request_class);
  Deadline get_refusal_deadline(const Connection& connection) const;
  // For a read whose refusal is due before the queue's timeout.
  void schedule_early_refusal(const std::shared_ptr<Connection>& connection);
  bool can_start(const Flow& flow);
  void charge_bytes(const Connection& connection, std::ptrdiff_t byte_count);
  void start_request(Connection& connection);
  void schedule_round();
  void run_round();
  // Returns true if the time slice ended before the class ran out of startable requests.
  bool start_requests(RequestClass request_class);
  void expire_requests(RequestClass request_class, Clock::time_point now);
  void send_refusals(Clock::duration interval, Clock::time_point now);
  bool has_waiting_request() const;

  rpc::EventLoop& loop_;
  Handler& handler_;
  const Limits limits_;
  std::array<ClassState, kRequestClasses.size()> classes_;
  std::multimap<Deadline, Refusal> refusals_;  // By get_refusal_deadline().
  // Added since the last round. Those that the next one does not start may need an early refusal.
  std::vector<Refusal> new_reads_;
  Clock::time_point next_refusal_at_;
  std::uint64_t round_number_ = 0;
  bool is_round_scheduled_ = false;
  bool is_tick_scheduled_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::http
