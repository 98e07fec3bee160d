// Runs many cold reads on one thread. See journal/cold-fibers.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/types.h"

struct io_uring;

namespace kestrel::cold {

// Each task has a stack and a PageReader of its own. A task that reads pages is suspended, and the
// reads of all suspended tasks share one system call. So a task must hold no lock and no
// thread-local state while it reads pages. Only the thread that constructed the runner may use it.
class FiberRunner {
 public:
  using Task = std::function<void()>;

  explicit FiberRunner(std::size_t max_task_count);
  // Finishes the tasks.
  ~FiberRunner();
  FiberRunner(const FiberRunner&) = delete;
  FiberRunner& operator=(const FiberRunner&) = delete;

  // Always false if the kernel refuses io_uring.
  bool can_start_task() const { return ring_ && get_task_count() < max_task_count_; }
  std::size_t get_task_count() const { return fibers_.size() - idle_fibers_.size(); }

  // Requires can_start_task(). Runs `task` until it ends or reads pages.
  void start_task(Task task);
  // Submits the queued reads and waits until all have ended, or for `timeout`. Then continues each
  // task whose reads have ended.
  void advance_tasks(Clock::duration timeout);

 private:
  class Fiber;

  void resume_fiber(Fiber& fiber);

  const std::size_t max_task_count_;
  std::unique_ptr<io_uring> ring_;
  std::size_t pending_read_count_ = 0;
  std::vector<std::unique_ptr<Fiber>> fibers_;
  std::vector<Fiber*> idle_fibers_;  // The most recently used last.
};

}  // namespace kestrel::cold
