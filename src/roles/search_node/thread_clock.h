#pragma once

#include "base/file.h"
#include "base/types.h"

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
  // Returns their idle share since the last call, or 1 if the kernel has counted no time.
  double read_idle_share();

 private:
  std::int64_t idle_ticks_ = 0;
  std::int64_t total_ticks_ = 0;
};

}  // namespace kestrel::search_node
