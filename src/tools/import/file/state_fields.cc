#include "tools/import/file/state_fields.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "tools/import/file/line_reader.h"
#include "tools/import/file/state_words.h"
#include "tools/import/file/time_parser.h"

namespace kestrel::import_file {
namespace {

using Words = std::vector<std::string>;

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> options) {
  return std::ranges::find(options, text) != options.end();
}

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

// True for an object or array as JSON or Python writes it, but not for a title such as "[New] Hat".
bool is_structured_text(std::string_view value) {
  if (!value.starts_with('[')) return value.starts_with('{');
  const std::string_view content = trim_whitespace(value.substr(1));
  return value.find(']') == value.size() - 1 || content.find_first_of("\"'{[") == 0;
}

std::string_view trim_quotes(std::string_view text) {
  constexpr std::string_view kPadding = " \t\n\"'>";
  text.remove_prefix(std::min(text.find_first_not_of(kPadding), text.size()));
  return text.substr(0, text.find_last_not_of(kPadding) + 1);
}

// Judges each `name: value` of structured text like a field of the row.
bool has_hiding_member(std::string_view text) {
  while (!text.empty()) {
    const std::size_t end = std::min(text.find_first_of("{}[],"), text.size());
    const std::string_view member = text.substr(0, end);
    if (const std::size_t separator = member.find_first_of(":="); separator < end) {
      const FieldMeaning meaning = find_field_meaning(trim_quotes(member.substr(0, separator)));
      const bool is_nested = is_one_of(text.substr(end, 1), {"{", "["});
      const std::string_view value = is_nested ? "{" : trim_quotes(member.substr(separator + 1));
      if (meaning != FieldMeaning::kCategory && !is_ignorable_value(meaning, value)) return true;
    }
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return false;
}

// True for a constant such as `DELETED_BY_ADMIN`, and for an object or array that a cell holds as
// text. Prose, slugs and URLs may contain any word.
bool names_hidden_state(std::string_view value) {
  constexpr std::size_t kMaxConstantSize = 40;
  if (is_structured_text(value)) {
    return has_hiding_member(value) ||
           std::ranges::any_of(split_words(value), [](const std::string& word) {
             return is_absence_word(word) || is_one_of(word, {"true", "false"});
           });
  }
  if (value.size() > kMaxConstantSize || value.empty()) return false;
  if (!absl::ascii_isalpha(value[0])) return is_absence_word(value);
  const bool is_constant = std::ranges::all_of(
      value, [](char character) { return absl::ascii_isalpha(character) || character == '_'; });
  return is_absence_word(remove_non_ascii_bytes(normalize_name(value))) ||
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
                       "excludedregions", "excluderegions", "excludedbuyers", "allowedbuyers",
                       "excludedcountries", "allowedregions"})) {
    return FieldMeaning::kAbsence;
  }
  Words words = split_words(name);
  if (const std::string ascii_name = remove_non_ascii_bytes(name); ascii_name != name) {
    const Words joined_words = split_words(ascii_name);
    words.insert(words.begin(), joined_words.begin(), joined_words.end());
  }
  const auto has_word = [&](std::initializer_list<std::string_view> options) {
    return std::ranges::find_first_of(words, options) != words.end();
  };
  const bool has_presence_word = std::ranges::any_of(words, is_presence_word);
  if (has_word({"not", "non"}) ||
      (has_presence_word && has_word({"no", "nicht", "pas", "nao", "niet"}))) {
    return FieldMeaning::kFlag;
  }
  const bool has_foreign_time_suffix =
      has_presence_word && is_one_of(words.back(), {"am", "le", "el", "il", "em", "op"});
  const bool is_status = is_presence_word(stem) || stem == "mode" || stem.ends_with("status") ||
                         is_one_of(stem, {"state", "statut"}) ||
                         (!words.empty() && is_one_of(words.back(), {"state", "visibility"}));
  const bool is_time = stem.ends_with("at") || stem.ends_with("on");
  words.emplace_back(stem.substr(0, stem.size() - (is_time ? 2 : 0)));
  if (std::ranges::any_of(words, is_absence_word) ||
      has_word({"deletion", "removal", "ban", "expires", "expiry", "expiration", "unpublish"})) {
    return FieldMeaning::kAbsence;
  }
  if (is_status) return FieldMeaning::kStatus;
  if ((is_time && is_presence_word(words.back())) || has_foreign_time_suffix ||
      (has_word({"published", "publish", "publication", "listed", "approved"}) &&
       has_word({"at", "date", "datetime", "time", "timestamp", "ts"}))) {
    return FieldMeaning::kPresenceTime;
  }
  if (std::ranges::any_of(words, is_presence_word)) return FieldMeaning::kPresence;
  return has_word({"is", "has", "flag"}) ? FieldMeaning::kFlag : FieldMeaning::kNone;
}

bool is_wrapper_name(std::string_view name) {
  return name.starts_with('$') || std::ranges::all_of(name, absl::ascii_isdigit) ||
         is_one_of(normalize_name(name), {"value", "id", "seconds", "time", "date", "timestamp",
                                          "string", "long", "int", "s", "n"});
}

bool is_presence_value(FieldMeaning meaning, std::string_view value) {
  return meaning == FieldMeaning::kPresenceTime ||
         ((meaning == FieldMeaning::kStatus || meaning == FieldMeaning::kPresence) &&
          value == "true") ||
         (meaning == FieldMeaning::kStatus && is_one(value));
}

bulk_import::ValueKind classify_value(std::string_view value) {
  const std::string text = absl::AsciiStrToLower(std::string(trim_whitespace(value)));
  if (is_true(text) || is_one(text)) return bulk_import::kTrueValue;
  return is_false(text) || is_zero(text) || is_null(text) ? bulk_import::kFalseValue
                                                          : bulk_import::kOtherValue;
}

bool is_ignorable_value(FieldMeaning meaning, std::string_view value) {
  value = trim_whitespace(value);
  const std::string text = absl::AsciiStrToLower(std::string(value));
  if (is_null(text)) return meaning != FieldMeaning::kPresenceTime;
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
      return !is_false(text) && !is_zero(text) && !names_hidden_state(value);
    case FieldMeaning::kPresenceTime:
      // The members of an object or array are judged separately.
      return is_true(text) || is_one_of(text, {"{", "["}) || is_past_time(value);
    case FieldMeaning::kAbsence:
      return is_false(text) || is_zero(text) || is_one_of(text, {"[]", "none"});
    case FieldMeaning::kCategory:
      return is_zero(text) || text.find_first_not_of("0123456789.") != std::string::npos;
  }
  return false;
}

}  // namespace kestrel::import_file
