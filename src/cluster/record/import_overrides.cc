#include "cluster/record/import_overrides.h"

#include <algorithm>

#include "cluster/record/versions.h"

namespace kestrel::record {
namespace {

bool has_override(const pb::VisibilityChange& change) {
  return change.replace() || !change.revoke_buyers().empty() || !change.unblock_buyers().empty() ||
         !change.include_regions().empty();
}

}  // namespace

bool is_valid_imported_write(const pb::Write& write) {
  if (write.has_import_versions()) return is_valid_version_list(write.import_versions());
  return write.has_delist_products() || write.has_change_merchant_attributes() ||
         (write.has_change_visibility() &&
          std::ranges::none_of(write.change_visibility().changes(), has_override));
}

std::vector<std::uint32_t> remove_imported_items(
    pb::Write& write, absl::FunctionRef<bool(const ImportedItem&)> is_removed) {
  if (write.has_import_versions() || write.has_change_merchant_attributes()) return {};
  std::vector<std::uint32_t> removed_indexes;
  std::uint32_t item_count = 0;
  const auto visit_item = [&](const ImportedItem& item) {
    const std::uint32_t index = item_count++;
    if (!is_removed(item)) return false;
    removed_indexes.push_back(index);
    return true;
  };
  const auto visit_list = [&](auto& list, const auto& make_item) {
    int kept_count = 0;
    for (int index = 0; index < list.size(); ++index) {
      if (!visit_item(make_item(list[index]))) list.SwapElements(kept_count++, index);
    }
    list.erase(list.begin() + kept_count, list.end());
  };
  if (write.has_delist_products()) {
    visit_list(*write.mutable_delist_products()->mutable_ids(), [](std::uint64_t id) {
      return ImportedItem{ImportedItem::kDelisting, id};
    });
    return removed_indexes;
  }
  for (pb::VisibilityChange& change : *write.mutable_change_visibility()->mutable_changes()) {
    const std::uint64_t merchant_id = change.merchant_id();
    if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED &&
        visit_item({ImportedItem::kMode, merchant_id})) {
      change.clear_mode();
    }
    visit_list(*change.mutable_approve_buyers(), [&](std::uint64_t id) {
      return ImportedItem{ImportedItem::kApproval, merchant_id, id};
    });
    visit_list(*change.mutable_block_buyers(), [&](std::uint64_t id) {
      return ImportedItem{ImportedItem::kBlock, merchant_id, id};
    });
    visit_list(*change.mutable_exclude_regions(), [&](const std::string& region) {
      return ImportedItem{ImportedItem::kExclusion, merchant_id, 0, region};
    });
  }
  return removed_indexes;
}

pb::Write extract_overrides(const pb::Write& write) {
  pb::Write overrides;
  if (write.has_relist_products()) *overrides.mutable_relist_products() = write.relist_products();
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    if (!has_override(change)) continue;
    pb::VisibilityChange& copy = *overrides.mutable_change_visibility()->add_changes();
    copy.set_merchant_id(change.merchant_id());
    copy.set_replace(change.replace());
    *copy.mutable_revoke_buyers() = change.revoke_buyers();
    *copy.mutable_unblock_buyers() = change.unblock_buyers();
    *copy.mutable_include_regions() = change.include_regions();
  }
  return overrides;
}

void OverrideSet::add_write(const pb::Write& write) {
  const auto& product_ids = write.relist_products().ids();
  relisted_product_ids_.insert(product_ids.begin(), product_ids.end());
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    const std::uint64_t merchant_id = change.merchant_id();
    if (change.replace()) replaced_merchant_ids_.insert(merchant_id);
    for (const std::uint64_t id : change.revoke_buyers()) revocations_.emplace(merchant_id, id);
    for (const std::uint64_t id : change.unblock_buyers()) unblocks_.emplace(merchant_id, id);
    for (const auto& region : change.include_regions()) inclusions_.emplace(merchant_id, region);
  }
}

bool OverrideSet::contains(const ImportedItem& item) const {
  if (item.kind == ImportedItem::kDelisting) return relisted_product_ids_.contains(item.owner_id);
  if (item.kind == ImportedItem::kMode) return false;
  if (replaced_merchant_ids_.contains(item.owner_id)) return true;
  if (item.kind == ImportedItem::kExclusion) {
    return inclusions_.contains({item.owner_id, std::string(item.region)});
  }
  return (item.kind == ImportedItem::kApproval ? revocations_ : unblocks_)
      .contains({item.owner_id, item.buyer_id});
}

}  // namespace kestrel::record
