#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace kestrel {

// Runs tasks in submission order on a fixed set of threads. It wakes the thread that became idle
// last, so a light load stays on a few threads whose buffers are in cache. Thread-safe.
class WorkerPool {
 public:
  // `thread_name` has at most 15 characters.
  WorkerPool(const char* thread_name, std::size_t thread_count, std::size_t queue_limit);
  // Waits for running tasks and drops queued ones.
  ~WorkerPool();

  // Returns false, and drops `task`, if queue_limit tasks are waiting.
  bool try_submit(std::function<void()> task);

 private:
  void run_tasks(std::size_t thread_index);

  const std::size_t queue_limit_;
  mutable std::mutex mutex_;  // Guards the next three fields.
  std::deque<std::function<void()>> tasks_;
  std::vector<std::size_t> idle_thread_indexes_;
  bool is_stopping_ = false;
  std::vector<std::condition_variable> conditions_;  // One per thread.
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel
