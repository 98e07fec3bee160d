#pragma once

#include <atomic>

#include "base/types.h"

namespace kestrel::search_node {

// Detects sustained overload of one FIFO queue from its delays. Without shedding, the delay grows
// until every read starts just before its deadline, uses the CPU and the disk, and then times out.
// A queue that drains soon after a short stall sheds nothing. Thread-safe.
class LoadShedder {
 public:
  static constexpr std::chrono::milliseconds kOverloadDuration{250};

  // Call it for each read as it leaves the queue.
  bool should_shed(Clock::time_point enqueued_at, Deadline deadline, Clock::time_point now) {
    const Clock::duration delay = now - enqueued_at;
    const Clock::duration max_delay = (deadline - enqueued_at) / 4;
    const Deadline overload_time = overload_time_.load(std::memory_order_relaxed);
    const bool is_delayed = delay > max_delay / 2;
    if (is_delayed != (overload_time != Deadline::max())) {
      overload_time_.store(is_delayed ? now + kOverloadDuration : Deadline::max(),
                           std::memory_order_relaxed);
    }
    return delay > max_delay && now >= overload_time;
  }

 private:
  // When shedding starts if every read until then is delayed.
  std::atomic<Deadline> overload_time_ = Deadline::max();
};

}  // namespace kestrel::search_node
