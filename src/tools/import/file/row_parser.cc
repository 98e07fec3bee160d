#include "tools/import/file/row_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <charconv>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

constexpr std::size_t kMaxQuotedBytes = 48;
constexpr std::uint64_t kMaxExactDouble = 1ULL << 53;
// Unix seconds from 1973 to 2286. Read as milliseconds, they would all lie in 1970.
constexpr double kMinUnixSeconds = 1e8;
constexpr double kMaxUnixSeconds = 1e10;

std::string quote_text(std::string_view text) {
  return '"' + absl::Utf8SafeCHexEscape(std::string(text.substr(0, kMaxQuotedBytes))) + '"';
}

Status make_value_error(Field field, std::string_view text, std::string_view problem) {
  return make_error(StatusCode::kInvalidArgument, "{}: {} {}", kFieldNames[field], quote_text(text),
                    problem);
}

Result<std::uint64_t> parse_id(const RawRow& raw, Field field) {
  const std::string_view text = trim_whitespace(raw.texts[field].value_or(""));
  if (text.empty())
    return make_error(StatusCode::kInvalidArgument, "{}: missing", kFieldNames[field]);
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  const std::string_view suffix(end, text.end());
  const bool has_zero_fraction = (suffix == ".0" || suffix == ".00") && id < kMaxExactDouble;
  if (error == std::errc() && (suffix.empty() || has_zero_fraction)) return id;
  return make_value_error(field, text,
                          "is not an unsigned 64-bit integer written with all its digits");
}

std::optional<TimeMs> parse_unix_time(std::string_view text) {
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed).ptr !=
      text.end()) {
    return std::nullopt;
  }
  for (const double units_per_second : {1.0, 1e3, 1e6, 1e9}) {
    const double seconds = value / units_per_second;
    if (seconds >= kMinUnixSeconds && seconds < kMaxUnixSeconds)
      return std::llround(seconds * 1000);
  }
  return std::nullopt;
}

Result<TimeMs> parse_time(std::string_view text, const ParseOptions& options) {
  if (text.size() < 10 || text[4] != '-' || !absl::ascii_isdigit(text[0])) {
    if (const auto time_ms = parse_unix_time(text)) return *time_ms;
  } else {
    std::string normalized(text);
    if (normalized.size() > 10 && normalized[10] == ' ') normalized[10] = 'T';
    if (normalized.ends_with(" UTC")) normalized.replace(normalized.size() - 4, 4, "Z");
    absl::Time time;
    // A space in a format matches any amount of whitespace, including none.
    for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M %Ez"}) {
      if (absl::ParseTime(format, normalized, &time, nullptr)) return absl::ToUnixMillis(time);
    }
    const absl::TimeZone zone = options.time_zone.value_or(absl::UTCTimeZone());
    for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d"}) {
      if (!absl::ParseTime(format, normalized, zone, &time, nullptr)) continue;
      if (options.time_zone) return absl::ToUnixMillis(time);
      return make_value_error(kUploadedAt, text,
                              "has no UTC offset; pass --time-zone, such as --time-zone UTC");
    }
  }
  return make_value_error(kUploadedAt, text,
                          "is neither a time such as 2026-01-31T19:00:00Z nor a Unix time");
}

Result<TimeMs> parse_upload_time(const RawRow& raw, const ParseOptions& options) {
  const std::string_view text = trim_whitespace(raw.texts[kUploadedAt].value_or(""));
  if (text.empty()) {
    const bool is_omitted = !raw.texts[kUploadedAt];
    if (options.allows_missing_times || (is_omitted && raw.unknown_field.empty()))
      return kMissingTime;
    return make_error(
        StatusCode::kInvalidArgument,
        "uploaded_at: missing{}; pass --allow-missing-times to use the time of the import",
        is_omitted ? ", and " + quote_text(raw.unknown_field) + " is an unknown field" : "");
  }
  ASSIGN_OR_RETURN(const TimeMs time_ms, parse_time(text, options));
  if (time_ms < 0) return make_value_error(kUploadedAt, text, "is before 1970");
  if (time_ms > options.max_time_ms) return make_value_error(kUploadedAt, text, "is in the future");
  return time_ms;
}

}  // namespace

std::optional<Field> find_field(std::string_view name) {
  constexpr std::array<std::string_view, kFieldCount> kNormalizedNames = {
      "imageid", "productid", "merchantid", "uploadedat", "vector"};
  std::string normalized;
  for (const char character : trim_whitespace(name)) {
    if (character != ' ' && character != '-' && character != '_')
      normalized += absl::ascii_tolower(character);
  }
  const auto* const match = std::ranges::find(kNormalizedNames, normalized);
  if (match == kNormalizedNames.end()) return std::nullopt;
  return static_cast<Field>(match - kNormalizedNames.begin());
}

Result<ImageRow> parse_row(const RawRow& raw, const ParseOptions& options) {
  ImageRow row{};
  ASSIGN_OR_RETURN(row.image_id, parse_id(raw, kImageId));
  ASSIGN_OR_RETURN(row.product_id, parse_id(raw, kProductId));
  ASSIGN_OR_RETURN(row.merchant_id, parse_id(raw, kMerchantId));
  const Result<Vector> vector = normalize_vector(raw.vector);
  if (!vector.ok())
    return make_error(StatusCode::kInvalidArgument, "vector: {}", get_message(vector.status()));
  row.vector = encode_half_vector(*vector);
  ASSIGN_OR_RETURN(row.uploaded_at_ms, parse_upload_time(raw, options));
  return row;
}

Status add_row_context(const Status& status, std::uint64_t row_number) {
  if (status.ok()) return status;
  return make_error(status.code(), "row {}: {}", row_number, get_message(status));
}

}  // namespace kestrel::import_file
