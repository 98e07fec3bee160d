#include "cluster/record/attribute_changes.h"

#include <algorithm>

namespace kestrel::record {

void AttributeChangeSet::add_change(ProductId product_id, LogPosition position,
                                    AttributeSpan words) {
  auto& changed = words_by_product_[product_id];
  word_count_ -= changed.size();
  const auto is_replaced = [&](const ChangedWord& entry) {
    return !find_attribute_words(words, entry.word.attribute).empty();
  };
  changed.erase(std::remove_if(changed.begin(), changed.end(), is_replaced), changed.end());
  for (const AttributeWord& word : words) {
    const auto get_attribute = [](const ChangedWord& entry) { return entry.word.attribute; };
    changed.insert(std::ranges::upper_bound(changed, word.attribute, {}, get_attribute),
                   {position, word});
  }
  word_count_ += changed.size();
}

void AttributeChangeSet::apply_to_rows(std::span<ImageRow> rows, AttributeTable& attributes) const {
  if (word_count_ == 0 && attributes.get_size() == 0) return;
  AttributeTable result(attributes.get_memory());
  AttributeValues change;
  for (ImageRow& row : rows) {
    change.clear();
    if (const auto entry = words_by_product_.find(row.product_id);
        entry != words_by_product_.end()) {
      for (const auto& [position, word] : entry->second) {
        if (position > row.position) change.push_back(word);
      }
    }
    const AttributeSpan values = attributes.get_values(row);
    row.attribute_id = change.empty() ? result.add_values(values)
                                      : result.add_values(apply_attribute_change(values, change));
  }
  attributes = std::move(result);
}

}  // namespace kestrel::record
