#pragma once

#include <optional>

#include "base/mutex.h"
#include "base/status.h"
#include "base/types.h"

namespace kestrel::log {

// Notices that recurring work on the store has failed or blocked for a time. Thread-safe.
class FailureTimer {
 public:
  explicit FailureTimer(Clock::duration delay) : delay_(delay) {}

  void begin_attempt(Clock::time_point now) {
    const MutexLock lock(mutex_);
    pending_since_ = pending_since_.value_or(now);
  }
  void record_result(Status result, bool is_finished) {
    const MutexLock lock(mutex_);
    if (result.ok() && is_finished) pending_since_.reset();
    last_result_ = std::move(result);
  }
  // Returns the cause, once the first attempt since the last finished one is `delay` old.
  std::optional<std::string> find_cause(Clock::time_point now) const {
    const MutexLock lock(mutex_);
    if (!pending_since_ || now < *pending_since_ + delay_) return std::nullopt;
    return last_result_.ok() ? "the store does not answer" : get_message(last_result_);
  }

 private:
  const Clock::duration delay_;
  mutable Mutex mutex_;
  std::optional<Clock::time_point> pending_since_ ABSL_GUARDED_BY(mutex_);
  Status last_result_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
