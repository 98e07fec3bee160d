#include "catalog/rule_set.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"

namespace kestrel::catalog {
namespace {

std::size_t get_shard_index(MerchantId merchant_id) {
  return mix_bits(merchant_id) % RuleSet::kShardCount;
}

std::uint64_t get_buyer_bit(BuyerId buyer_id) { return 1ULL << (mix_bits(buyer_id) % 64); }

std::uint32_t get_region_bit(std::string_view region) {
  return 1U << (compute_checksum(region) % 32);
}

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

}  // namespace

RuleSet::Entry RuleSet::make_entry(MerchantRule rule) {
  Entry entry{rule.mode, 0, 0, nullptr};
  for (const auto& region : rule.excluded_regions) entry.region_bits |= get_region_bit(region);
  for (const BuyerId id : rule.blocked_buyers.list_buyers())
    entry.blocked_bits |= get_buyer_bit(id);
  entry.rule = std::make_shared<MerchantRule>(std::move(rule));
  return entry;
}

std::shared_ptr<const RuleSet> RuleSet::apply_changes(const pb::VisibilityChanges& changes) const {
  auto next = std::make_shared<RuleSet>(*this);
  std::array<std::shared_ptr<Shard>, kShardCount> copied_shards;
  for (const pb::VisibilityChange& change : changes.changes()) {
    const std::size_t shard_index = get_shard_index(change.merchant_id());
    std::shared_ptr<Shard>& shard = copied_shards[shard_index];
    if (!shard) {
      shard = std::make_shared<Shard>(shards_[shard_index] ? *shards_[shard_index] : Shard());
      next->shards_[shard_index] = shard;
    }
    Entry& entry = (*shard)[change.merchant_id()];
    MerchantRule rule = entry.rule ? *entry.rule : MerchantRule();
    apply_change(change, rule);
    entry = make_entry(std::move(rule));
  }
  return next;
}

const RuleSet::Entry* RuleSet::find_entry(MerchantId merchant_id) const {
  const Shard* shard = shards_[get_shard_index(merchant_id)].get();
  if (shard == nullptr) return nullptr;
  const auto iterator = shard->find(merchant_id);
  return iterator == shard->end() ? nullptr : &iterator->second;
}

const MerchantRule* RuleSet::find_rule(MerchantId merchant_id) const {
  const Entry* entry = find_entry(merchant_id);
  return entry == nullptr ? nullptr : entry->rule.get();
}

bool RuleSet::has_mode(MerchantId merchant_id) const {
  const Entry* entry = find_entry(merchant_id);
  return entry != nullptr && entry->mode != pb::MERCHANT_MODE_UNSPECIFIED;
}

void RuleSet::export_shard(std::size_t shard_index, pb::VisibilityChanges& output) const {
  if (!shards_[shard_index]) return;
  for (const auto& [merchant_id, entry] : *shards_[shard_index]) {
    pb::VisibilityChange& change = *output.add_changes();
    change.set_merchant_id(merchant_id);
    change.set_mode(entry.mode);
    const std::vector<BuyerId> approved_ids = entry.rule->approved_buyers.list_buyers();
    change.mutable_approve_buyers()->Add(approved_ids.begin(), approved_ids.end());
    const std::vector<BuyerId> blocked_ids = entry.rule->blocked_buyers.list_buyers();
    change.mutable_block_buyers()->Add(blocked_ids.begin(), blocked_ids.end());
    for (const auto& region : entry.rule->excluded_regions) change.add_exclude_regions(region);
  }
}

BuyerFilter::BuyerFilter(const RuleSet& rules, BuyerId buyer_id, std::string_view region)
    : rules_(rules),
      buyer_id_(buyer_id),
      region_(region),
      buyer_bit_(get_buyer_bit(buyer_id)),
      region_bits_(region.empty() ? ~0U : get_region_bit(region)) {}

bool BuyerFilter::is_visible(MerchantId merchant_id) const {
  const RuleSet::Entry* entry = rules_.find_entry(merchant_id);
  if (entry == nullptr) return false;
  const MerchantRule& rule = *entry->rule;
  if ((entry->region_bits & region_bits_) != 0) {
    const auto& regions = rule.excluded_regions;
    if (region_.empty() || std::binary_search(regions.begin(), regions.end(), region_))
      return false;
  }
  if ((entry->blocked_bits & buyer_bit_) != 0 && rule.blocked_buyers.contains(buyer_id_)) {
    return false;
  }
  if (entry->mode == pb::MERCHANT_MODE_PUBLIC) return true;
  return entry->mode == pb::MERCHANT_MODE_APPROVED_ONLY && rule.approved_buyers.contains(buyer_id_);
}

}  // namespace kestrel::catalog
