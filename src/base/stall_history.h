#pragma once

#include <array>

#include "base/types.h"

namespace kestrel {

// The recent stalls of this process, as CPU steal or swapping causes them. A thread that has little
// other work observes them as late ticks. The kernel prefers such a thread to busy ones, so load
// alone is no stall. Not thread-safe.
class StallHistory {
 public:
  static constexpr std::chrono::milliseconds kTickInterval{200};

  // Call it kTickInterval after the previous call.
  void record_tick(Clock::time_point now) {
    if (is_tick_late(now)) stall_ends_ = {now, stall_ends_[0], stall_ends_[1]};
    last_tick_at_ = now;
  }
  // Since when the process has run without a stall.
  Clock::time_point get_last_stall_end(Clock::time_point now) const {
    return is_tick_late(now) ? now : stall_ends_.front();
  }
  // One stall does not count, however long: it is over before the process can react.
  bool is_stalling(Clock::time_point now) const {
    return stall_ends_.back() > now - kRepetitionWindow;
  }

 private:
  static constexpr std::chrono::milliseconds kRepetitionWindow{2500};

  bool is_tick_late(Clock::time_point now) const {
    return last_tick_at_ != Clock::time_point::min() && now - last_tick_at_ >= 2 * kTickInterval;
  }

  Clock::time_point last_tick_at_ = Clock::time_point::min();
  // Newest first.
  std::array<Clock::time_point, 3> stall_ends_ = {last_tick_at_, last_tick_at_, last_tick_at_};
};

}  // namespace kestrel
