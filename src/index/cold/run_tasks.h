#pragma once

#include <mutex>

#include "base/parallel.h"
#include "base/status.h"

namespace kestrel::cold {

// Calls run_task(index) for every index below `task_count`, as run_in_parallel does. Returns one of
// their errors.
template <typename Task>
Status run_tasks(std::size_t thread_count, std::size_t task_count, const Task& run_task) {
  std::mutex mutex;
  Status status;
  run_in_parallel(thread_count, task_count, 1, [&](std::size_t index, auto, auto) {
    const Status task_status = run_task(index);
    const std::lock_guard lock(mutex);
    status.Update(task_status);
  });
  return status;
}

}  // namespace kestrel::cold
