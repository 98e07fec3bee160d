// When to send an extra attempt, and how many. Not thread-safe. See journal/tail-latency.md and
// journal/slow-network.md.
#pragma once

#include <array>

#include "base/types.h"
#include "roles/gateway/query/quantile_tracker.h"

namespace kestrel::query {

enum class AttemptKind : std::uint8_t {
  kFirst,
  kEarlyHedge,  // Only shortens the tail, so it uses spare capacity alone.
  kHedge,
  kRetry,
};

// Limits hedges and retries together to 10% of the first attempts of the last 10 seconds, or to
// kMinExtraAttempts if that is more. Hedges stop earlier, which leaves credit for retries, and
// early hedges earlier still.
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
  // The 97th percentile. A node that is silent for longer is avoided, which costs nothing, and its
  // attempt may get an early hedge.
  Clock::duration get_suspect_delay() const;
  // An attempt that is outstanding for longer gets a hedge, also on busy nodes.
  Clock::duration get_hedge_delay() const;

 private:
  // In nanoseconds.
  QuantileTracker suspect_delay_{
      .quantile = 0.97, .step = 0.1, .min_value = 2e6, .max_value = 1e8, .value = 2e7};
  QuantileTracker hedge_delay_{
      .quantile = 0.997, .step = 0.1, .min_value = 2e6, .max_value = 1e8, .value = 2e7};
};

// Follows the queueing on the nodes of a tier.
class SpareCapacity {
 public:
  void add_queue_delay(std::uint32_t delay_us) { queue_delay_us_.add_sample(delay_us); }
  // Whether three quarters of the attempts start within 1 ms. Otherwise more requests would
  // lengthen the tail.
  bool is_available() const { return queue_delay_us_.value < 1000; }

 private:
  QuantileTracker queue_delay_us_{
      .quantile = 0.75, .step = 0.05, .min_value = 250, .max_value = 8000, .value = 1000};
};

}  // namespace kestrel::query
