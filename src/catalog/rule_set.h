// Merchant visibility rules at one log position.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/buyer_set.h"
#include "index/search_query.h"
#include "proto/record.pb.h"

namespace kestrel::catalog {

struct MerchantRule {
  // Unspecified if the merchant has lists but no mode yet. Such a merchant is invisible.
  pb::MerchantMode mode = pb::MERCHANT_MODE_UNSPECIFIED;
  BuyerSet approved_buyers;
  BuyerSet blocked_buyers;
  std::vector<std::string> excluded_regions;  // Upper case, sorted.
};

// Immutable, so any thread reads it without locks. Versions share unchanged shards and merchants.
class RuleSet {
 public:
  static constexpr std::size_t kShardCount = 256;

  // Returns the version that follows `changes`.
  [[nodiscard]] std::shared_ptr<const RuleSet> apply_changes(
      const pb::VisibilityChanges& changes) const;

  // Returns nullptr for an unknown merchant. The rule lives as long as this set.
  const MerchantRule* find_rule(MerchantId merchant_id) const;
  bool has_mode(MerchantId merchant_id) const;

  // Appends the changes that recreate one shard's merchants in a set that lacks them.
  void export_shard(std::size_t shard_index, pb::VisibilityChanges& output) const;

 private:
  friend class BuyerFilter;

  // The fields before `rule` decide most lookups without reading it.
  struct Entry {
    pb::MerchantMode mode;
    // One-word Bloom filters of the rule's lists. Zero if and only if the list is empty.
    std::uint32_t region_bits;
    std::uint64_t blocked_bits;
    std::shared_ptr<const MerchantRule> rule;
  };
  using Shard = absl::flat_hash_map<MerchantId, Entry>;

  static Entry make_entry(MerchantRule rule);
  const Entry* find_entry(MerchantId merchant_id) const;

  std::array<std::shared_ptr<const Shard>, kShardCount> shards_;  // Null if empty.
};

// The merchants that one buyer may see. Unknown merchants are invisible. Construction does not
// allocate. Borrows `rules` and `region`, which is upper case, or empty if the buyer has none.
class BuyerFilter final : public index::MerchantFilter {
 public:
  BuyerFilter(const RuleSet& rules, BuyerId buyer_id, std::string_view region);

  bool is_visible(MerchantId merchant_id) const override;

 private:
  const RuleSet& rules_;
  BuyerId buyer_id_;
  std::string_view region_;
  std::uint64_t buyer_bit_;
  std::uint32_t region_bits_;
};

}  // namespace kestrel::catalog
