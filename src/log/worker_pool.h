#pragma once

#include <atomic>
#include <memory>

#include "rpc/method.h"

namespace kestrel::log {

// Threads for handlers that block. Thread-safe. Destruction drops the queued tasks.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();

  // Responds with compute(), or with kUnavailable if the queue is full.
  template <typename Response, typename Compute>
  void submit_request(const rpc::Callback<Response>& respond, Compute compute) {
    if (!try_submit([respond, compute = std::move(compute)] { respond(compute()); })) {
      respond(absl::UnavailableError("the replica has too many queued reads"));
    }
  }

 private:
  struct Threads;

  bool try_submit(std::function<void()> task);

  std::atomic<std::size_t> queued_task_count_ = 0;
  std::unique_ptr<Threads> threads_;
};

}  // namespace kestrel::log
