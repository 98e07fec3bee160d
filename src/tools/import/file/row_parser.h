// The field names and values that every input format shares.
#pragma once

#include <absl/time/time.h>

#include <functional>
#include <optional>

#include "base/image_row.h"

namespace kestrel::import_file {

enum Field { kImageId, kProductId, kMerchantId, kUploadedAt, kVector, kFieldCount };
inline constexpr std::array<std::string_view, kFieldCount> kFieldNames = {
    "image_id", "product_id", "merchant_id", "uploaded_at", "vector"};

// The upload time of a row that has none. It sorts last and becomes the time of the import.
inline constexpr TimeMs kMissingTime = std::numeric_limits<TimeMs>::max();

// Ignores letter case, spaces, hyphens and underscores.
std::optional<Field> find_field(std::string_view name);

struct ParseOptions {
  // For times without a UTC offset, which are otherwise an error.
  std::optional<absl::TimeZone> time_zone;
  bool allows_missing_times = false;
  // Later times are an error. The margin is for clock skew.
  TimeMs max_time_ms = get_wall_time_ms() + 300'000;
};

struct RawRow {
  std::array<std::optional<std::string_view>, kVector> texts;
  // The name of an ignored field, which might be a misspelled upload time.
  std::string_view unknown_field;
  std::span<const double> vector;
};

// An error names the field.
Result<ImageRow> parse_row(const RawRow& raw, const ParseOptions& options);

// `row_number` is the line on which the row starts.
using RowVisitor = std::function<Status(const RawRow& row, std::uint64_t row_number)>;

// Prefixes an error's message with the row.
Status add_row_context(const Status& status, std::uint64_t row_number);

}  // namespace kestrel::import_file
