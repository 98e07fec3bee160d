#include "tools/import/file/time_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ctime>
#include <regex>
#include <vector>

namespace kestrel::import_file {
namespace {

// Unix seconds with 10 digits: from September 2001. In any unit, this excludes the digit counts of
// compact dates such as 20260131, 202601311900 and 20260131190000.
constexpr double kMinUnixSeconds = 1e9;
constexpr double kMaxUnixSeconds = 1e10;
// 1990. Earlier dates are placeholders, or Unix times that were converted with the wrong unit.
constexpr TimeMs kMinTimeMs = 631'152'000'000;
constexpr std::size_t kCompactDateSize = 8;

// No zone is ahead of this one, so no past local time lies in its future.
absl::TimeZone get_earliest_zone() {
  static const absl::TimeZone kZone = absl::FixedTimeZone(14 * 3600);
  return kZone;
}

absl::TimeZone get_latest_zone() {
  static const absl::TimeZone kZone = absl::FixedTimeZone(-12 * 3600);
  return kZone;
}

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

struct DateReading {
  absl::CivilDay day;
  std::string_view suffix;  // The text after the date.
};

// Returns each reading of the date that `text` starts with.
std::vector<DateReading> list_possible_days(std::string_view text) {
  const bool is_compact =
      std::ranges::all_of(text.substr(0, kCompactDateSize), absl::ascii_isdigit);
  if (is_compact && text.size() < kCompactDateSize) return {};
  const std::string date =
      absl::StrReplaceAll(std::string(is_compact ? text.substr(0, kCompactDateSize) : text),
                          {{",", " "}, {".", " "}, {"/", " "}, {"-", " "}});
  std::vector<DateReading> days;
  const bool starts_with_year = date.find_first_not_of("0123456789") >= 4;
  for (const std::string_view format :
       {"%Y %m %d", "%d %m %Y", "%m %d %Y", "%d %b %Y", "%b %d %Y", "%a %d %b %Y", "%a %b %d %Y",
        "%d %m %y", "%m %d %y", "%d %b %y"}) {
    if (format.starts_with("%Y") != starts_with_year) continue;
    std::tm parts = {};
    const char* end = ::strptime(date.c_str(), format.data(), &parts);
    const int year = parts.tm_year + 1900;
    // %Y also accepts two digits, and %y the first two of four.
    if (end == nullptr || absl::ascii_isdigit(*end) || year < 100) continue;
    days.push_back(
        {absl::CivilDay(year, parts.tm_mon + 1, parts.tm_mday), text.substr(end - date.c_str())});
  }
  return days;
}

// Converts the text after a date to a time of day in ISO 8601, with its UTC offset if it has one.
// Returns nothing unless all of `text` is understood.
std::optional<std::string> convert_time_of_day(std::string_view text) {
  // std::regex_match uses stack space for each character.
  constexpr std::size_t kMaxSize = 100;
  if (text.size() > kMaxSize) return std::nullopt;
  // A zone's name may follow its offset.
  static const auto* const kSuffixPattern = new std::regex(
      R"((?:[.,]\d+)? *(?:(Z|GMT|UTC)|(?:GMT|UTC)?([+-]\d\d(?::?\d\d)?) *(?:\(.*\)|\[.*\])?)?)");
  const std::string time(text.substr(std::min(text.find_first_not_of(" ,T"), text.size())));
  if (time.empty()) return "00:00";
  for (const char* format : {"%I:%M:%S %p", "%I:%M %p", "%H:%M:%S", "%H:%M"}) {
    std::tm parts = {};
    const char* end = ::strptime(time.c_str(), format, &parts);
    std::cmatch match;
    if (end == nullptr || !std::regex_match(end, match, *kSuffixPattern)) continue;
    return fmt::format("{:02}:{:02}{}", parts.tm_hour, parts.tm_min,
                       match[1].matched ? "Z" : match[2].str());
  }
  return std::nullopt;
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

bool is_past_time(std::string_view text) {
  const Status status = parse_upload_time(text, {.time_zone = get_earliest_zone()}).status();
  if (status != make_format_error()) return status.ok();
  const std::vector<DateReading> days = list_possible_days(text);
  const absl::CivilDay today = absl::ToCivilDay(absl::Now(), get_earliest_zone());
  return !days.empty() && std::ranges::all_of(days, [&](const DateReading& reading) {
    return reading.day >= absl::ToCivilDay(absl::FromUnixMillis(kMinTimeMs), absl::UTCTimeZone()) &&
           reading.day <= today;
  });
}

bool is_future_time(std::string_view text, const TimeOptions& options) {
  const TimeOptions parsing{.time_zone = options.time_zone.value_or(get_latest_zone()),
                            .allows_ambiguous_times = true,
                            .max_time_ms = std::numeric_limits<TimeMs>::max()};
  if (const Result<TimeMs> time_ms = parse_upload_time(text, parsing); time_ms.ok()) {
    return *time_ms > options.max_time_ms;
  }
  // A member of a time, such as its nanoseconds, has up to nine digits.
  if (text.size() <= 9 && std::ranges::all_of(text, absl::ascii_isdigit)) return false;
  return std::ranges::any_of(list_possible_days(text), [&](const DateReading& reading) {
    const absl::Time end_of_day = absl::FromCivil(reading.day + 1, get_latest_zone());
    if (absl::ToUnixMillis(end_of_day) <= options.max_time_ms) return false;
    const std::optional<std::string> time = convert_time_of_day(reading.suffix);
    if (!time) return true;
    const Result<TimeMs> time_ms =
        parse_upload_time(absl::FormatCivilTime(reading.day) + 'T' + *time, parsing);
    return !time_ms.ok() || *time_ms > options.max_time_ms;
  });
}

}  // namespace kestrel::import_file
