// A search's condition on one product attribute.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include "base/attribute_values.h"

namespace kestrel::columns {

using TagSet = std::array<std::uint32_t, kTagWordCount>;

struct Condition {
  bool accepts_number(std::int32_t value) const {
    return value >= min && value <= max &&
           (values.empty() || std::ranges::binary_search(values, value));
  }

  std::uint32_t attribute = 0;
  bool tests_tags = false;

  // A boolean counts as 0 or 1. An unset value fails.
  std::int32_t min = std::numeric_limits<std::int32_t>::min();  // Inclusive.
  std::int32_t max = std::numeric_limits<std::int32_t>::max();  // Inclusive.
  std::vector<std::int32_t> values;  // Ascending. If not empty, the value must be one of them.

  // An empty set imposes nothing. An unset value is the empty set.
  TagSet any_tags{};
  TagSet all_tags{};
  TagSet excluded_tags{};
};

bool satisfies_conditions(AttributeSpan values, std::span<const Condition> conditions);

}  // namespace kestrel::columns
