#pragma once

#include "base/worker_pool.h"
#include "io/rpc/method.h"

namespace kestrel::log {

// Threads for RPC handlers that block. Thread-safe. Destruction drops the queued requests.
class RequestPool {
 public:
  explicit RequestPool(std::size_t thread_count)
      : workers_("log-read", thread_count, kMaxQueuedRequestCount) {}

  // Responds with compute(), or with kUnavailable if the queue is full.
  template <typename Response, typename Compute>
  void submit_request(const rpc::Callback<Response>& respond, Compute compute) {
    if (!workers_.try_submit([respond, compute = std::move(compute)] { respond(compute()); })) {
      respond(absl::UnavailableError("the replica has too many queued reads"));
    }
  }

 private:
  static constexpr std::size_t kMaxQueuedRequestCount = 256;

  WorkerPool workers_;
};

}  // namespace kestrel::log
