#include "cluster/visibility/rule_set.h"

#include <algorithm>
#include <map>

namespace kestrel::visibility {
namespace {

constinit const RuleShard kEmptyShard;

// Uses the low bits of the hash. A shard uses the high bits.
std::size_t get_shard_index(MerchantId merchant_id) {
  return mix_bits(merchant_id) % RuleSet::kShardCount;
}

}  // namespace

const RuleShard& RuleSet::get_shard(std::size_t shard_index) const {
  const auto& group = groups_[shard_index / kGroupSize];
  return group ? (*group)[shard_index % kGroupSize] : kEmptyShard;
}

std::shared_ptr<const RuleSet> RuleSet::apply_changes(const pb::VisibilityChanges& changes) const {
  std::map<std::size_t, std::vector<const pb::VisibilityChange*>> changes_by_shard;
  for (const pb::VisibilityChange& change : changes.changes()) {
    changes_by_shard[get_shard_index(change.merchant_id())].push_back(&change);
  }
  auto next = std::make_shared<RuleSet>(*this);
  std::shared_ptr<ShardGroup> group;
  for (const auto& [shard_index, shard_changes] : changes_by_shard) {
    const std::size_t group_index = shard_index / kGroupSize;
    if (const auto& old_group = groups_[group_index]; next->groups_[group_index] == old_group) {
      group = std::make_shared<ShardGroup>(old_group ? *old_group : ShardGroup());
      next->groups_[group_index] = group;
    }
    (*group)[shard_index % kGroupSize].apply_changes(shard_changes);
  }
  return next;
}

const MerchantRule* RuleSet::find_rule(MerchantId merchant_id) const {
  const RuleShard& shard = get_shard(get_shard_index(merchant_id));
  const RuleSlot* slot = shard.find_slot(merchant_id);
  return slot == nullptr ? nullptr : &shard.get_rule(*slot);
}

bool RuleSet::has_mode(MerchantId merchant_id) const {
  const RuleSlot* slot = get_shard(get_shard_index(merchant_id)).find_slot(merchant_id);
  return slot != nullptr && slot->mode != pb::MERCHANT_MODE_UNSPECIFIED;
}

void RuleSet::export_shard(std::size_t shard_index, pb::VisibilityChanges& output) const {
  const RuleShard& shard = get_shard(shard_index);
  for (const RuleSlot& slot : shard.get_slots()) {
    if (!slot.is_used) continue;
    const MerchantRule& rule = shard.get_rule(slot);
    pb::VisibilityChange& change = *output.add_changes();
    change.set_merchant_id(slot.merchant_id);
    change.set_mode(rule.mode);
    const std::vector<BuyerId> approved_ids = rule.approved_buyers.list_buyers();
    change.mutable_approve_buyers()->Add(approved_ids.begin(), approved_ids.end());
    const std::vector<BuyerId> blocked_ids = rule.blocked_buyers.list_buyers();
    change.mutable_block_buyers()->Add(blocked_ids.begin(), blocked_ids.end());
    for (const auto& region : rule.excluded_regions) change.add_exclude_regions(region);
  }
}

BuyerFilter::BuyerFilter(const RuleSet& rules, BuyerId buyer_id, std::string_view region)
    : rules_(rules),
      buyer_id_(buyer_id),
      region_(region),
      signature_(buyer_id),
      region_bits_(region.empty() ? ~0U : get_region_bit(region)) {}

bool BuyerFilter::is_visible(MerchantId merchant_id) const {
  const RuleShard& shard = rules_.get_shard(get_shard_index(merchant_id));
  const RuleSlot* slot = shard.find_slot(merchant_id);
  if (slot == nullptr) return false;
  const bool is_public = slot->mode == pb::MERCHANT_MODE_PUBLIC;
  if (!is_public && slot->mode != pb::MERCHANT_MODE_APPROVED_ONLY) return false;
  const bool may_be_listed = signature_.may_be_in({slot->buyer_filter, slot->buyer_filter_size});
  if (!is_public && !may_be_listed) return false;
  if (!may_be_listed && (slot->region_bits & region_bits_) == 0) return true;

  const MerchantRule& rule = shard.get_rule(*slot);
  const auto& regions = rule.excluded_regions;
  const bool is_excluded = region_.empty()
                               ? !regions.empty()
                               : std::binary_search(regions.begin(), regions.end(), region_);
  return !is_excluded && !rule.blocked_buyers.contains(buyer_id_) &&
         (is_public || rule.approved_buyers.contains(buyer_id_));
}

}  // namespace kestrel::visibility
