#include "tools/import/file/state_fields.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <initializer_list>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> options) {
  return std::ranges::find(options, text) != options.end();
}

bool is_presence_word(std::string_view word) {
  return is_one_of(word, {"listed", "active", "enabled", "visible", "published", "available",
                          "public", "live", "searchable"});
}

}  // namespace

std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const char character : trim_whitespace(name)) {
    if (character != ' ' && character != '-' && character != '_')
      normalized += absl::ascii_tolower(character);
  }
  return normalized;
}

std::optional<StateField> find_state_field(std::string_view name) {
  const std::string normalized = normalize_name(name);
  std::string_view word = normalized;
  for (const std::string_view prefix : {"image", "product", "merchant", "listing", "is"}) {
    if (word.starts_with(prefix)) word.remove_prefix(prefix.size());
  }
  if (is_presence_word(word) || is_one_of(word, {"status", "state", "visibility", "mode"})) {
    return StateField::kPresence;
  }
  if (is_one_of(word, {"category", "categoryid", "categoryids", "categories", "catid"})) {
    return StateField::kCategory;
  }
  if (is_one_of(word, {"approvedbuyers", "approvebuyers", "blockedbuyers", "blockbuyers",
                       "excludedregions", "excluderegions"})) {
    return StateField::kAbsence;
  }
  if (word.ends_with("at") || word.ends_with("on")) word.remove_suffix(2);
  if (is_one_of(word, {"delisted", "unlisted", "deleted", "removed", "hidden", "archived",
                       "disabled", "inactive", "suspended", "private", "approvedonly"})) {
    return StateField::kAbsence;
  }
  return std::nullopt;
}

bool is_default_state(StateField field, std::string_view value) {
  const std::string text = absl::AsciiStrToLower(std::string(trim_whitespace(value)));
  if (is_one_of(text, {"", "null", "\\n"})) return true;
  switch (field) {
    case StateField::kPresence:
      return is_presence_word(text) || is_one_of(text, {"true", "t", "yes", "y", "1", "1.0"});
    case StateField::kAbsence:
      return is_one_of(text, {"false", "f", "no", "n", "0", "0.0", "[]", "none"});
    case StateField::kCategory:
      return text == "0" || !std::ranges::all_of(text, absl::ascii_isdigit);
  }
  return false;
}

}  // namespace kestrel::import_file
