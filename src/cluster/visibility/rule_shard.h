// Internal to the catalog, except for MerchantRule.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "cluster/proto/record.pb.h"
#include "cluster/visibility/buyer_set.h"

namespace kestrel::visibility {

struct MerchantRule {
  // Unspecified if the merchant has lists but no mode yet. Such a merchant is invisible.
  pb::MerchantMode mode = pb::MERCHANT_MODE_UNSPECIFIED;
  BuyerSet approved_buyers;
  BuyerSet blocked_buyers;
  std::vector<std::string> excluded_regions;  // Upper case, sorted.
};

// A buyer's three bits in one word of a Bloom filter.
class BuyerSignature {
 public:
  explicit BuyerSignature(BuyerId buyer_id)
      : hash_(mix_bits(buyer_id)),
        bits_(1ULL << (hash_ % 64) | 1ULL << (hash_ / 64 % 64) | 1ULL << (hash_ / 4096 % 64)) {}

  void add_to(std::span<std::uint64_t> filter) const { filter[get_word_index(filter)] |= bits_; }
  bool may_be_in(std::span<const std::uint64_t> filter) const {
    return !filter.empty() && (filter[get_word_index(filter)] & bits_) == bits_;
  }

 private:
  std::size_t get_word_index(std::span<const std::uint64_t> filter) const {
    return (hash_ >> 32) * filter.size() >> 32;
  }

  std::uint64_t hash_;
  std::uint64_t bits_;
};

inline std::uint32_t get_region_bit(std::string_view region) {
  return 1U << (compute_checksum(region) % 32);
}

// A summary that decides most lookups without reading the rule.
struct RuleSlot {
  MerchantId merchant_id = 0;
  // A Bloom filter of the blocked buyers of a public merchant, or else of the approved buyers.
  const std::uint64_t* buyer_filter = nullptr;
  std::uint32_t region_bits = 0;  // The union of get_region_bit over the excluded regions.
  std::uint16_t buyer_filter_size = 0;
  std::uint8_t mode = pb::MERCHANT_MODE_UNSPECIFIED;
  bool is_used = false;
};

// A handle to an immutable hash table with linear probing. It points directly at the slots, so a
// lookup costs one cache miss.
class RuleShard {
 public:
  // Returns nullptr for an unknown merchant.
  const RuleSlot* find_slot(MerchantId merchant_id) const {
    if (slots_.empty()) return nullptr;
    const RuleSlot& slot = slots_[find_slot_index(slots_, merchant_id)];
    return slot.is_used ? &slot : nullptr;
  }
  std::span<const RuleSlot> get_slots() const { return slots_; }
  // Requires a used slot of this shard.
  const MerchantRule& get_rule(const RuleSlot& slot) const;

  // Points this handle at a new table.
  void apply_changes(std::span<const pb::VisibilityChange* const> changes);

 private:
  struct Table;

  // Returns the merchant's slot, or else an unused one.
  static std::size_t find_slot_index(std::span<const RuleSlot> slots, MerchantId merchant_id) {
    std::size_t index = (mix_bits(merchant_id) >> 32) * slots.size() >> 32;
    while (slots[index].is_used && slots[index].merchant_id != merchant_id) {
      if (++index == slots.size()) index = 0;
    }
    return index;
  }

  std::span<const RuleSlot> slots_;
  std::shared_ptr<const Table> table_;
};

}  // namespace kestrel::visibility
