#include "tools/import/file/row_parser.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <regex>

#include "io/http/json_reader.h"

namespace kestrel::import_file {
namespace {

constexpr std::uint64_t kMaxExactDouble = 1ULL << 53;

Status make_value_error(Field field, std::string_view text, std::string_view problem) {
  return make_error(StatusCode::kInvalidArgument, "{}: {} {}", kFieldNames[field], quote_text(text),
                    problem);
}

Result<std::uint64_t> parse_integer(Field field, std::string_view text) {
  if (text.empty())
    return make_error(StatusCode::kInvalidArgument, "{}: missing", kFieldNames[field]);
  if (field != kCategoryId && http::has_leading_zero(text))
    return make_value_error(field, text, http::kLeadingZeroMessage);
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  const std::string_view suffix(end, text.end());
  const bool has_zero_fraction = (suffix == ".0" || suffix == ".00") && id < kMaxExactDouble;
  if (error == std::errc() && (suffix.empty() || has_zero_fraction)) return id;
  return make_value_error(field, text,
                          "is not an unsigned 64-bit integer written with all its digits");
}

Result<std::uint64_t> parse_category(std::string_view text) {
  if (text.empty()) return 0;
  const Result<std::uint64_t> id = parse_integer(kCategoryId, text);
  if (id.ok() && *id <= std::numeric_limits<CategoryId>::max()) return *id;
  return make_value_error(kCategoryId, text, "is not an integer from 0 to 65535");
}

// `text` is absent if the row has no such field. Requires that `field` is not kVector.
Result<std::uint64_t> parse_field(Field field, std::optional<std::string_view> text,
                                  const ParseOptions& options) {
  const std::string_view value = trim_value(text);
  if (field == kCategoryId) return parse_category(value);
  if (field != kUploadedAt) return parse_integer(field, value);
  if (value.empty()) {
    if (!text || options.allows_missing_times) return bulk_import::kMissingTime;
    return absl::InvalidArgumentError(
        "uploaded_at: missing; pass --allow-missing-times to use the time of the import");
  }
  const Result<TimeMs> time_ms = parse_upload_time(value, options);
  if (time_ms.ok()) return *time_ms;
  return make_value_error(kUploadedAt, value, get_message(time_ms.status()));
}

// Returns the vector itself if it is a rounded unit vector, as an export writes it. Normalizing it
// again could change its last bits.
std::optional<HalfVector> find_stored_form(std::span<const double> components) {
  constexpr double kMaxSquaredNormError = 0x1p-10;
  constexpr std::uint64_t kBitsBelowHalfPrecision = (std::uint64_t{1} << 42) - 1;
  if ((std::bit_cast<std::uint64_t>(components[0]) & kBitsBelowHalfPrecision) != 0)
    return std::nullopt;
  Vector vector;
  std::ranges::copy(components, vector.begin());
  if (std::abs(compute_dot_product(vector, vector) - 1) > kMaxSquaredNormError) return std::nullopt;
  const HalfVector encoded = encode_half_vector(vector);
  return std::ranges::equal(decode_half_vector(encoded), components) ? std::optional(encoded)
                                                                     : std::nullopt;
}

}  // namespace

std::string_view trim_value(std::optional<std::string_view> text) {
  const std::string_view value = trim_whitespace(text.value_or(""));
  return value == "\\N" || (value.size() == 4 && absl::EqualsIgnoreCase(std::string(value), "null"))
             ? ""
             : value;
}

std::optional<Field> find_field(std::string_view name) {
  constexpr std::array<std::string_view, kFieldCount> kNormalizedNames = {
      "imageid", "productid", "merchantid", "uploadedat", "categoryid", "vector"};
  const auto* const match = std::ranges::find(kNormalizedNames, normalize_name(name));
  if (match == kNormalizedNames.end()) return std::nullopt;
  return static_cast<Field>(match - kNormalizedNames.begin());
}

Result<ImageRow> parse_row(const RawRow& raw, const PathValues& path_values,
                           const ParseOptions& options) {
  const auto read_field = [&](Field field) {
    const bool uses_path = path_values[field] && trim_value(raw.texts[field]).empty();
    return parse_field(field, uses_path ? *path_values[field] : raw.texts[field], options);
  };
  ImageRow row{};
  ASSIGN_OR_RETURN(row.image_id, read_field(kImageId));
  ASSIGN_OR_RETURN(row.product_id, read_field(kProductId));
  ASSIGN_OR_RETURN(row.merchant_id, read_field(kMerchantId));
  const Result<Vector> vector = normalize_vector(raw.vector);
  if (!vector.ok())
    return make_error(StatusCode::kInvalidArgument, "vector: {}", get_message(vector.status()));
  row.vector = find_stored_form(raw.vector).value_or(encode_half_vector(*vector));
  ASSIGN_OR_RETURN(row.uploaded_at_ms, read_field(kUploadedAt));
  ASSIGN_OR_RETURN(row.category_id, read_field(kCategoryId));
  return row;
}

bool may_be_truncated(Field field, std::string_view text, const ParseOptions& options) {
  // A digit, a fraction of a second, the seconds of a time or minutes of an offset, a time of day,
  // and an offset that differs from that of every zone and moves no time into the future.
  constexpr std::string_view kSuffixes[] = {"1", ".4", ":30", " 01:00", "+23:00"};
  const std::string prefix(trim_whitespace(text));
  if (prefix.empty()) return true;
  // The parser would accept seconds after the minutes of a UTC offset, but no zone has any.
  constexpr std::size_t kOffsetSize = 6;
  if (std::regex_search(prefix.end() - std::min(prefix.size(), kOffsetSize), prefix.end(),
                        std::regex(R"([+-]\d\d:?\d\d$)"))) {
    return false;
  }
  const Result<std::uint64_t> value = parse_field(field, prefix, options);
  return std::ranges::any_of(kSuffixes, [&](std::string_view suffix) {
    const Result<std::uint64_t> longer = parse_field(field, prefix + std::string(suffix), options);
    return longer.ok() && longer != value;
  });
}

Status add_row_context(const Status& status, std::uint64_t line_number) {
  if (status.ok()) return status;
  return make_error(status.code(), "row {}: {}", line_number, get_message(status));
}

}  // namespace kestrel::import_file
