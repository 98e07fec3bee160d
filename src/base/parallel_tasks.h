#pragma once

#include <atomic>
#include <mutex>

#include "base/parallel.h"
#include "base/status.h"

namespace kestrel {

// Calls run_task(index) for [0, task_count) on up to `thread_count` threads. Starts no task after
// one has failed, and returns the first error.
template <typename Task>
Status run_parallel_tasks(std::size_t thread_count, std::size_t task_count, const Task& run_task) {
  std::mutex mutex;
  Status first_error;
  std::atomic<bool> has_failed = false;
  run_in_parallel(thread_count, task_count, 1, [&](std::size_t index, std::size_t, std::size_t) {
    const Status status = has_failed ? Status() : run_task(index);
    if (status.ok()) return;
    const std::lock_guard lock(mutex);
    first_error.Update(status);
    has_failed = true;
  });
  return first_error;
}

}  // namespace kestrel
