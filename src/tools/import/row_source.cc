#include "tools/import/row_source.h"

#include <algorithm>

namespace kestrel::bulk_import {

Status check_presence_fields(std::span<const std::string> expected_names,
                             std::span<const std::string> actual_names) {
  std::vector<std::string> names;
  std::ranges::set_symmetric_difference(expected_names, actual_names, std::back_inserter(names));
  if (names.empty()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "field {} is set in some rows and not in others, but a row carries no listing "
                    "state. If that hides rows, remove them or use --delisted. Then remove the "
                    "field, or pass --ignore-field with its name",
                    names[0]);
}

}  // namespace kestrel::bulk_import
