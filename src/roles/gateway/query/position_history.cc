#include "roles/gateway/query/position_history.h"

#include <algorithm>

#include "roles/gateway/query/freshness.h"

namespace kestrel::query {

void PositionHistory::add_record(const AppliedRecord& record) {
  if (!records_.empty() && record.position <= records_.back().position) return;
  records_.push_back(record);
  const auto expired_at = record.applied_at - std::chrono::milliseconds(kFreshnessBoundMs);
  while (records_.size() > 1 && records_[1].applied_at < expired_at) records_.pop_front();
}

void PositionHistory::add_newer_records(const PositionHistory& source) {
  const auto first =
      records_.empty() ? source.records_.begin() : source.find_first_after(get_newest().position);
  std::for_each(first, source.records_.end(), [&](const auto& record) { add_record(record); });
}

const AppliedRecord& PositionHistory::round_up(LogPosition position) const {
  if (position >= get_newest().position) return get_newest();
  return *std::ranges::lower_bound(records_, position, {}, &AppliedRecord::position);
}

LogPosition PositionHistory::get_position_at(Clock::time_point time) const {
  const auto next = std::ranges::upper_bound(records_, time, {}, &AppliedRecord::applied_at);
  return (next == records_.begin() ? next : std::prev(next))->position;
}

Clock::duration PositionHistory::get_lag(LogPosition position, Clock::time_point now) const {
  if (position >= get_newest().position) return {};
  return now - find_first_after(position)->applied_at;
}

Clock::duration PositionHistory::get_backlog(LogPosition position) const {
  if (position >= get_newest().position) return {};
  return std::chrono::milliseconds(get_newest().time_ms - find_first_after(position)->time_ms);
}

std::deque<AppliedRecord>::const_iterator PositionHistory::find_first_after(
    LogPosition position) const {
  return std::ranges::upper_bound(records_, position, {}, &AppliedRecord::position);
}

}  // namespace kestrel::query
