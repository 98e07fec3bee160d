#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "io/http/message.h"
#include "io/rpc/event_loop.h"

namespace kestrel::gateway {

struct Call;
struct Services;

// A response that is the same for every client, and whose cost grows with the cluster. A thread of
// its own renders it once for all waiting calls, and uses at most a tenth of a core. Each rendering
// begins after the arrival of its calls, so no call gets an outdated one. Thread-safe.
class SharedReport {
 public:
  // May block until the deadline.
  using Renderer = http::Response (*)(const Services& services, Deadline deadline);

  SharedReport(const Services& services, Renderer render, Clock::duration timeout);

  // Ends `call`, unless the server cancels it first. Requires the call's loop.
  void add_call(const Call& call);

 private:
  struct Waiter {
    rpc::EventLoop* loop;
    std::shared_ptr<std::optional<Call>> call;  // Used on `loop`. Empty once it is cancelled.
    Deadline deadline;
  };

  void serve_waiters(const std::stop_token& stop_token);

  const Services& services_;
  const Renderer render_;
  const Clock::duration timeout_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Waiter> waiters_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace kestrel::gateway
