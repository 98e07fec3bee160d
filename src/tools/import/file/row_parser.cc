#include "tools/import/file/row_parser.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

constexpr std::size_t kMaxQuotedBytes = 48;
constexpr std::uint64_t kMaxExactDouble = 1ULL << 53;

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

Result<CategoryId> parse_category(const RawRow& raw) {
  const std::string_view text = trim_whitespace(raw.texts[kCategoryId].value_or(""));
  if (text.empty()) return 0;
  const Result<std::uint64_t> id = parse_id(raw, kCategoryId);
  if (id.ok() && *id <= std::numeric_limits<CategoryId>::max()) return *id;
  return make_value_error(kCategoryId, text, "is not an integer from 0 to 65535");
}

Result<TimeMs> parse_time(const RawRow& raw, const ParseOptions& options) {
  const std::string_view text = trim_whitespace(raw.texts[kUploadedAt].value_or(""));
  if (!text.empty()) {
    const Result<TimeMs> time_ms = parse_upload_time(text, options);
    return time_ms.ok() ? time_ms
                        : make_value_error(kUploadedAt, text, get_message(time_ms.status()));
  }
  if (options.allows_missing_times) return bulk_import::kMissingTime;
  std::string hint;
  if (!raw.texts[kUploadedAt]) {
    // An unknown field might be the upload time under another name.
    const auto* const unknown = std::ranges::find_if(raw.unknown_texts, [](const auto& entry) {
      return !entry.first->is_declared && entry.first->meaning == FieldMeaning::kNone;
    });
    if (unknown == raw.unknown_texts.end()) return bulk_import::kMissingTime;
    hint = ", and " + quote_text(unknown->first->name) + " is an unknown field";
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "uploaded_at: missing{}; pass --allow-missing-times to use the time of the import", hint);
}

Status check_state_fields(const RawRow& raw) {
  for (const auto& [field, text] : raw.unknown_texts) {
    if (field->is_declared || is_ignorable_value(field->meaning, text)) continue;
    const bool is_category = field->meaning == FieldMeaning::kCategory;
    if (is_category && raw.texts[kCategoryId]) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "field {} is {}, but {}, or pass --ignore-field with its name",
                      quote_text(field->name), quote_text(text),
                      is_category ? "only category_id is imported. Rename it"
                                  : "a row carries no listing, deletion or visibility state. "
                                    "If it hides rows, remove them or use --delisted and "
                                    "--visibility. Then remove the field");
  }
  return {};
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

std::string quote_text(std::string_view text) {
  return '"' + absl::Utf8SafeCHexEscape(std::string(text.substr(0, kMaxQuotedBytes))) + '"';
}

std::optional<Field> find_field(std::string_view name) {
  constexpr std::array<std::string_view, kFieldCount> kNormalizedNames = {
      "imageid", "productid", "merchantid", "uploadedat", "categoryid", "vector"};
  const auto* const match = std::ranges::find(kNormalizedNames, normalize_name(name));
  if (match == kNormalizedNames.end()) return std::nullopt;
  return static_cast<Field>(match - kNormalizedNames.begin());
}

UnknownField make_unknown_field(std::string_view name, const ParseOptions& options) {
  const bool is_declared =
      std::ranges::count(options.ignored_names, normalize_name(name), normalize_name) > 0;
  return {std::string(name), is_declared, find_field_meaning(name.substr(name.rfind('.') + 1))};
}

Result<ImageRow> parse_row(const RawRow& raw, const ParseOptions& options) {
  ImageRow row{};
  ASSIGN_OR_RETURN(row.image_id, parse_id(raw, kImageId));
  ASSIGN_OR_RETURN(row.product_id, parse_id(raw, kProductId));
  ASSIGN_OR_RETURN(row.merchant_id, parse_id(raw, kMerchantId));
  const Result<Vector> vector = normalize_vector(raw.vector);
  if (!vector.ok())
    return make_error(StatusCode::kInvalidArgument, "vector: {}", get_message(vector.status()));
  row.vector = find_stored_form(raw.vector).value_or(encode_half_vector(*vector));
  ASSIGN_OR_RETURN(row.uploaded_at_ms, parse_time(raw, options));
  ASSIGN_OR_RETURN(row.category_id, parse_category(raw));
  RETURN_IF_ERROR(check_state_fields(raw));
  return row;
}

Status add_row_context(const Status& status, std::uint64_t line_number) {
  if (status.ok()) return status;
  return make_error(status.code(), "row {}: {}", line_number, get_message(status));
}

}  // namespace kestrel::import_file
