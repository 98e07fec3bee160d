#pragma once

#include <deque>

#include "base/types.h"

namespace kestrel::search_node {

// Tracks the oldest watermark that a gateway may still use: the one that the node
// had applied `delay` ago. Not thread-safe.
class EvictionHorizon {
 public:
  explicit EvictionHorizon(Clock::duration delay) : delay_(delay) {}

  void add_sample(Clock::time_point now, LogPosition watermark) {
    samples_.push_back({now, watermark});
    for (; !samples_.empty() && samples_.front().time + delay_ <= now; samples_.pop_front()) {
      watermark_ = samples_.front().watermark;
    }
  }
  // 0 until the delay has passed once.
  LogPosition get_watermark() const { return watermark_; }

 private:
  struct Sample {
    Clock::time_point time;
    LogPosition watermark;
  };

  const Clock::duration delay_;
  std::deque<Sample> samples_;
  LogPosition watermark_ = 0;
};

}  // namespace kestrel::search_node
