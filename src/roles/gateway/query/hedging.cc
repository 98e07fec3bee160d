#include "roles/gateway/query/hedging.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// Per 10 seconds. It keeps their cost near 1% of an event loop that is itself the bottleneck.
constexpr std::uint64_t kMaxEarlyHedges = 1500;

Clock::duration get_duration(const QuantileTracker& nanoseconds) {
  return std::chrono::nanoseconds(static_cast<std::int64_t>(nanoseconds.value));
}

std::int64_t get_second(Clock::time_point time) {
  return std::chrono::duration_cast<std::chrono::seconds>(time.time_since_epoch()).count();
}

}  // namespace

void AttemptBudget::record_attempt(AttemptKind kind, Clock::time_point now) {
  const std::int64_t second = get_second(now);
  Bucket& bucket = buckets_[second % buckets_.size()];
  if (bucket.second != second) bucket = {second};
  ++(kind == AttemptKind::kFirst ? bucket.first_count : bucket.extra_count);
}

bool AttemptBudget::allows_attempt(AttemptKind kind, Clock::time_point now) const {
  if (kind == AttemptKind::kFirst) return true;
  Bucket total;
  for (const Bucket& bucket : buckets_) {
    if (get_second(now) - bucket.second >= std::ssize(buckets_)) continue;
    total.first_count += bucket.first_count;
    total.extra_count += bucket.extra_count;
  }
  // One in 12 keeps a window that is not aligned with the buckets within 10%.
  const std::uint64_t limit = std::max(total.first_count / 12, kMinExtraAttempts);
  const std::uint64_t hedge_limit = limit * 4 / 5;
  if (kind == AttemptKind::kEarlyHedge) {
    return total.extra_count < kMaxEarlyHedges &&
           total.extra_count + kMinExtraAttempts < hedge_limit;
  }
  return total.extra_count < (kind == AttemptKind::kHedge ? hedge_limit : limit);
}

void HedgeDelay::add_latency(Clock::duration latency) {
  const double nanoseconds = std::chrono::duration<double, std::nano>(latency).count();
  suspect_delay_.add_sample(nanoseconds);
  hedge_delay_.add_sample(nanoseconds);
}

Clock::duration HedgeDelay::get_suspect_delay() const { return get_duration(suspect_delay_); }

Clock::duration HedgeDelay::get_hedge_delay() const { return get_duration(hedge_delay_); }

}  // namespace kestrel::query
