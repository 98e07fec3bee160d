// When to send an extra attempt, and how many. Not thread-safe. See journal/tail-latency.md.
#pragma once

#include <array>

#include "base/types.h"

namespace kestrel::query {

enum class AttemptKind : std::uint8_t { kFirst, kHedge, kRetry };

// Limits hedges and retries together to 10% of the first attempts of the last 10 seconds, or to
// kMinExtraAttempts if that is more. Hedges stop earlier, which leaves credit for retries.
class AttemptBudget {
 public:
  static constexpr std::uint64_t kMinExtraAttempts = 50;

  void record_attempt(AttemptKind kind, Clock::time_point now);
  bool allows_attempt(AttemptKind kind, Clock::time_point now) const;

 private:
  struct Bucket {
    std::int64_t second = 0;
    std::uint64_t first_count = 0;
    std::uint64_t extra_count = 0;
  };
  std::array<Bucket, 10> buckets_;
};

// Tracks the 98th percentile of attempt latency by stochastic approximation.
class HedgeDelay {
 public:
  void add_latency(Clock::duration latency);
  Clock::duration get_delay() const { return delay_; }

 private:
  Clock::duration delay_ = std::chrono::milliseconds(20);
};

}  // namespace kestrel::query
