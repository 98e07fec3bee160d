#include "index/columns/condition.h"

#include <algorithm>

namespace kestrel::columns {
namespace {

bool satisfies_tag_condition(AttributeSpan words, const Condition& condition) {
  TagSet tags{};
  for (const AttributeWord& word : words) tags[word.word_index] = word.bits;
  bool has_any_tag = condition.any_tags == TagSet{};
  for (std::size_t index = 0; index < tags.size(); ++index) {
    if ((condition.all_tags[index] & ~tags[index]) != 0) return false;
    if ((condition.excluded_tags[index] & tags[index]) != 0) return false;
    has_any_tag |= (condition.any_tags[index] & tags[index]) != 0;
  }
  return has_any_tag;
}

}  // namespace

bool satisfies_conditions(AttributeSpan values, std::span<const Condition> conditions) {
  return std::ranges::all_of(conditions, [&](const Condition& condition) {
    const AttributeSpan words = find_attribute_words(values, condition.attribute);
    if (condition.tests_tags) return satisfies_tag_condition(words, condition);
    return !words.empty() && condition.accepts_number(static_cast<std::int32_t>(words[0].bits));
  });
}

}  // namespace kestrel::columns
