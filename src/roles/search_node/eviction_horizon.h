#pragma once

#include <deque>
#include <optional>

#include "base/types.h"
#include "index/common/search_query.h"

namespace kestrel::search_node {

// Tracks the oldest watermark and read position that a gateway may still use: those that the node
// had applied `delay` ago. Not thread-safe.
class EvictionHorizon {
 public:
  explicit EvictionHorizon(Clock::duration delay) : delay_(delay) {}

  void add_sample(Clock::time_point now, index::ReadView current_view) {
    samples_.push_back({now, current_view});
    for (; !samples_.empty() && samples_.front().time + delay_ <= now; samples_.pop_front()) {
      view_ = samples_.front().view;
    }
  }
  // Empty until the delay has passed once.
  std::optional<index::ReadView> get_view() const { return view_; }

 private:
  struct Sample {
    Clock::time_point time;
    index::ReadView view;
  };

  const Clock::duration delay_;
  std::deque<Sample> samples_;
  std::optional<index::ReadView> view_;
};

}  // namespace kestrel::search_node
