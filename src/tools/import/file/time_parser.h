#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::import_file {

struct TimeOptions {
  // For times without a UTC offset, which are otherwise an error.
  std::optional<absl::TimeZone> time_zone;
  // Accepts the local times that a change of the zone's offset repeats or skips.
  bool allows_ambiguous_times = false;
  // Later times are an error. The margin is for clock skew.
  TimeMs max_time_ms = get_wall_time_ms() + 300'000;
};

// Parses an ISO 8601 or Unix time. An error's message continues a sentence about `text`.
Result<TimeMs> parse_upload_time(std::string_view text, const TimeOptions& options);

// True for a time from 1990 until now, also in an ambiguous format such as 01/02/2026. False for
// the placeholders of a missing time, such as NaT, 0001-01-01 or 9999-12-31.
bool is_past_time(std::string_view text);
// True if `text` can mean a time after options.max_time_ms: in any zone if neither it nor `options`
// names one, and at any hour of its day if the text after its date is not understood.
bool is_future_time(std::string_view text, const TimeOptions& options);

}  // namespace kestrel::import_file
