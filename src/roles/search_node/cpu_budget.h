#pragma once

#include <chrono>
#include <cmath>

#include "base/types.h"

namespace kestrel::search_node {

// The recent use of the cores on which a thread may run.
struct MachineLoad {
  double idle_share = 1;
  double low_priority_share = 0;  // Of other processes with a positive niceness, such as builders.
};

// Decides how much CPU time one scheduler thread may use, from what that thread has observed. Free
// of clocks and I/O. Not thread-safe. See journal/read-scheduler.md.
//
// Background reads draw on a token bucket. It fills at the thread's whole capacity while the thread
// has nothing else to do, and ever more slowly as the thread serves ordinary traffic or waits for a
// core that other processes use. A second bucket limits all reads, on a thread that yields or whose
// quota is less than a core: short pauses harm less than the kernel's throttling of the process.
class CpuBudget {
 public:
  struct Options {
    // The thread's part of the cgroup's CPU quota, in cores.
    double quota_share = INFINITY;
    // All reads pause while the thread competes for a core of a saturated machine, so that other
    // processes go first.
    bool yields_cpu = false;
  };

  explicit CpuBudget(const Options& options);

  // Call it before the other methods whenever time has passed.
  void advance_time(Clock::time_point now);
  void charge_foreground_time(Clock::duration duration);
  void charge_background_time(Clock::duration duration);
  // Records the CPU time of a read that has ended in the foreground, and so was ordinary traffic.
  void add_ordinary_time(Clock::duration duration);
  // Records the kernel's account of the thread since the last call.
  void add_thread_times(Clock::duration cpu_time, Clock::duration run_queue_delay);
  void set_machine_load(const MachineLoad& load);

  bool is_yielding() const { return is_yielding_; }
  bool allows_foreground() const {
    return !(has_quota_ || is_yielding_) || thread_credit_ > Seconds();
  }
  bool allows_background() const { return allows_foreground() && background_credit_ > Seconds(); }
  // Returns the wall time in which background reads can expect to get `cpu_time`.
  Clock::duration predict_background_duration(Clock::duration cpu_time) const;
  // Returns whether a search that is predicted to need `cpu_time` goes on. A busy thread admits it
  // only within a long `timeout`, or if such searches are rare.
  bool admit_expensive_search(Clock::duration cpu_time, Clock::duration timeout);

 private:
  using Seconds = std::chrono::duration<double>;

  double get_background_share() const;

  const double capacity_;  // In cores.
  const bool yields_cpu_;
  // With either, thread_credit_ limits all reads.
  const bool has_quota_;
  bool is_yielding_ = false;
  double min_yielding_share_ = 1;  // Falls while the thread yields, and otherwise rises.
  Clock::time_point updated_at_;
  Clock::time_point next_rare_search_at_;
  // Moving averages of shares of wall time.
  double foreground_load_ = 0;
  double ordinary_load_ = 0;
  double delay_load_ = 0;
  Seconds background_credit_;
  Seconds thread_credit_;
};

}  // namespace kestrel::search_node
