#include "cluster/visibility/rule_shard.h"

#include <algorithm>
#include <set>

#include "base/merchant_filter.h"

namespace kestrel::visibility {
namespace {

// 16 bits per buyer give about 1% false positives.
constexpr std::size_t kBuyersPerFilterWord = 4;
// Each change rebuilds its merchant's filter. Longer lists get one that matches every buyer.
constexpr std::size_t kMaxFilteredBuyerCount = 16'384;

struct FilteredRule {
  MerchantRule rule;
  std::vector<std::uint64_t> buyer_filter;
};

std::span<const BuyerId> view_ids(const google::protobuf::RepeatedField<BuyerId>& ids) {
  return {ids.data(), static_cast<std::size_t>(ids.size())};
}

void apply_change(const pb::VisibilityChange& change, MerchantRule& rule) {
  if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED) rule.mode = change.mode();
  if (change.replace()) rule = {rule.mode, {}, {}, {}};
  rule.approved_buyers.update_buyers(view_ids(change.approve_buyers()),
                                     view_ids(change.revoke_buyers()));
  rule.blocked_buyers.update_buyers(view_ids(change.block_buyers()),
                                    view_ids(change.unblock_buyers()));
  std::set<std::string> regions(rule.excluded_regions.begin(), rule.excluded_regions.end());
  for (const std::string& region : change.include_regions()) regions.erase(region);
  regions.insert(change.exclude_regions().begin(), change.exclude_regions().end());
  rule.excluded_regions.assign(regions.begin(), regions.end());
}

std::vector<std::uint64_t> make_buyer_filter(const MerchantRule& rule) {
  const BuyerSet& buyers =
      rule.mode == pb::MERCHANT_MODE_PUBLIC ? rule.blocked_buyers : rule.approved_buyers;
  const std::size_t buyer_count = buyers.count_buyers();
  if (buyer_count > kMaxFilteredBuyerCount) return {~std::uint64_t{0}};
  std::vector<std::uint64_t> filter((buyer_count + kBuyersPerFilterWord - 1) /
                                    kBuyersPerFilterWord);
  for (const BuyerId buyer_id : buyers.list_buyers()) BuyerSignature(buyer_id).add_to(filter);
  return filter;
}

RuleSlot make_slot(MerchantId merchant_id, const FilteredRule& filtered) {
  RuleSlot slot{
      .merchant_id = merchant_id, .buyer_filter = filtered.buyer_filter.data(), .is_used = true};
  slot.buyer_filter_size = filtered.buyer_filter.size();
  slot.mode = filtered.rule.mode;
  for (const auto& region : filtered.rule.excluded_regions)
    slot.region_bits |= get_region_bit(region);
  return slot;
}

}  // namespace

struct RuleShard::Table {
  explicit Table(std::size_t slot_count) : slots(slot_count), rules(slot_count) {}

  std::vector<RuleSlot> slots;
  std::vector<std::shared_ptr<const FilteredRule>> rules;  // Parallel to `slots`.
};

const MerchantRule& RuleShard::get_rule(const RuleSlot& slot) const {
  return table_->rules[&slot - slots_.data()]->rule;
}

void RuleShard::apply_changes(std::span<const pb::VisibilityChange* const> changes) {
  const std::size_t max_merchant_count =
      std::ranges::count_if(slots_, &RuleSlot::is_used) + changes.size();
  auto next = std::make_shared<Table>(max_merchant_count * 3 / 2 + 1);
  for (std::size_t old_index = 0; old_index < slots_.size(); ++old_index) {
    if (!slots_[old_index].is_used) continue;
    const std::size_t index = find_slot_index(next->slots, slots_[old_index].merchant_id);
    next->slots[index] = slots_[old_index];
    next->rules[index] = table_->rules[old_index];
  }
  for (const pb::VisibilityChange* change : changes) {
    const std::size_t index = find_slot_index(next->slots, change->merchant_id());
    assign_merchant_ordinal(change->merchant_id());
    auto filtered = std::make_shared<FilteredRule>();
    if (next->rules[index]) filtered->rule = next->rules[index]->rule;
    apply_change(*change, filtered->rule);
    filtered->buyer_filter = make_buyer_filter(filtered->rule);
    next->slots[index] = make_slot(change->merchant_id(), *filtered);
    next->rules[index] = std::move(filtered);
  }
  slots_ = next->slots;
  table_ = std::move(next);
}

}  // namespace kestrel::visibility
