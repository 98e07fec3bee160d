#include "base/attribute_values.h"

#include <algorithm>

namespace kestrel {

AttributeValues merge_attribute_changes(AttributeSpan first, AttributeSpan second) {
  AttributeValues merged;
  auto next = first.begin();
  for (const AttributeWord& word : second) {
    for (; next != first.end() && next->attribute <= word.attribute; ++next) {
      if (next->attribute < word.attribute) merged.push_back(*next);
    }
    merged.push_back(word);
  }
  merged.insert(merged.end(), next, first.end());
  return merged;
}

AttributeValues apply_attribute_change(AttributeSpan values, AttributeSpan change) {
  AttributeValues result = merge_attribute_changes(values, change);
  const auto is_unset = [](const AttributeWord& word) {
    return word.kind == AttributeKind::kUnset;
  };
  result.erase(std::remove_if(result.begin(), result.end(), is_unset), result.end());
  return result;
}

AttributeSpan find_attribute_words(AttributeSpan values, std::size_t attribute) {
  return {std::ranges::lower_bound(values, attribute, {}, &AttributeWord::attribute),
          std::ranges::upper_bound(values, attribute, {}, &AttributeWord::attribute)};
}

bool are_attribute_words_valid(AttributeSpan words) {
  const AttributeWord* previous = nullptr;
  for (const AttributeWord& word : words) {
    const bool is_set = word.kind == AttributeKind::kTags;
    if (word.attribute >= kAttributeSlotCount || word.kind > AttributeKind::kTags ||
        word.word_index >= (is_set ? kTagWordCount : 1) ||
        (word.kind == AttributeKind::kBoolean && word.bits > 1)) {
      return false;
    }
    if (previous != nullptr && previous->attribute >= word.attribute &&
        (previous->attribute > word.attribute || previous->kind != word.kind ||
         previous->word_index >= word.word_index)) {
      return false;
    }
    previous = &word;
  }
  return true;
}

}  // namespace kestrel
