// The member vectors of the graph nodes that have more than one, coded against the node's vector.
//
// A group is, in 32-bit words: the member count and the members' scales; one word per member for
// the owner; the members' heads; their tails. An estimate reads only the part before the tails. One
// writer at a time adds and releases groups, and readers take no lock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>

#include "index/simd/growing_array.h"
#include "index/simd/member_codes.h"
#include "index/simd/prefetch_batch.h"

namespace kestrel::hot {

inline constexpr std::size_t kMaxMemberCount = 8;

// A member's scale takes two bytes. Its tag is the group's member count.
inline std::size_t count_scale_words(std::size_t member_count) { return (member_count + 1) / 2; }

// Borrows the words of one group.
class GroupView {
 public:
  explicit GroupView(const std::uint32_t* words)
      : scales_(reinterpret_cast<const simd::MemberScale*>(words)),
        member_count_(scales_[0].tag),
        owner_words_(words + count_scale_words(member_count_)) {}

  std::span<const simd::MemberScale> get_scales() const { return {scales_, member_count_}; }
  const simd::MemberHead* get_heads() const {
    return reinterpret_cast<const simd::MemberHead*>(owner_words_ + member_count_);
  }
  const char* get_tail(std::size_t member) const;
  // Covers about four members from `first_member` on.
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_tails(std::size_t first_member,
                                             Prefetcher&& prefetcher = {}) const {
    const char* tail = get_tail(first_member);
    prefetcher.add_address(tail + 32);
    prefetcher.add_address(tail + 96);
    prefetcher.add_address(tail + 160);
  }
  std::atomic_ref<std::uint32_t> get_owner_word(std::size_t member) const {
    return std::atomic_ref(const_cast<std::uint32_t&>(owner_words_[member]));
  }
  simd::FineVector decode_member(const simd::Int8Vector& base, std::size_t member) const {
    return simd::decode_member(base, scales_[member], get_heads()[member], get_tail(member));
  }

 private:
  const simd::MemberScale* scales_;
  std::size_t member_count_;
  const std::uint32_t* owner_words_;
};

inline constexpr std::size_t kMaxWordsPerMember =
    2 + sizeof(simd::MemberCode) / sizeof(std::uint32_t);

struct EncodedGroup {
  std::uint32_t word_count = 0;
  std::array<std::uint32_t, kMaxMemberCount * kMaxWordsPerMember> words{};
};

// Requires 1 to kMaxMemberCount members. Leaves the owner words zero.
EncodedGroup encode_group(const simd::Int8Vector& base, std::span<const simd::FineVector> members);

class GroupStore {
 public:
  // The number of further members that are certain to fit.
  std::size_t get_free_member_count() const;
  // Returns the group's offset.
  std::uint32_t add_group(const EncodedGroup& group);
  // Lets add_group reuse the words of a group that no reader holds.
  void release_group(std::uint32_t offset);
  std::size_t get_reusable_bytes() const { return free_word_count_ * sizeof(std::uint32_t); }
  GroupView get_group(std::uint32_t offset) const { return GroupView(&words_[offset]); }
  void prefetch_owner_words(std::uint32_t offset) const { __builtin_prefetch(&words_[offset + 2]); }
  // Covers the heads of four members.
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_group(std::uint32_t offset,
                                             Prefetcher&& prefetcher = {}) const {
    prefetcher.add_address(&words_[offset]);
    prefetcher.add_address(&words_[offset + 16]);
    prefetcher.add_address(&words_[offset + 32]);
    prefetcher.add_address(&words_[offset + 37]);
  }

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(words_);
  }

 private:
  // Takes the smallest free extent that fits, or appends.
  std::uint32_t allocate_words(std::uint32_t word_count);
  void insert_extent(std::uint32_t offset, std::uint32_t word_count);
  void erase_extent(std::uint32_t offset, std::uint32_t word_count);

  simd::GrowingArray<std::uint32_t> words_{UINT32_MAX};
  // The free extents, of which no two are adjacent.
  absl::btree_map<std::uint32_t, std::uint32_t> sizes_by_offset_;
  absl::btree_set<std::pair<std::uint32_t, std::uint32_t>> sizes_and_offsets_;
  std::atomic<std::uint32_t> free_word_count_ = 0;
};

}  // namespace kestrel::hot
