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

}  // namespace kestrel::import_file
