// Finds the ignored fields that hold a Boolean in another form than true and false, such as 0
// and 1. Only all values of a field together tell it from a quantity or a size.
#pragma once

#include <map>
#include <string>

#include "base/status.h"

namespace kestrel::bulk_import {

// Bits. An empty value counts as false.
enum ValueKind : std::uint8_t { kFalseValue = 1, kTrueValue = 2, kOtherValue = 4 };

// By quoted field name, the union of the ValueKind of the field's values.
using FieldValueKinds = std::map<std::string, std::uint32_t>;

// Returns kInvalidArgument if a field of the input's `row_count` rows is a Boolean with both
// values.
Status check_boolean_fields(const FieldValueKinds& fields, std::uint64_t row_count);

}  // namespace kestrel::bulk_import
