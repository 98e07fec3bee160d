#pragma once

#include <functional>

#include "base/fair_queue.h"
#include "base/mutex.h"
#include "io/rpc/event_loop.h"

namespace kestrel::gateway {

// Runs blocking manifest updates one at a time. Urgent ones go first, and clients take turns. The
// HTTP server's admission bounds the queue. Thread-safe.
class AdminQueue {
 public:
  using Task = std::function<void()>;

  void add_task(ClientId client_id, bool is_urgent, Task task);

 private:
  Task take_task();

  Mutex mutex_;
  FairQueue<Task> urgent_tasks_ ABSL_GUARDED_BY(mutex_);
  FairQueue<Task> other_tasks_ ABSL_GUARDED_BY(mutex_);
  rpc::EventLoop loop_;
};

}  // namespace kestrel::gateway
