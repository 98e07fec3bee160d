// Decides whether a read position includes every write acknowledged more than kFreshnessBoundMs
// ago. Free of I/O. Not thread-safe.
#pragma once

#include <deque>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::query {

inline constexpr std::int64_t kFreshnessBoundMs = 4000;

Status make_stale_error();

// One reading of every local clock.
struct Instant {
  Clock::time_point steady;  // Drives timeouts.
  std::int64_t boot_ms = 0;  // CLOCK_BOOTTIME, which advances during a suspend.
  TimeMs wall_ms = 0;
};

// The result of a quorum round that began after `asked_at`.
struct Confirmation {
  LogPosition commit_position = 0;
  TimeMs log_time_ms = 0;  // The log's clock during the round.
  Instant asked_at;
  TimeMs record_time_ms = 0;  // See pb::CommitConfirmation.
};

// The age of a confirmation is the largest of the elapsed boot time, wall time and record time.
// Record time exposes a virtual machine that was frozen together with its clocks.
class FreshnessTracker {
 public:
  // Ignores a confirmation that was not requested after the newest one.
  void add_confirmation(const Confirmation& confirmation);
  void add_newer_confirmations(const FreshnessTracker& source);
  // `time_ms` is the time of a record that any node has applied.
  void observe_log_time(TimeMs time_ms);

  bool is_fresh(LogPosition read_position, const Instant& now) const;
  // Whether confirmations are arriving, so that a stale state is likely to end soon.
  bool is_log_reachable(const Instant& now) const;
  // Returns the lowest position confirmed within `max_age_ms`, or else the newest confirmed
  // position, or else 0.
  LogPosition get_confirmed_position(std::int64_t max_age_ms, const Instant& now) const;
  // Returns the age of the newest confirmation at or below `read_position`; INT64_MAX if none.
  std::int64_t get_staleness_ms(LogPosition read_position, const Instant& now) const;
  // Returns the log time at which `read_position` stops being fresh. Requires is_fresh().
  TimeMs get_expiry_log_time_ms(LogPosition read_position) const;

 private:
  // Returns the newest confirmation at or below `read_position`, or null.
  const Confirmation* find_confirmation(LogPosition read_position) const;
  std::int64_t get_age_ms(const Confirmation& confirmation, const Instant& now) const;

  std::deque<Confirmation> confirmations_;  // Oldest first.
  TimeMs latest_log_time_ms_ = 0;
};

}  // namespace kestrel::query
