#include "index/hot/group_store.h"

#include <algorithm>
#include <cstring>

namespace kestrel::hot {

const char* GroupView::get_tail(std::size_t member) const {
  std::size_t bit_count = 0;
  for (const simd::MemberScale scale : get_scales().first(member)) bit_count += scale.shift;
  return reinterpret_cast<const char*>(get_heads() + member_count_) +
         bit_count * simd::kTailBytesPerBit;
}

std::size_t GroupStore::get_free_member_count() const {
  return (words_.capacity() - words_.size()) / kMaxWordsPerMember;
}

EncodedGroup encode_group(const simd::Int8Vector& base, std::span<const simd::FineVector> members) {
  EncodedGroup group;
  auto* scale_bytes = reinterpret_cast<std::uint8_t*>(group.words.data());
  std::uint32_t* owner_words = &group.words[count_scale_words(members.size())];
  auto* heads = reinterpret_cast<simd::MemberHead*>(owner_words + members.size());
  auto* end = reinterpret_cast<std::uint8_t*>(heads + members.size());
  for (std::size_t member = 0; member < members.size(); ++member) {
    const simd::MemberCode code = simd::encode_member(base, members[member]);
    scale_bytes[2 * member] = code.scale.gain;
    scale_bytes[2 * member + 1] = code.scale.shift | members.size() << 4;
    heads[member] = code.head;
    std::memcpy(end, code.tail.data(), code.scale.shift * simd::kTailBytesPerBit);
    end += code.scale.shift * simd::kTailBytesPerBit;
  }
  group.word_count = (end - scale_bytes) / sizeof(std::uint32_t);
  return group;
}

std::uint32_t GroupStore::add_group(const EncodedGroup& group) {
  const std::uint32_t offset = allocate_words(group.word_count);
  std::copy_n(group.words.begin(), group.word_count, &words_[offset]);
  return offset;
}

void GroupStore::release_group(std::uint32_t offset) {
  const GroupView group = get_group(offset);
  std::uint32_t end =
      reinterpret_cast<const std::uint32_t*>(group.get_tail(group.get_scales().size())) -
      words_.data();
  if (const auto next = sizes_by_offset_.find(end); next != sizes_by_offset_.end()) {
    end += next->second;
    erase_extent(next->first, next->second);
  }
  if (auto previous = sizes_by_offset_.lower_bound(offset); previous != sizes_by_offset_.begin()) {
    const auto [previous_offset, previous_size] = *--previous;
    if (previous_offset + previous_size == offset) {
      erase_extent(previous_offset, previous_size);
      offset = previous_offset;
    }
  }
  insert_extent(offset, end - offset);
}

std::uint32_t GroupStore::allocate_words(std::uint32_t word_count) {
  const auto extent = sizes_and_offsets_.lower_bound({word_count, 0});
  if (extent == sizes_and_offsets_.end()) {
    words_.resize(words_.size() + word_count);
    return words_.size() - word_count;
  }
  const auto [size, offset] = *extent;
  erase_extent(offset, size);
  if (size > word_count) insert_extent(offset + word_count, size - word_count);
  return offset;
}

void GroupStore::insert_extent(std::uint32_t offset, std::uint32_t word_count) {
  sizes_by_offset_.emplace(offset, word_count);
  sizes_and_offsets_.emplace(word_count, offset);
  free_word_count_ += word_count;
}

void GroupStore::erase_extent(std::uint32_t offset, std::uint32_t word_count) {
  sizes_by_offset_.erase(offset);
  sizes_and_offsets_.erase({word_count, offset});
  free_word_count_ -= word_count;
}

}  // namespace kestrel::hot
