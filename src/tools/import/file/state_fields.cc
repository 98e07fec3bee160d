#include "tools/import/file/state_fields.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

using Words = std::vector<std::string>;

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> options) {
  return std::ranges::find(options, text) != options.end();
}

bool is_presence_word(std::string_view word) {
  return is_one_of(word, {"listed", "active", "enabled", "visible", "published", "available",
                          "public", "live", "searchable", "approved"});
}

bool is_absence_word(std::string_view word) {
  return is_one_of(
      word,
      {"delisted",    "unlisted",    "deleted",      "removed",     "hidden",     "archived",
       "disabled",    "inactive",    "suspended",    "private",     "banned",     "blocked",
       "draft",       "rejected",    "unpublished",  "deactivated", "trashed",    "purged",
       "withdrawn",   "expired",     "discontinued", "quarantined", "flagged",    "spam",
       "unapproved",  "disapproved", "unavailable",  "invisible",   "restricted", "pending",
       "softdeleted", "takendown",   "takedown",     "tombstone",   "tombstoned", "approvedonly"});
}

bool is_true(std::string_view text) { return is_one_of(text, {"true", "t", "yes", "y"}); }
bool is_false(std::string_view text) { return is_one_of(text, {"false", "f", "no", "n"}); }
bool is_one(std::string_view text) { return is_one_of(text, {"1", "1.0"}); }
bool is_zero(std::string_view text) { return is_one_of(text, {"0", "0.0"}); }

// Returns the runs of letters in lower case. A capital after a small letter starts a word.
Words split_words(std::string_view text) {
  Words words;
  char previous = ' ';
  for (const char character : text) {
    if (absl::ascii_isalpha(character)) {
      const bool is_hump = absl::ascii_islower(previous) && absl::ascii_isupper(character);
      if (!absl::ascii_isalpha(previous) || is_hump) words.emplace_back();
      words.back() += absl::ascii_tolower(character);
    }
    previous = character;
  }
  return words;
}

// True for a constant such as `DELETED_BY_ADMIN`, and for JSON that a cell holds as text. Prose,
// slugs and URLs may contain any word.
bool names_hidden_state(std::string_view value) {
  constexpr std::size_t kMaxConstantSize = 40;
  if (value.starts_with("{\"") || value.starts_with("[\"")) {
    return std::ranges::any_of(split_words(value), [](const std::string& word) {
      return is_absence_word(word) || is_one_of(word, {"true", "false"});
    });
  }
  if (value.size() > kMaxConstantSize || value.empty() || !absl::ascii_isalpha(value[0]))
    return false;
  const bool is_constant = std::ranges::all_of(
      value, [](char character) { return absl::ascii_isalpha(character) || character == '_'; });
  return is_absence_word(normalize_name(value)) ||
         (is_constant && std::ranges::any_of(split_words(value), is_absence_word));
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

FieldMeaning find_field_meaning(std::string_view name) {
  const std::string normalized = normalize_name(name);
  std::string_view stem = normalized;
  for (const std::string_view prefix : {"image", "product", "merchant", "listing", "is"}) {
    if (stem.starts_with(prefix)) stem.remove_prefix(prefix.size());
  }
  if (is_one_of(stem, {"category", "categoryid", "categoryids", "categories", "catid"})) {
    return FieldMeaning::kCategory;
  }
  if (is_one_of(stem, {"approvedbuyers", "approvebuyers", "blockedbuyers", "blockbuyers",
                       "excludedregions", "excluderegions"})) {
    return FieldMeaning::kAbsence;
  }
  Words words = split_words(name);
  const auto has_word = [&](std::initializer_list<std::string_view> options) {
    return std::ranges::find_first_of(words, options) != words.end();
  };
  if (has_word({"not", "non"})) return FieldMeaning::kFlag;
  if (is_presence_word(stem) || stem == "mode" || stem.ends_with("status") || stem == "state" ||
      (!words.empty() && is_one_of(words.back(), {"state", "visibility"}))) {
    return FieldMeaning::kStatus;
  }
  const bool is_time = stem.ends_with("at") || stem.ends_with("on");
  words.emplace_back(stem.substr(0, stem.size() - (is_time ? 2 : 0)));
  if (std::ranges::any_of(words, is_absence_word) ||
      has_word({"delete", "deletion", "removal", "ban"})) {
    return FieldMeaning::kAbsence;
  }
  if (is_time && is_presence_word(words.back())) return FieldMeaning::kPresenceTime;
  if (std::ranges::any_of(words, is_presence_word)) return FieldMeaning::kPresence;
  return has_word({"is", "has", "flag"}) ? FieldMeaning::kFlag : FieldMeaning::kNone;
}

bool is_ignorable_value(FieldMeaning meaning, std::string_view value) {
  value = trim_whitespace(value);
  const std::string text = absl::AsciiStrToLower(std::string(value));
  if (is_one_of(text, {"", "null", "\\n"})) return meaning != FieldMeaning::kPresenceTime;
  switch (meaning) {
    case FieldMeaning::kNone:
      // One letter is more often a size or a gender, and "NO" a country.
      return !is_one_of(text, {"true", "false", "yes"}) && !names_hidden_state(value);
    case FieldMeaning::kFlag:
      return !is_true(text) && !is_false(text) && !is_one(text) && !is_zero(text) &&
             !names_hidden_state(value);
    case FieldMeaning::kStatus:
      return is_presence_word(text) || is_true(text) || is_one(text) || text == "ok";
    case FieldMeaning::kPresence:
    case FieldMeaning::kPresenceTime:
      return !is_false(text) && !is_zero(text) && !names_hidden_state(value);
    case FieldMeaning::kAbsence:
      return is_false(text) || is_zero(text) || is_one_of(text, {"[]", "none"});
    case FieldMeaning::kCategory:
      return text == "0" || !std::ranges::all_of(text, absl::ascii_isdigit);
  }
  return false;
}

}  // namespace kestrel::import_file
