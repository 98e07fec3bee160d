#pragma once

#include <atomic>

#include "base/file.h"
#include "base/mutex.h"
#include "base/types.h"
#include "roles/search_node/cpu_budget.h"

namespace kestrel::search_node {

struct ThreadTimes {
  Clock::duration cpu_time = {};
  // The time for which the thread was runnable, while other threads or a CPU quota held it back.
  Clock::duration run_queue_delay = {};
};

// Reads the kernel's account of the thread that constructed it. A kernel without
// /proc/thread-self/schedstat reports zeros.
class ThreadClock {
 public:
  // Returns the times since the last call. Makes one system call.
  ThreadTimes read_elapsed_times();

 private:
  const Result<File> file_ = File::open("/proc/thread-self/schedstat", O_RDONLY);
  ThreadTimes totals_;
};

// Reads /proc/stat for the cores on which the calling thread may run.
class IdleMeter {
 public:
  // Returns their use since the last call, which is idle if the kernel has counted no time.
  MachineLoad read_load();

 private:
  std::int64_t idle_ticks_ = 0;
  std::int64_t nice_ticks_ = 0;
  std::int64_t own_ticks_ = 0;  // Of this process, whose priority is lowered too.
  std::int64_t total_ticks_ = 0;
};

// A moving average of the share of the process's cores that some of its threads use. Thread-safe.
class CpuShareMeter {
 public:
  CpuShareMeter();

  void add_cpu_time(Clock::duration cpu_time, Clock::time_point now);
  // As of the last add_cpu_time().
  float get_share() const { return share_.load(std::memory_order_relaxed); }

 private:
  const int core_count_;
  Mutex mutex_;
  Clock::time_point updated_at_ ABSL_GUARDED_BY(mutex_);
  std::atomic<float> share_ = 0;
};

}  // namespace kestrel::search_node
