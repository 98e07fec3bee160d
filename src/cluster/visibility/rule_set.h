// Merchant visibility rules at one log position.
#pragma once

#include <memory>
#include <optional>

#include "base/persistent_set.h"
#include "base/types.h"
#include "cluster/proto/record.pb.h"
#include "cluster/visibility/region.h"

namespace kestrel::visibility {

using BuyerSet = PersistentSet<BuyerId>;
using RegionSet = PersistentSet<Region>;

struct MerchantRule {
  // Unspecified if the merchant has lists but no mode yet. Such a merchant is invisible.
  pb::MerchantMode mode = pb::MERCHANT_MODE_UNSPECIFIED;
  BuyerSet approved_buyers;
  BuyerSet blocked_buyers;
  RegionSet excluded_regions;  // Upper case.
};

// Estimates the memory of list items on a search node, which also indexes them by buyer.
constexpr std::uint64_t estimate_list_bytes(std::uint64_t buyer_count, std::uint64_t region_count) {
  return 31 * buyer_count + 64 * region_count;
}
inline std::uint64_t estimate_list_bytes(const MerchantRule& rule) {
  return estimate_list_bytes(rule.approved_buyers.get_size() + rule.blocked_buyers.get_size(),
                             rule.excluded_regions.get_size());
}
inline constexpr std::uint64_t kBytesPerMerchant = 160;

// Immutable, so any thread reads it without locks. Versions share what did not change.
class RuleSet {
 public:
  struct Entry {
    MerchantId merchant_id = 0;
    std::shared_ptr<const MerchantRule> rule;

    bool operator<(const Entry& other) const { return merchant_id < other.merchant_id; }
  };
  using EntrySet = PersistentSet<Entry>;

  // Returns the version that follows `changes`, in O(log n) time for each buyer and region that
  // they name.
  [[nodiscard]] std::shared_ptr<const RuleSet> apply_changes(
      const pb::VisibilityChanges& changes) const;

  // Bounds the stored buyers that apply_changes would copy. A region counts as 25 buyers.
  std::uint64_t estimate_copy_cost(const pb::VisibilityChanges& changes) const;

  // Returns nullptr for an unknown merchant. The rule lives as long as this set.
  const MerchantRule* find_rule(MerchantId merchant_id) const;
  bool has_mode(MerchantId merchant_id) const;
  const EntrySet& get_entries() const { return entries_; }
  // On a search node.
  std::uint64_t estimate_memory_bytes() const {
    return list_bytes_ + kBytesPerMerchant * entries_.get_size();
  }

  // Appends changes that name a bounded number of merchants, buyers and regions, and returns the
  // next page's cursor. The cursor is 0 before the first page and after the last. Applying every
  // page to an empty set recreates this one.
  std::uint64_t export_page(std::uint64_t cursor, pb::VisibilityChanges& output) const;

 private:
  EntrySet entries_;
  std::uint64_t list_bytes_ = 0;
};

// The rules if the pending import commits. The commit makes this very pointer the live rules.
using StagedRules = std::optional<std::shared_ptr<const RuleSet>>;

}  // namespace kestrel::visibility
