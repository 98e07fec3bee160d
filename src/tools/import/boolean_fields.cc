#include "tools/import/boolean_fields.h"

namespace kestrel::bulk_import {

Status check_boolean_fields(const FieldValueKinds& fields, std::uint64_t row_count) {
  // In fewer rows, a quantity can be 0 or 1 by chance.
  constexpr std::uint64_t kMinRowCount = 20;
  if (row_count < kMinRowCount) return {};
  for (const auto& [name, kinds] : fields) {
    if (kinds != (kFalseValue | kTrueValue)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "field {} has only Boolean values, such as 0 and 1, but a row carries no "
                      "listing, deletion or visibility state. If it hides rows, remove them or use "
                      "--delisted and --visibility. Then remove the field, or pass --ignore-field "
                      "with its name",
                      name);
  }
  return {};
}

}  // namespace kestrel::bulk_import
