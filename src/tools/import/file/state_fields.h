// Fields that other systems' exports use for listing, deletion or visibility state. A row stores
// none of that, so ignoring such a field could show buyers what they must not see. No list of names
// is complete, so the values of every unknown field are judged too.
#pragma once

#include <string>
#include <string_view>

#include "tools/import/boolean_fields.h"

namespace kestrel::import_file {

// What a field's name says about its values.
enum class FieldMeaning {
  kNone,          // Such as `title`. A Boolean could hide the row with either value.
  kFlag,          // Such as `is_ok`. So could 0 and 1.
  kStatus,        // Such as `listed` or `moderation_status`: only true or "active" needs no action.
  kPresence,      // Such as `listed_in_shop` or `public_url`: false hides the row.
  kPresenceTime,  // Such as `published_at`: so does anything but a past time.
  kAbsence,   // Such as `soft_deleted` or `blocked_buyers`: only false or empty needs no action.
  kCategory,  // A number is probably meant as category_id.
};

// Removes spaces, hyphens and underscores, and converts to lower case.
std::string normalize_name(std::string_view name);

FieldMeaning find_field_meaning(std::string_view name);

// True for a nested name that only holds its parent's value, such as `$date`, `seconds` or `0`.
bool is_wrapper_name(std::string_view name);

// True if the value says that its row is shown, and a writer may omit the opposite one.
bool is_presence_value(FieldMeaning meaning, std::string_view value);

bulk_import::ValueKind classify_value(std::string_view value);

// False if ignoring the value might change a result.
bool is_ignorable_value(FieldMeaning meaning, std::string_view value);

}  // namespace kestrel::import_file
