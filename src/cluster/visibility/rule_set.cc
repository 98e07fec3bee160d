#include "cluster/visibility/rule_set.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <map>

namespace kestrel::visibility {
namespace {

constexpr std::size_t kPageItemCount = 250'000;
constexpr std::size_t kPageMerchantCount = 10'000;

// Collects a write's insertions and removals for one list. The last one of an item decides.
template <typename Item>
class ListEditor {
 public:
  template <typename Values>
  void add_operations(const Values& values, bool is_insertion) {
    for (const auto& value : values) {
      operations_.emplace_back(Item(value), 2 * operations_.size() + (is_insertion ? 1 : 0));
    }
  }

  void apply_operations(PersistentSet<Item>& list) {
    boost::sort::pdqsort_branchless(operations_.begin(), operations_.end());
    std::vector<typename PersistentSet<Item>::Edit> edits;
    edits.reserve(operations_.size());
    for (const auto& [item, code] : operations_) {
      if (edits.empty() || edits.back().item != item) edits.push_back({item});
      edits.back().is_insertion = code % 2 == 1;
    }
    list.apply_edits(edits);
  }

 private:
  // The second element is twice the sequence number, plus 1 for an insertion.
  std::vector<std::pair<Item, std::size_t>> operations_;
};

auto group_by_merchant(const pb::VisibilityChanges& changes) {
  std::map<MerchantId, std::vector<const pb::VisibilityChange*>> changes_by_merchant;
  for (const pb::VisibilityChange& change : changes.changes()) {
    changes_by_merchant[change.merchant_id()].push_back(&change);
  }
  return changes_by_merchant;
}

// Each edit copies one leaf.
template <typename Item>
std::size_t count_copied_items(const PersistentSet<Item>& list, std::size_t edit_count) {
  return std::min(list.get_size(), edit_count * PlainLeaf<Item>::kMaxSize);
}

// Edits each list once, however many of `changes` name it.
MerchantRule fold_changes(MerchantRule rule, std::span<const pb::VisibilityChange* const> changes) {
  ListEditor<BuyerId> approvals;
  ListEditor<BuyerId> blocks;
  ListEditor<Region> exclusions;
  for (const pb::VisibilityChange* change : changes) {
    if (change->mode() != pb::MERCHANT_MODE_UNSPECIFIED) rule.mode = change->mode();
    if (change->replace()) {
      rule = {rule.mode, {}, {}, {}};
      approvals = {};
      blocks = {};
      exclusions = {};
    }
    approvals.add_operations(change->approve_buyers(), true);
    approvals.add_operations(change->revoke_buyers(), false);
    blocks.add_operations(change->block_buyers(), true);
    blocks.add_operations(change->unblock_buyers(), false);
    exclusions.add_operations(change->include_regions(), false);
    exclusions.add_operations(change->exclude_regions(), true);
  }
  approvals.apply_operations(rule.approved_buyers);
  blocks.apply_operations(rule.blocked_buyers);
  exclusions.apply_operations(rule.excluded_regions);
  return rule;
}

// Appends up to `max_count` of the rule's items, from `first_item` of its three lists taken as one.
// Returns their count.
std::size_t export_items(const MerchantRule& rule, std::size_t first_item, std::size_t max_count,
                         pb::VisibilityChange& change) {
  std::size_t item_count = 0;
  const auto export_list = [&](const auto& list, const auto& add_item) {
    const auto items = list.list_items(first_item, max_count - item_count);
    std::ranges::for_each(items, add_item);
    item_count += items.size();
    first_item -= std::min(first_item, list.get_size());
  };
  export_list(rule.approved_buyers, [&](BuyerId id) { change.add_approve_buyers(id); });
  export_list(rule.blocked_buyers, [&](BuyerId id) { change.add_block_buyers(id); });
  export_list(rule.excluded_regions,
              [&](const Region& region) { change.add_exclude_regions(region.get_name()); });
  return item_count;
}

}  // namespace

std::shared_ptr<const RuleSet> RuleSet::apply_changes(const pb::VisibilityChanges& changes) const {
  auto next = std::make_shared<RuleSet>(*this);
  std::vector<EntrySet::Edit> edits;
  for (const auto& [merchant_id, merchant_changes] : group_by_merchant(changes)) {
    const MerchantRule* old_rule = find_rule(merchant_id);
    auto rule = std::make_shared<MerchantRule>(
        fold_changes(old_rule != nullptr ? *old_rule : MerchantRule(), merchant_changes));
    next->list_bytes_ += estimate_list_bytes(*rule);
    if (old_rule != nullptr) next->list_bytes_ -= estimate_list_bytes(*old_rule);
    edits.push_back({{merchant_id, std::move(rule)}, /*is_insertion=*/true});
  }
  next->entries_.apply_edits(edits);
  return next;
}

std::uint64_t RuleSet::estimate_copy_cost(const pb::VisibilityChanges& changes) const {
  // Five times the measured ratio to a buyer, because only lists of buyers are long in practice.
  constexpr std::uint64_t kCostPerRegion = 25;
  std::uint64_t cost = 0;
  for (const auto& [merchant_id, merchant_changes] : group_by_merchant(changes)) {
    const MerchantRule* rule = find_rule(merchant_id);
    if (rule == nullptr || merchant_changes.back()->replace()) continue;
    std::size_t approval_count = 0;
    std::size_t block_count = 0;
    std::size_t region_count = 0;
    for (const pb::VisibilityChange* change : merchant_changes) {
      approval_count += change->approve_buyers_size() + change->revoke_buyers_size();
      block_count += change->block_buyers_size() + change->unblock_buyers_size();
      region_count += change->exclude_regions_size() + change->include_regions_size();
    }
    cost += count_copied_items(rule->approved_buyers, approval_count) +
            count_copied_items(rule->blocked_buyers, block_count) +
            kCostPerRegion * count_copied_items(rule->excluded_regions, region_count);
  }
  return cost;
}

const MerchantRule* RuleSet::find_rule(MerchantId merchant_id) const {
  const std::optional<Entry> entry = entries_.find_item({merchant_id, nullptr});
  return entry ? entry->rule.get() : nullptr;
}

bool RuleSet::has_mode(MerchantId merchant_id) const {
  const MerchantRule* rule = find_rule(merchant_id);
  return rule != nullptr && rule->mode != pb::MERCHANT_MODE_UNSPECIFIED;
}

// A cursor is the index of a merchant, times 2^32, plus its items in earlier pages.
std::uint64_t RuleSet::export_page(std::uint64_t cursor, pb::VisibilityChanges& output) const {
  std::size_t capacity = kPageItemCount;
  for (const Entry& entry : entries_.list_items(cursor >> 32, kPageMerchantCount)) {
    pb::VisibilityChange& change = *output.add_changes();
    change.set_merchant_id(entry.merchant_id);
    change.set_mode(entry.rule->mode);
    const std::size_t item_count = export_items(*entry.rule, cursor & UINT32_MAX, capacity, change);
    if (item_count == capacity) return cursor + item_count;
    capacity -= item_count;
    cursor = ((cursor >> 32) + 1) << 32;
  }
  return cursor >> 32 < entries_.get_size() ? cursor : 0;
}

}  // namespace kestrel::visibility
