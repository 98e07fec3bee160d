#pragma once

#include <functional>

#include "base/types.h"

namespace kestrel::search_node {

// Returns the total time for which the cores that this process may use have been idle.
Clock::duration read_idle_time();

// Limits background searches to the CPU time that every process on the machine leaves idle, less a
// reserve that keeps wakeups prompt. They always get kMinCoreCount. Not thread-safe. See
// journal/work-budget.md.
class IdleQuota {
 public:
  using IdleClock = std::function<Clock::duration()>;
  static constexpr double kMinCoreCount = 0.25;

  IdleQuota(std::size_t core_count, IdleClock read_idle_time, Clock::time_point now);

  // Records CPU time that a background search has used.
  void charge_time(Clock::duration cpu_time, Clock::time_point now);
  // How many background searches may run at a time. At least 1.
  std::size_t get_thread_limit() const;
  // No background search may continue before this time.
  Clock::time_point get_resume_time() const { return resume_time_; }

 private:
  void adjust_quota(Clock::time_point now);

  const double max_core_count_;
  const IdleClock read_idle_time_;
  double core_count_;
  Clock::time_point resume_time_;
  Clock::time_point window_start_time_;
  Clock::duration window_start_idle_time_;
  Clock::duration window_cpu_time_ = {};
};

}  // namespace kestrel::search_node
