#include "tools/import/file/row_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "io/http/json_reader.h"
#include "tools/import/file/line_reader.h"
#include "tools/import/file/state_words.h"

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

Result<CategoryId> parse_category(const RawRow& raw) {
  const std::string_view text = trim_whitespace(raw.texts[kCategoryId].value_or(""));
  if (is_null(absl::AsciiStrToLower(std::string(text)))) return 0;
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
      const FieldMeaning meaning = entry.first->meaning;
      return !entry.first->is_declared &&
             (meaning == FieldMeaning::kNone || meaning == FieldMeaning::kPresenceTime);
    });
    if (unknown == raw.unknown_texts.end()) return bulk_import::kMissingTime;
    hint = ", and " + quote_text(unknown->first->name) + " is an unknown field";
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "uploaded_at: missing{}; pass --allow-missing-times to use the time of the import", hint);
}

// True for a member of an object such as `published_at` if no member is a past time.
bool lacks_presence_time(const RawRow& raw, const UnknownField& field) {
  if (field.presence_time_name.empty() || field.meaning == FieldMeaning::kPresenceTime)
    return false;
  return std::ranges::none_of(raw.unknown_texts, [&](const auto& member) {
    return member.first->presence_time_name == field.presence_time_name &&
           is_past_time(trim_whitespace(member.second));
  });
}

Status check_state_fields(const RawRow& raw, const ParseOptions& options) {
  for (const auto& [field, text] : raw.unknown_texts) {
    if (field->is_declared) continue;
    const bool is_parent_ignorable = field->parent_meaning == FieldMeaning::kNone ||
                                     is_ignorable_value(field->parent_meaning, text);
    const bool is_scheduled =
        !field->presence_time_name.empty() && is_future_time(trim_whitespace(text), options);
    if (!is_scheduled && !lacks_presence_time(raw, *field) && is_parent_ignorable &&
        is_ignorable_value(field->meaning, text)) {
      continue;
    }
    if (is_scheduled && !options.time_zone && is_past_time(trim_whitespace(text))) {
      return make_error(StatusCode::kInvalidArgument,
                        "field {} is {}, which may be in the future, but a row carries no listing "
                        "state. Pass --time-zone, or --ignore-field if it hides no row",
                        quote_text(field->name), quote_text(text));
    }
    const bool is_category = is_parent_ignorable && field->meaning == FieldMeaning::kCategory;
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
  std::size_t size = std::min(text.size(), kMaxQuotedBytes);
  const bool is_utf8 = simdjson::validate_utf8(text.data(), text.size());
  while (is_utf8 && size < text.size() && (text[size] & 0xC0) == 0x80) --size;
  const std::string prefix(text.substr(0, size));
  return '"' + (is_utf8 ? absl::Utf8SafeCHexEscape(prefix) : absl::CHexEscape(prefix)) + '"';
}

std::optional<Field> find_field(std::string_view name) {
  constexpr std::array<std::string_view, kFieldCount> kNormalizedNames = {
      "imageid", "productid", "merchantid", "uploadedat", "categoryid", "vector"};
  const auto* const match = std::ranges::find(kNormalizedNames, normalize_name(name));
  if (match == kNormalizedNames.end()) return std::nullopt;
  return static_cast<Field>(match - kNormalizedNames.begin());
}

UnknownField make_unknown_field(std::string_view name, const ParseOptions& options) {
  UnknownField field{std::string(name)};
  for (std::size_t begin = 0; begin <= name.size();) {
    const std::size_t end = std::min(name.find('.', begin), name.size());
    const std::string_view component = name.substr(begin, end - begin);
    field.is_declared |=
        std::ranges::count(options.ignored_names, normalize_name(name.substr(0, end)),
                           normalize_name) > 0;
    if (begin == 0 || !is_wrapper_name(component)) {
      if (field.meaning == FieldMeaning::kStatus || field.meaning == FieldMeaning::kAbsence) {
        field.parent_meaning = field.meaning;
      }
      field.meaning = find_field_meaning(component);
      if (field.meaning == FieldMeaning::kPresenceTime && field.presence_time_name.empty()) {
        field.presence_time_name = name.substr(0, end);
      }
    }
    begin = end + 1;
  }
  return field;
}

std::vector<std::string> list_presence_names(const RawRow& raw) {
  std::set<std::string> names;
  for (const auto& [field, text] : raw.unknown_texts) {
    if (!field->is_declared && is_presence_value(field->meaning, text)) {
      names.insert(quote_text(field->name));
    }
  }
  return {names.begin(), names.end()};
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
  RETURN_IF_ERROR(check_state_fields(raw, options));
  return row;
}

Status add_row_context(const Status& status, std::uint64_t line_number) {
  if (status.ok()) return status;
  return make_error(status.code(), "row {}: {}", line_number, get_message(status));
}

}  // namespace kestrel::import_file
