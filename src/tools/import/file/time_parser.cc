#include "tools/import/file/time_parser.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>

namespace kestrel::import_file {
namespace {

// Unix seconds with 10 digits: from September 2001. In any unit, this excludes the digit counts of
// compact dates such as 20260131, 202601311900 and 20260131190000.
constexpr double kMinUnixSeconds = 1e9;
constexpr double kMaxUnixSeconds = 1e10;
// 1990. Earlier dates are placeholders, or Unix times that were converted with the wrong unit.
constexpr TimeMs kMinTimeMs = 631'152'000'000;

Status make_format_error() {
  return absl::InvalidArgumentError(
      "is neither a time such as 2026-01-31T19:00:00Z nor a Unix time after 2001");
}

Result<TimeMs> parse_unix_time(std::string_view text) {
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed).ptr ==
      text.end()) {
    for (const double units_per_second : {1.0, 1e3, 1e6, 1e9}) {
      const double seconds = value / units_per_second;
      if (seconds >= kMinUnixSeconds && seconds < kMaxUnixSeconds)
        return std::llround(seconds * 1000);
    }
  }
  return make_format_error();
}

// `civil_time` has the local date and time in UTC.
Result<TimeMs> apply_time_zone(absl::Time civil_time, const TimeOptions& options) {
  if (!options.time_zone) {
    return absl::InvalidArgumentError(
        "has no UTC offset; pass --time-zone, such as --time-zone UTC");
  }
  const absl::TimeZone::CivilInfo civil = absl::UTCTimeZone().At(civil_time);
  const absl::TimeZone::TimeInfo info = options.time_zone->At(civil.cs);
  if (info.kind != absl::TimeZone::TimeInfo::UNIQUE && !options.allows_ambiguous_times) {
    return make_error(
        StatusCode::kInvalidArgument, "{} in {}; add a UTC offset, or pass --allow-ambiguous-times",
        info.kind == absl::TimeZone::TimeInfo::SKIPPED ? "does not exist" : "occurs twice",
        options.time_zone->name());
  }
  return absl::ToUnixMillis(info.pre + civil.subsecond);
}

Result<TimeMs> parse_calendar_time(std::string_view text, const TimeOptions& options) {
  std::string normalized(text);
  if (normalized.size() > 10 && normalized[10] == ' ') normalized[10] = 'T';
  if (normalized.ends_with(" UTC")) normalized.replace(normalized.size() - 4, 4, "Z");
  absl::Time time;
  // A space in a format matches any amount of whitespace, including none.
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M %Ez"}) {
    if (absl::ParseTime(format, normalized, &time, nullptr)) return absl::ToUnixMillis(time);
  }
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d"}) {
    if (absl::ParseTime(format, normalized, &time, nullptr)) return apply_time_zone(time, options);
  }
  return make_format_error();
}

}  // namespace

Result<TimeMs> parse_upload_time(std::string_view text, const TimeOptions& options) {
  const bool is_date = text.size() >= 10 && text[4] == '-' && absl::ascii_isdigit(text[0]);
  ASSIGN_OR_RETURN(const TimeMs time_ms,
                   is_date ? parse_calendar_time(text, options) : parse_unix_time(text));
  if (time_ms < kMinTimeMs) return absl::InvalidArgumentError("is before 1990");
  if (time_ms > options.max_time_ms) return absl::InvalidArgumentError("is in the future");
  return time_ms;
}

}  // namespace kestrel::import_file
