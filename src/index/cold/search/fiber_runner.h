// Runs many reads on one thread. See journal/cold-fibers.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/types.h"

struct io_uring;

namespace kestrel::cold {

// Each task has a stack and a PageReader of its own, which later tasks reuse. A task that reads
// pages is suspended, and the reads of all suspended tasks share one system call. So a task must
// hold no lock and no thread-local state while it reads pages or yields. If the kernel refuses
// io_uring, a page read blocks the thread instead. Only one thread may use the runner.
class FiberRunner {
 public:
  class Fiber;
  enum class State : std::uint8_t { kRunnable, kBlocked, kFinished };

  explicit FiberRunner(std::size_t max_task_count);
  // Requires that every task has finished.
  ~FiberRunner();
  FiberRunner(const FiberRunner&) = delete;
  FiberRunner& operator=(const FiberRunner&) = delete;

  // Does not run `task` yet. The fiber is valid until resume_fiber() returns kFinished.
  Fiber& create_fiber(std::function<void()> task);
  // Runs the task, which must not be blocked, until it yields, reads pages or ends.
  State resume_fiber(Fiber& fiber);
  // Called by the fiber's own task.
  void yield_fiber(Fiber& fiber);
  bool is_blocked(const Fiber& fiber) const;
  // Requires a blocked task. Submits the queued page reads, and waits for up to `timeout` until as
  // many have ended as could unblock a task.
  void poll_page_reads(Clock::duration timeout);

 private:
  // Null if the kernel refuses.
  io_uring* get_ring();

  const std::size_t max_task_count_;
  std::unique_ptr<io_uring> ring_;  // Created by the first page read.
  bool has_requested_ring_ = false;
  std::vector<std::unique_ptr<Fiber>> fibers_;
  std::vector<Fiber*> idle_fibers_;  // The most recently used last.
};

}  // namespace kestrel::cold
