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

std::optional<ReadId> ConcurrencyLimit::take_waiting_read(Clock::time_point now) {
  if (waiting_ids_.empty() || !has_free_slot(now)) return std::nullopt;
  return waiting_ids_.extract(std::prev(waiting_ids_.end())).value();
}

void ConcurrencyLimit::finish_interval(Clock::time_point now) {
  const bool is_limited = now < limited_until_;
  // A delay on a minority of the nodes loses no answer, and a node that serves under a tenth of the
  // reads sheds its own overload. A limit sustains itself, so its start needs a majority that the
  // few responses of an interval do not show by chance.
  const double max_delayed_share = is_limited ? 0.5 : 0.7;
  const bool is_congested =
      delayed_count_ > max_delayed_share * response_count_ || 10 * shed_count_ > response_count_;
  if (!is_congested) congested_interval_count_ = 0;
  if (!is_congested) {
    limit_ += 1 + std::min(limit_, peak_read_count_) / 8;
  } else if (++congested_interval_count_ >= kMinCongestedIntervalCount || is_limited) {
    const std::size_t used_count =
        is_limited ? std::min(limit_, peak_read_count_) : peak_read_count_;
    limit_ = std::max(kMinLimit, used_count * 3 / 4);
    limited_until_ = now + kLimitDuration;
  }
  interval_end_ = now + kInterval;
  peak_read_count_ = read_count_;
  response_count_ = delayed_count_ = shed_count_ = 0;
}

}  // namespace kestrel::query
