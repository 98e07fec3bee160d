#include "index/hot/group_store.h"

#include <algorithm>
#include <cstring>

namespace kestrel::hot {
namespace {

constexpr std::size_t kMaxWordsPerMember = 2 + sizeof(simd::MemberCode) / sizeof(std::uint32_t);

}  // namespace

const char* GroupView::get_tail(std::size_t member) const {
  std::size_t bit_count = 0;
  for (const simd::MemberScale scale : get_scales().first(member)) bit_count += scale.shift;
  return reinterpret_cast<const char*>(get_heads() + member_count_) +
         bit_count * simd::kTailBytesPerBit;
}

std::size_t GroupStore::get_free_member_count() const {
  return (words_.capacity() - words_.size()) / kMaxWordsPerMember;
}

std::uint32_t GroupStore::add_group(const simd::Int8Vector& base,
                                    std::span<const simd::FineVector> members,
                                    std::uint32_t owner_word) {
  const std::uint32_t offset = words_.size();
  auto* scale_bytes = reinterpret_cast<std::uint8_t*>(&words_[offset]);
  std::uint32_t* owner_words = &words_[offset + count_scale_words(members.size())];
  auto* heads = reinterpret_cast<simd::MemberHead*>(owner_words + members.size());
  auto* end = reinterpret_cast<std::uint8_t*>(heads + members.size());
  for (std::size_t member = 0; member < members.size(); ++member) {
    const simd::MemberCode code = simd::encode_member(base, members[member]);
    scale_bytes[2 * member] = code.scale.gain;
    scale_bytes[2 * member + 1] = code.scale.shift | members.size() << 4;
    owner_words[member] = owner_word;
    heads[member] = code.head;
    std::memcpy(end, code.tail.data(), code.scale.shift * simd::kTailBytesPerBit);
    end += code.scale.shift * simd::kTailBytesPerBit;
  }
  words_.resize(offset + (end - scale_bytes) / sizeof(std::uint32_t));
  return offset;
}

std::uint32_t GroupStore::copy_group(GroupView group, std::uint32_t owner_word) {
  const std::uint32_t offset = words_.size();
  const std::span<const simd::MemberScale> scales = group.get_scales();
  std::memcpy(&words_[offset], scales.data(), scales.size_bytes());
  std::uint32_t* heads =
      std::fill_n(&words_[offset + count_scale_words(scales.size())], scales.size(), owner_word);
  const std::size_t code_bytes =
      group.get_tail(scales.size()) - reinterpret_cast<const char*>(group.get_heads());
  std::memcpy(heads, group.get_heads(), code_bytes);
  words_.resize(heads - words_.data() + code_bytes / sizeof(std::uint32_t));
  return offset;
}

}  // namespace kestrel::hot
