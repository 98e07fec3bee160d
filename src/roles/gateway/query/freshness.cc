#include "roles/gateway/query/freshness.h"

#include <algorithm>
#include <limits>

namespace kestrel::query {

Status make_stale_error() {
  return make_error(StatusCode::kUnavailable,
                    "the log has not confirmed this gateway's visibility state within {} ms",
                    kFreshnessBoundMs);
}

void FreshnessTracker::add_confirmation(const Confirmation& confirmation) {
  const std::int64_t asked_at_ms = confirmation.asked_at.boot_ms;
  if (!confirmations_.empty() && asked_at_ms <= confirmations_.back().asked_at.boot_ms) return;
  confirmations_.push_back(confirmation);
  while (asked_at_ms - confirmations_.front().asked_at.boot_ms > kFreshnessBoundMs) {
    confirmations_.pop_front();
  }
}

void FreshnessTracker::add_newer_confirmations(const FreshnessTracker& source) {
  for (const Confirmation& confirmation : source.confirmations_) add_confirmation(confirmation);
}

void FreshnessTracker::observe_log_time(TimeMs time_ms) {
  latest_log_time_ms_ = std::max(latest_log_time_ms_, time_ms);
}

bool FreshnessTracker::is_fresh(LogPosition read_position, const Instant& now) const {
  return get_staleness_ms(read_position, now) < kFreshnessBoundMs;
}

bool FreshnessTracker::is_log_reachable(const Instant& now) const {
  return !confirmations_.empty() &&
         now.boot_ms - confirmations_.back().asked_at.boot_ms < kFreshnessBoundMs / 4;
}

LogPosition FreshnessTracker::get_confirmed_position(std::int64_t max_age_ms,
                                                     const Instant& now) const {
  for (const Confirmation& confirmation : confirmations_) {
    if (get_age_ms(confirmation, now) <= max_age_ms) return confirmation.commit_position;
  }
  return confirmations_.empty() ? 0 : confirmations_.back().commit_position;
}

std::int64_t FreshnessTracker::get_staleness_ms(LogPosition read_position,
                                                const Instant& now) const {
  const Confirmation* newest = find_confirmation(read_position);
  return newest == nullptr ? std::numeric_limits<std::int64_t>::max() : get_age_ms(*newest, now);
}

TimeMs FreshnessTracker::get_expiry_log_time_ms(LogPosition read_position) const {
  return find_confirmation(read_position)->log_time_ms + kFreshnessBoundMs;
}

const Confirmation* FreshnessTracker::find_confirmation(LogPosition read_position) const {
  const auto newest = std::find_if(
      confirmations_.rbegin(), confirmations_.rend(),
      [&](const Confirmation& candidate) { return candidate.commit_position <= read_position; });
  return newest == confirmations_.rend() ? nullptr : &*newest;
}

std::int64_t FreshnessTracker::get_age_ms(const Confirmation& confirmation,
                                          const Instant& now) const {
  // The time that a record committed during the round would have had.
  const TimeMs record_time_ms = std::max(confirmation.log_time_ms, confirmation.record_time_ms);
  return std::max({now.boot_ms - confirmation.asked_at.boot_ms,
                   now.wall_ms - confirmation.asked_at.wall_ms,
                   latest_log_time_ms_ - record_time_ms});
}

}  // namespace kestrel::query
