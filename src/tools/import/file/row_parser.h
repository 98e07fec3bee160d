// The field names and values that every input format shares.
#pragma once

#include <optional>

#include "tools/import/file/time_parser.h"
#include "tools/import/file/unknown_fields.h"
#include "tools/import/file/user_text.h"
#include "tools/import/row_source.h"

namespace kestrel::import_file {

// Field kFieldCount + i is the attribute with index i.
enum Field : std::size_t {
  kImageId,
  kProductId,
  kMerchantId,
  kUploadedAt,
  kCategoryId,
  kVector,
  kFieldCount
};
inline constexpr std::array<std::string_view, kFieldCount> kFieldNames = {
    "image_id", "product_id", "merchant_id", "uploaded_at", "category_id", "vector"};

inline constexpr std::size_t kMaxFieldCount = kFieldCount + kAttributeSlotCount;

// Finds no attribute. Ignores letter case, whitespace, hyphens and underscores.
std::optional<Field> find_field(std::string_view name);

struct ParseOptions : TimeOptions, IgnoreOptions {
  bool allows_missing_times = false;
  // Accepts a last CSV row without a line terminator even if a truncation could have changed it.
  bool allows_unterminated_row = false;
};

// By Field, the values that a file's path gives to the rows that have none.
using PathValues = std::array<std::optional<std::string>, kMaxFieldCount>;

struct RawRow {
  std::array<std::optional<std::string_view>, kMaxFieldCount> texts;
  std::span<const double> vector;
};

// Returns the trimmed text, which is empty for a null as databases write it.
std::string_view trim_value(std::optional<std::string_view> text);

// Ignores attributes. An error names the field.
Result<ImageRow> parse_row(const RawRow& raw, const PathValues& path_values,
                           const ParseOptions& options);

// True if `text` is the start of a valid text of `field` that has another value. Requires field <
// kVector.
bool may_be_truncated(Field field, std::string_view text, const ParseOptions& options);

// Prefixes an error's message with the line on which the row starts.
Status add_row_context(const Status& status, std::uint64_t line_number);

}  // namespace kestrel::import_file
