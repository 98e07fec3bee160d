#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/types.h"

namespace kestrel {

// The recent stalls of this process, as CPU steal or swapping causes them. A thread that has little
// other work observes them as late ticks. The kernel prefers such a thread to busy ones, so load
// alone is no stall. Not thread-safe.
class StallHistory {
 public:
  static constexpr std::chrono::milliseconds kTickInterval{50};

  // Call it kTickInterval after the previous call.
  void record_tick(Clock::time_point now) {
    if (const Clock::duration duration = get_current_stall(now); duration > Clock::duration()) {
      stalls_.push_back({now, duration});
      last_stall_end_ = now;
    }
    last_tick_at_ = now;
    while (!stalls_.empty() && now - stalls_.front().end > kWindow) stalls_.pop_front();
  }
  Clock::time_point get_last_stall_end(Clock::time_point now) const {
    return get_current_stall(now) > Clock::duration() ? now : last_stall_end_;
  }
  // The thresholds of these two are far apart, so that of two processes that are slow alike, the
  // one never stalls repeatedly while the other runs steadily.
  bool is_running_steadily(Clock::time_point now) const {
    return sum_stalls(now) < kMaxCountedStall / 2;
  }
  // One stall does not count, however long: it is over before the process can react.
  bool is_stalling_repeatedly(Clock::time_point now) const {
    return sum_stalls(now) >= kWindow / 2;
  }

 private:
  // Longer than a cgroup's CPU quota throttles a busy process.
  static constexpr std::chrono::milliseconds kMinStall{110};
  static constexpr std::chrono::milliseconds kMaxCountedStall{500};
  static constexpr std::chrono::milliseconds kWindow{2500};

  struct Stall {
    Clock::time_point end;
    Clock::duration duration;
  };

  Clock::duration get_current_stall(Clock::time_point now) const {
    const Clock::duration delay = now - last_tick_at_.value_or(now) - kTickInterval;
    return delay < kMinStall ? Clock::duration()
                             : std::min<Clock::duration>(delay, kMaxCountedStall);
  }
  Clock::duration sum_stalls(Clock::time_point now) const {
    Clock::duration total = get_current_stall(now);
    for (const Stall& stall : stalls_) total += stall.duration;
    return total;
  }

  std::optional<Clock::time_point> last_tick_at_;
  Clock::time_point last_stall_end_ = Clock::time_point::min();
  std::deque<Stall> stalls_;  // Those that ended within kWindow of the last tick.
};

}  // namespace kestrel
