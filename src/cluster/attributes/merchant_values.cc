#include "cluster/attributes/merchant_values.h"

#include <map>

namespace kestrel::attributes {
namespace {

constexpr std::size_t kMerchantsPerPage = 4000;

void add_change(const pb::AttributeChange& change, bool is_imported, pb::AttributeChange& sum) {
  if (change.has_version()) sum.set_version(std::max(sum.version(), change.version()));
  for (const pb::AttributeValue& value : change.values()) {
    auto& values = *sum.mutable_values();
    const auto stored =
        std::ranges::find(values, value.attribute(), &pb::AttributeValue::attribute);
    if (stored == values.end()) {
      *values.Add() = value;
    } else if (!is_imported) {
      *stored = value;
    }
  }
  sort_values(*sum.mutable_values());
}

}  // namespace

SharedMerchantValues MerchantValues::apply_changes(const pb::AttributeChanges& changes,
                                                   bool are_imported) const {
  std::map<MerchantId, pb::AttributeChange> sums;
  for (const pb::AttributeChange& change : changes.changes()) {
    const auto [sum, is_new] = sums.try_emplace(change.id());
    if (const auto* stored = is_new ? find_merchant(change.id()) : nullptr) sum->second = *stored;
    sum->second.set_id(change.id());
    add_change(change, are_imported, sum->second);
  }
  auto next = std::make_shared<MerchantValues>(*this);
  std::vector<EntrySet::Edit> edits;
  for (auto& [merchant_id, sum] : sums) {
    next->memory_bytes_ +=
        estimate_entry_bytes(&sum) - estimate_entry_bytes(find_merchant(merchant_id));
    edits.push_back({{merchant_id, std::make_shared<pb::AttributeChange>(std::move(sum))},
                     /*is_insertion=*/true});
  }
  next->entries_.apply_edits(edits);
  return next;
}

const pb::AttributeChange* MerchantValues::find_merchant(MerchantId merchant_id) const {
  const std::optional<Entry> entry = entries_.find_item({merchant_id, nullptr});
  return entry ? entry->change.get() : nullptr;
}

std::uint64_t MerchantValues::export_page(std::uint64_t cursor,
                                          pb::AttributeChanges& output) const {
  for (const Entry& entry : entries_.list_items(cursor, kMerchantsPerPage))
    *output.add_changes() = *entry.change;
  return cursor + kMerchantsPerPage < entries_.get_size() ? cursor + kMerchantsPerPage : 0;
}

}  // namespace kestrel::attributes
