#include "log/worker_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace kestrel::log {

struct WorkerPool::Threads : boost::asio::thread_pool {
  using thread_pool::thread_pool;
};

WorkerPool::WorkerPool(std::size_t thread_count)
    : threads_(std::make_unique<Threads>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

bool WorkerPool::try_submit(std::function<void()> task) {
  constexpr std::size_t kMaxQueuedTaskCount = 256;
  if (queued_task_count_ >= kMaxQueuedTaskCount) return false;
  ++queued_task_count_;
  boost::asio::post(*threads_, [this, task = std::move(task)] {
    --queued_task_count_;
    task();
  });
  return true;
}

}  // namespace kestrel::log
