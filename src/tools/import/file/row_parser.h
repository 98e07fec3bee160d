// The field names and values that every input format shares.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "tools/import/file/state_fields.h"
#include "tools/import/file/time_parser.h"
#include "tools/import/row_source.h"

namespace kestrel::import_file {

enum Field { kImageId, kProductId, kMerchantId, kUploadedAt, kCategoryId, kVector, kFieldCount };
inline constexpr std::array<std::string_view, kFieldCount> kFieldNames = {
    "image_id", "product_id", "merchant_id", "uploaded_at", "category_id", "vector"};

// Ignores letter case, spaces, hyphens and underscores.
std::optional<Field> find_field(std::string_view name);

struct ParseOptions : TimeOptions {
  bool allows_missing_times = false;
  // Unknown fields that the user declares irrelevant.
  std::vector<std::string> ignored_names;
};

// A field that the import does not use.
struct UnknownField {
  std::string name;
  bool is_declared = false;  // In ParseOptions::ignored_names.
  FieldMeaning meaning = FieldMeaning::kNone;
  // Of an enclosing field, such as `status` in `status.name`. It also judges the value.
  FieldMeaning parent_meaning = FieldMeaning::kNone;
  // This or the outermost enclosing field with the meaning kPresenceTime. Empty without one.
  std::string presence_time_name = {};
};

// The name of a nested field is a path such as `product.listed`.
UnknownField make_unknown_field(std::string_view name, const ParseOptions& options);

struct RawRow {
  std::array<std::optional<std::string_view>, kVector> texts;
  absl::InlinedVector<std::pair<const UnknownField*, std::string_view>, 8> unknown_texts;
  std::span<const double> vector;
};

// An error names the field.
Result<ImageRow> parse_row(const RawRow& raw, const ParseOptions& options);

// See RowSource::list_presence_fields.
std::vector<std::string> list_presence_names(const RawRow& raw);

// Prefixes an error's message with the line on which the row starts.
Status add_row_context(const Status& status, std::uint64_t line_number);

// Shortens and escapes users' text for a message.
std::string quote_text(std::string_view text);

}  // namespace kestrel::import_file
