// Dense merchant numbers, and the bitmap over them that a search tests before it scores a row.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace kestrel {

// Counts from 0 in order of first use. An ordinal is stable for the life of the process and means
// nothing outside it, so it must never be stored in a file or sent. The functions are thread-safe.
using MerchantOrdinal = std::uint32_t;

// Returns the merchant's ordinal, a new one at first use. Costs a lock and a hash lookup.
MerchantOrdinal assign_merchant_ordinal(MerchantId merchant_id);
std::optional<MerchantOrdinal> find_merchant_ordinal(MerchantId merchant_id);
// Lock-free. Requires an assigned ordinal.
MerchantId get_merchant_id(MerchantOrdinal ordinal);
std::size_t count_merchant_ordinals();

// The merchants whose rows one search may return. Const methods are thread-safe.
class MerchantFilter {
 public:
  // Contains no merchant.
  MerchantFilter() : MerchantFilter(std::vector<std::uint64_t>()) {}
  // Contains ordinal i if bit i % 64 of words[i / 64] is set. Appends one word to `words`.
  explicit MerchantFilter(std::vector<std::uint64_t> words);
  // Contains every merchant, also those that get an ordinal later.
  static MerchantFilter make_unrestricted();
  // Contains the merchants that have an ordinal now and pass `predicate`.
  static MerchantFilter select_merchants(const std::function<bool(MerchantId)>& predicate);

  // Removes the merchants that are not in `merchant_ids`.
  void restrict_to(std::span<const MerchantId> merchant_ids);
  void remove_merchant(MerchantId merchant_id);
  // Removes the merchants that are not in `words`, a bitmap as in the constructor. Those beyond its
  // end stay if `keeps_later_ordinals`.
  void keep_ordinals(std::span<const std::uint64_t> words, bool keeps_later_ordinals);

  // Branch-free, and defined for every value of `ordinal`.
  bool contains(MerchantOrdinal ordinal) const {
    return (words_[std::min<std::size_t>(ordinal / 64, words_.size() - 1)] >> (ordinal % 64) & 1) !=
           0;
  }
  // Costs a lock and a hash lookup. Not for use per row.
  bool is_visible(MerchantId merchant_id) const;

  // The size of the set, at one popcount per 64 merchants. To estimate the share of an index's
  // rows that pass, call contains() for a sample of them.
  std::size_t count_merchants() const;

  // Calls visit(ordinal) for each merchant of the set in ascending order, until it returns false.
  template <typename Visit>
  void visit_merchants(const Visit& visit) const {
    const std::size_t stored_count = (words_.size() - 1) * 64;
    for (std::size_t first = 0; first < stored_count; first += 64) {
      for (std::uint64_t word = words_[first / 64]; word != 0; word &= word - 1) {
        if (!visit(static_cast<MerchantOrdinal>(first + std::countr_zero(word)))) return;
      }
    }
    const std::size_t end = words_.back() == 0 ? 0 : count_merchant_ordinals();
    for (std::size_t ordinal = stored_count; ordinal < end; ++ordinal) {
      if (!visit(static_cast<MerchantOrdinal>(ordinal))) return;
    }
  }

 private:
  std::vector<std::uint64_t> words_;  // The last word stands for itself and every later word.
};

}  // namespace kestrel
