#include "cluster/log_client/poll_schedule.h"

#include <algorithm>

namespace kestrel::log_client {
namespace {

// A batch of this size amortizes its poll, and the leader paces a burst by the followers' progress.
constexpr LogPosition kLargeBatchPositionCount = 1000;
// Waiting longer for few records saves little, and slows exchanges through the manifest.
constexpr std::chrono::milliseconds kMaxIntervalPerRecord{20};

}  // namespace

void PollSchedule::request_position(LogPosition position, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (position <= last_poll_.through_position) return;
  // A lower position must not prolong the urgency of one that may never be committed.
  Request& request = position >= highest_request_.position || now >= highest_request_.expires_at
                         ? highest_request_
                         : lower_request_;
  request = {position, now + kUrgencyDuration};
  condition_.notify_one();
}

void PollSchedule::add_poll(const Poll& poll) {
  const Clock::duration limit =
      std::min<Clock::duration>(kMaxPollInterval, poll.record_count * kMaxIntervalPerRecord);
  const bool is_large = poll.through_position - poll.after_position >= kLargeBatchPositionCount;
  const std::lock_guard lock(mutex_);
  last_poll_ = poll;
  interval_ = is_large ? kMinInterval
                       : std::max<Clock::duration>(kMinInterval, std::min(2 * interval_, limit));
}

Deadline PollSchedule::get_next_poll_time() const {
  const std::lock_guard lock(mutex_);
  return compute_next_poll_time();
}

void PollSchedule::wait_for_next_poll(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  for (Deadline time;
       Clock::now() < (time = compute_next_poll_time()) && !stop_token.stop_requested();) {
    condition_.wait_until(lock, stop_token, time, [&] { return compute_next_poll_time() < time; });
  }
}

bool PollSchedule::is_urgent() const {
  const auto is_pending = [&](const Request& request) {
    return request.position > last_poll_.through_position &&
           last_poll_.finished_at < request.expires_at;
  };
  return is_pending(highest_request_) || is_pending(lower_request_);
}

Deadline PollSchedule::compute_next_poll_time() const {
  return last_poll_.requested_at + (is_urgent() ? kMinInterval : interval_);
}

}  // namespace kestrel::log_client
