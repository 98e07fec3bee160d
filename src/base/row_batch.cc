#include "base/row_batch.h"

#include <algorithm>

#include "base/bytes.h"

namespace kestrel {

void append_attribute_words(AttributeSpan words, std::string& bytes) {
  bytes.append(view_object_bytes(static_cast<std::uint16_t>(words.size())));
  bytes.append(view_array_bytes(words));
}

std::optional<AttributeValues> take_attribute_words(std::string_view& bytes) {
  std::uint16_t word_count = 0;
  if (bytes.size() < sizeof(word_count)) return std::nullopt;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&word_count), sizeof(word_count)));
  const std::size_t size = word_count * sizeof(AttributeWord);
  if (bytes.size() < size) return std::nullopt;
  AttributeValues words(word_count);
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(words.data()), size));
  if (!are_attribute_words_valid(words)) return std::nullopt;
  return words;
}

std::uint32_t AttributeTable::add_values(AttributeSpan values) {
  if (values.empty()) return 0;
  if (!std::ranges::equal(values, get_values(static_cast<std::uint32_t>(ends_.size())))) {
    words_.insert(words_.end(), values.begin(), values.end());
    ends_.push_back(words_.size());
  }
  return static_cast<std::uint32_t>(ends_.size());
}

std::string AttributeTable::encode() const {
  std::string bytes;
  for (std::uint32_t id = 1; id <= ends_.size(); ++id)
    append_attribute_words(get_values(id), bytes);
  return bytes;
}

std::optional<AttributeTable> AttributeTable::decode(std::string_view bytes,
                                                     std::span<const ImageRow> rows) {
  AttributeTable table;
  while (!bytes.empty()) {
    const std::optional<AttributeValues> words = take_attribute_words(bytes);
    if (!words) return std::nullopt;
    table.words_.insert(table.words_.end(), words->begin(), words->end());
    table.ends_.push_back(table.words_.size());
  }
  const auto has_values = [&](const ImageRow& row) { return row.attribute_id <= table.get_size(); };
  if (!std::ranges::all_of(rows, has_values)) return std::nullopt;
  return table;
}

}  // namespace kestrel
