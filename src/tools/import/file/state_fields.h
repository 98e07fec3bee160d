// Fields that other systems' exports use for listing, deletion or visibility state. An import
// stores none of that, so ignoring such a field could show buyers what they must not see.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::import_file {

enum class StateField {
  kPresence,  // Such as `listed` or `status`: true or "active" needs no action.
  kAbsence,   // Such as `deleted_at` or `blocked_buyers`: false or empty needs no action.
  kCategory,  // A number is probably meant as category_id.
};

// Removes spaces, hyphens and underscores, and converts to lower case.
std::string normalize_name(std::string_view name);

std::optional<StateField> find_state_field(std::string_view name);

// True if ignoring the value changes no result.
bool is_default_state(StateField field, std::string_view value);

}  // namespace kestrel::import_file
