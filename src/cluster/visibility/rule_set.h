// Merchant visibility rules at one log position.
#pragma once

#include <array>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "cluster/proto/record.pb.h"
#include "cluster/visibility/rule_shard.h"

namespace kestrel::visibility {

// Immutable, so any thread reads it without locks. Versions share unchanged shards and merchants.
class RuleSet {
 public:
  static constexpr std::size_t kShardCount = 2048;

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

  // Two levels, so that one change copies 96 handles instead of 2,048.
  static constexpr std::size_t kGroupSize = 64;
  using ShardGroup = std::array<RuleShard, kGroupSize>;

  const RuleShard& get_shard(std::size_t shard_index) const;

  std::array<std::shared_ptr<const ShardGroup>, kShardCount / kGroupSize>
      groups_;  // Null if empty.
};

// The merchants that one buyer may see. Unknown merchants are invisible. Construction does not
// allocate. Borrows `rules` and `region`, which is upper case, or empty if the buyer has none.
class BuyerFilter {
 public:
  BuyerFilter(const RuleSet& rules, BuyerId buyer_id, std::string_view region);

  bool is_visible(MerchantId merchant_id) const;

 private:
  const RuleSet& rules_;
  BuyerId buyer_id_;
  std::string_view region_;
  BuyerSignature signature_;
  std::uint32_t region_bits_;
};

}  // namespace kestrel::visibility
