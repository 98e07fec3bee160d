#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/types.h"

namespace kestrel::log_client {

// A follower that keeps up applies a record at most this much later than one that never pauses.
inline constexpr std::chrono::milliseconds kMaxPollInterval{100};

// Decides when a follower that has caught up asks for more records. A record after an idle period
// arrives at once. The interval then doubles while records keep coming, so that a steady stream
// costs a few large batches, unless a read waits for one of its records. Thread-safe.
class PollSchedule {
 public:
  static constexpr std::chrono::milliseconds kMinInterval{1};
  // A position that is never committed stops being urgent after this long.
  static constexpr std::chrono::milliseconds kUrgencyDuration{250};

  struct Poll {
    Clock::time_point requested_at;
    Clock::time_point finished_at;
    LogPosition after_position = 0;
    LogPosition through_position = 0;
    std::size_t record_count = 0;
  };

  // Shortens the interval to kMinInterval until the follower has reached `position`.
  void request_position(LogPosition position, Clock::time_point now = Clock::now());

  // The follower calls this after each poll that has caught up.
  void add_poll(const Poll& poll);
  Deadline get_next_poll_time() const;
  void wait_for_next_poll(const std::stop_token& stop_token);

 private:
  struct Request {
    LogPosition position = 0;
    Deadline expires_at;
  };

  // Both require mutex_.
  bool is_urgent() const;
  Deadline compute_next_poll_time() const;

  mutable std::mutex mutex_;  // Guards the fields below.
  std::condition_variable_any condition_;
  Poll last_poll_;
  Clock::duration interval_ = kMinInterval;
  Request highest_request_;
  Request lower_request_;
};

}  // namespace kestrel::log_client
