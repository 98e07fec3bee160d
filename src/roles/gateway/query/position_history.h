#pragma once

#include <deque>

#include "base/types.h"

namespace kestrel::query {

struct AppliedRecord {
  LogPosition position = 0;  // Record.last_position.
  TimeMs time_ms = 0;        // Record.time_ms.
  Clock::time_point applied_at;
};

// The records that the gateway applied in the last few seconds, and the one before them. Read
// positions come from here, so they are always record boundaries. Not thread-safe.
class PositionHistory {
 public:
  // Ignores a record that does not advance the position.
  void add_record(const AppliedRecord& record);
  void add_newer_records(const PositionHistory& source);

  bool is_empty() const { return records_.empty(); }

  // The following require !is_empty().
  const AppliedRecord& get_newest() const { return records_.back(); }
  // Returns the first record that ends at or after `position`, or else the newest.
  const AppliedRecord& round_up(LogPosition position) const;
  // Returns the position that was applied at `time`, or else the oldest.
  LogPosition get_position_at(Clock::time_point time) const;
  // Returns for how long the gateway has been past `position`.
  Clock::duration get_lag(LogPosition position, Clock::time_point now) const;
  // Returns the log time that the records after `position` span.
  Clock::duration get_backlog(LogPosition position) const;

 private:
  std::deque<AppliedRecord>::const_iterator find_first_after(LogPosition position) const;

  std::deque<AppliedRecord> records_;
};

}  // namespace kestrel::query
