#pragma once

#include <atomic>

#include "base/types.h"

namespace kestrel {

// Longer than any pass of a loop that bounds its waits.
inline constexpr std::chrono::seconds kStallTimeout{20};

// Lets other threads detect that a loop is blocked. Thread-safe.
class ProgressTimer {
 public:
  void record_progress() { progress_time_ = Clock::now(); }
  bool is_stalled() const { return Clock::now() - progress_time_.load() > kStallTimeout; }

 private:
  std::atomic<Clock::time_point> progress_time_ = Clock::now();
};

}  // namespace kestrel
