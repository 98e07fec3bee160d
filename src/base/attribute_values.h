// The attribute values of one image, as indexes and row files hold them.
// cluster/proto/attributes.proto explains how attributes and tags are numbered.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

namespace kestrel {

inline constexpr std::size_t kAttributeSlotCount = 32;
inline constexpr std::size_t kTagsPerWord = 32;
inline constexpr std::size_t kTagWordCount = 8;

// Files store these values.
enum class AttributeKind : std::uint8_t { kUnset, kInteger, kBoolean, kTags };

// An integer, a boolean, or 32 tags of a set. Free of padding, so files store it as is.
struct AttributeWord {
  std::uint8_t attribute;
  AttributeKind kind;
  std::uint16_t word_index;  // Bit i of a set is tag 32 * word_index + i. Otherwise 0.
  std::uint32_t bits;        // Two's complement for an integer. Never 0 for a set.

  bool operator==(const AttributeWord&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AttributeWord& word) {
    return Hash::combine(std::move(hash), word.attribute, word.word_index, word.bits);
  }
};
static_assert(sizeof(AttributeWord) == 8);

// Ascends strictly by attribute and word_index. Only a change has words of kind kUnset.
using AttributeValues = absl::InlinedVector<AttributeWord, 6>;
using AttributeSpan = std::span<const AttributeWord>;

// Returns the one change that has the effect of `first` and then `second`.
AttributeValues merge_attribute_changes(AttributeSpan first, AttributeSpan second);
AttributeValues apply_attribute_change(AttributeSpan values, AttributeSpan change);
// Returns the words of one attribute.
AttributeSpan find_attribute_words(AttributeSpan values, std::size_t attribute);
// True if `words` is in order and within the limits above.
bool are_attribute_words_valid(AttributeSpan words);

}  // namespace kestrel
