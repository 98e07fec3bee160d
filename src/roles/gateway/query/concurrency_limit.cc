#include "roles/gateway/query/concurrency_limit.h"

#include <algorithm>

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

constexpr auto kInterval = 50ms;
// A backlog that drains within this many intervals, such as after a pause or a burst of
// expensive searches, starts no limit.
constexpr std::size_t kMinCongestedIntervalCount = 8;
constexpr auto kLimitDuration = 2s;
constexpr std::size_t kMinLimit = 2;
constexpr double kMaxDelayedShare = 0.7;
constexpr double kMaxDelayedShareUnderOverload = 0.5;
// Fewer delayed responses can exceed kMaxDelayedShare of an interval by chance.
constexpr std::size_t kMinSignificantDelayedCount = 12;

}  // namespace

bool ConcurrencyLimit::is_idle(Clock::time_point now) const {
  return read_count_ == 0 && waiting_ids_.empty() && now > interval_end_ + kLimitDuration;
}

void ConcurrencyLimit::add_read() { peak_read_count_ = std::max(peak_read_count_, ++read_count_); }

void ConcurrencyLimit::add_response(Congestion congestion, Clock::time_point now) {
  ++response_count_;
  delayed_count_ += congestion != Congestion::kNone;
  shed_count_ += congestion == Congestion::kShed;
  if (now >= interval_end_) finish_interval(now);
}

void ConcurrencyLimit::share_overload(Deadline& tier_overloaded_until) {
  tier_overloaded_until = overloaded_until_ = std::max(overloaded_until_, tier_overloaded_until);
}

std::optional<ReadId> ConcurrencyLimit::take_waiting_read(Clock::time_point now) {
  if (waiting_ids_.empty() || !has_free_slot(now)) return std::nullopt;
  return waiting_ids_.extract(std::prev(waiting_ids_.end())).value();
}

void ConcurrencyLimit::finish_interval(Clock::time_point now) {
  const bool is_limited = now < limited_until_;
  // A delay on a minority of the nodes loses no answer, and a node that serves under a tenth of the
  // reads sheds its own overload. The few responses of a low limit often show a majority by chance,
  // which would sustain that limit. So a simple majority, or one for a key below its limit, counts
  // only while some key has significant evidence of an overload.
  const bool is_overloaded = is_limited && now < overloaded_until_;
  const bool has_reached_limit = is_limited && peak_read_count_ >= limit_;
  const double max_delayed_share = is_overloaded ? kMaxDelayedShareUnderOverload : kMaxDelayedShare;
  const bool is_congested =
      delayed_count_ > max_delayed_share * response_count_ || 10 * shed_count_ > response_count_;
  if (!is_congested) congested_interval_count_ = 0;
  if (!is_congested) {
    limit_ += 1 + std::min(limit_, peak_read_count_) / 8;
  } else if (++congested_interval_count_ >= kMinCongestedIntervalCount || is_overloaded ||
             has_reached_limit) {
    const std::size_t used_count =
        is_limited ? std::min(limit_, peak_read_count_) : peak_read_count_;
    limit_ = std::max(kMinLimit, used_count * 3 / 4);
    limited_until_ = interval_end_ + kLimitDuration;  // After a pause, `now` is much later.
    if (delayed_count_ >= kMinSignificantDelayedCount &&
        delayed_count_ > kMaxDelayedShare * response_count_) {
      overloaded_until_ = std::max(overloaded_until_, limited_until_);
    }
  }
  interval_end_ = now + kInterval;
  peak_read_count_ = read_count_;
  response_count_ = delayed_count_ = shed_count_ = 0;
}

}  // namespace kestrel::query
