#pragma once

#include "base/types.h"

namespace kestrel::search_node {

// Detects sustained overload of one FIFO queue from its delays. Without shedding, the delay grows
// until every read starts just before its deadline, uses the CPU and the disk, and then times out.
// A queue that drains soon after a short stall sheds nothing. Not thread-safe.
class LoadShedder {
 public:
  static constexpr std::chrono::milliseconds kOverloadDuration{250};

  // Call it for each read as it leaves the queue.
  bool should_shed(Clock::time_point enqueued_at, Deadline deadline, Clock::time_point now) {
    const Clock::duration delay = now - enqueued_at;
    const Clock::duration max_delay = (deadline - enqueued_at) / 4;
    if (delay <= max_delay / 2) {
      overload_time_ = Deadline::max();
    } else if (overload_time_ == Deadline::max()) {
      overload_time_ = now + kOverloadDuration;
    }
    return delay > max_delay && now >= overload_time_;
  }

 private:
  // When shedding starts if every read until then is delayed.
  Deadline overload_time_ = Deadline::max();
};

}  // namespace kestrel::search_node
