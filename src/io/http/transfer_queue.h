// Internal to the HTTP library.
#pragma once

#include "io/http/message.h"
#include "io/rpc/event_loop.h"

namespace kestrel::http {

// Limits the time that one loop spends on transfers that could delay its other requests. A transfer
// advances in short steps, and clients take turns. Used only on that loop.
//
// - The parts of large responses get a time slice in each iteration of the loop.
// - Connections without a key get a fixed rate of steps and reads, so they never keep a core busy.
class TransferQueue : public std::enable_shared_from_this<TransferQueue> {
 public:
  explicit TransferQueue(rpc::EventLoop& loop) : loop_(loop) {}

  // Leads to one call of Connection::continue_transfer(), unless the connection is destroyed first.
  void add_connection(const std::shared_ptr<Connection>& connection);

 private:
  using Queue = FairQueue<std::weak_ptr<Connection>>;

  // Returns the result of Connection::continue_transfer().
  static int run_next_step(Queue& queue);
  void run_keyed_steps();
  void run_public_steps();

  rpc::EventLoop& loop_;
  Queue keyed_queue_;
  Queue public_queue_;
  Clock::time_point next_public_step_at_;
  bool is_keyed_run_scheduled_ = false;
  bool is_public_run_scheduled_ = false;
};

}  // namespace kestrel::http
