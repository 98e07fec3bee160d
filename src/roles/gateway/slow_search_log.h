#pragma once

#include <array>
#include <span>

#include "base/mutex.h"
#include "roles/gateway/query/attempt_profile.h"

namespace kestrel::gateway {

// Logs the searches that exceed gateway.slow_search_ms, at most 10 in any second. Thread-safe.
class SlowSearchLog {
 public:
  explicit SlowSearchLog(double threshold_ms) : threshold_(threshold_ms) {}

  bool is_slow(Clock::duration elapsed) const { return elapsed > threshold_; }
  // Requires is_slow(elapsed).
  void add_search(std::string_view request_id, Clock::duration elapsed,
                  std::span<const query::AttemptProfile> profile);

 private:
  const std::chrono::duration<double, std::milli> threshold_;

  Mutex mutex_;
  // When each of the 10 lines of a second may be written again.
  std::array<Deadline, 10> line_deadlines_ ABSL_GUARDED_BY(mutex_){};
  std::uint64_t omitted_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Since the last line.
};

}  // namespace kestrel::gateway
