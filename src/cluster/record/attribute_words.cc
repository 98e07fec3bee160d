#include "cluster/record/attribute_words.h"

#include "base/bytes.h"

namespace kestrel::record {

AttributeValues pack_attributes(const AttributeValueList& values) {
  AttributeValues words;
  for (const pb::AttributeValue& value : values) {
    const auto attribute = static_cast<std::uint8_t>(value.attribute());
    if (value.has_integer()) {
      words.push_back(
          {attribute, AttributeKind::kInteger, 0, static_cast<std::uint32_t>(value.integer())});
    } else if (value.has_boolean()) {
      words.push_back({attribute, AttributeKind::kBoolean, 0, value.boolean() ? 1U : 0U});
    } else if (!value.has_tags()) {
      words.push_back({attribute, AttributeKind::kUnset, 0, 0});
    }
    for (std::uint16_t index = 0; index * sizeof(std::uint32_t) < value.tags().size(); ++index) {
      std::uint32_t bits = 0;
      value.tags().copy(reinterpret_cast<char*>(&bits), sizeof(bits), index * sizeof(bits));
      if (bits != 0) words.push_back({attribute, AttributeKind::kTags, index, bits});
    }
  }
  return words;
}

void unpack_attributes(AttributeSpan words, AttributeValueList& values) {
  for (const AttributeWord& word : words) {
    if (values.empty() || values.rbegin()->attribute() != word.attribute)
      values.Add()->set_attribute(word.attribute);
    pb::AttributeValue& value = *values.rbegin();
    if (word.kind == AttributeKind::kInteger) value.set_integer(static_cast<int>(word.bits));
    if (word.kind == AttributeKind::kBoolean) value.set_boolean(word.bits != 0);
    if (word.kind != AttributeKind::kTags) continue;
    std::string& bitmap = *value.mutable_tags();
    bitmap.resize(word.word_index * sizeof(word.bits));
    bitmap.append(view_object_bytes(word.bits));
    bitmap.erase(bitmap.find_last_not_of('\0') + 1);
  }
}

}  // namespace kestrel::record
