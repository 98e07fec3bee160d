// When to send an extra attempt, and how many. Not thread-safe. See journal/tail-latency.md.
#pragma once

#include <array>

#include "base/types.h"
#include "roles/gateway/query/quantile_tracker.h"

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

// Follows the latency of attempts.
class HedgeDelay {
 public:
  void add_latency(Clock::duration latency);
  // The 98th percentile. A node that is silent for longer is avoided, which costs nothing.
  Clock::duration get_suspect_delay() const;
  // An attempt that is outstanding for longer gets a hedge, which costs a request.
  Clock::duration get_hedge_delay() const;

 private:
  // In nanoseconds.
  QuantileTracker suspect_delay_{
      .quantile = 0.98, .step = 0.1, .min_value = 2e6, .max_value = 1e8, .value = 2e7};
  QuantileTracker hedge_delay_{
      .quantile = 0.997, .step = 0.1, .min_value = 2e6, .max_value = 1e8, .value = 2e7};
};

}  // namespace kestrel::query
