#include "cluster/record/erasure_set.h"

#include <set>

namespace kestrel::record {

std::vector<pb::Write> split_erasure(const pb::Erasure& erasure) {
  std::vector<pb::Write> writes;
  if (!erasure.image_ids().empty())
    *writes.emplace_back().mutable_delete_images()->mutable_ids() = erasure.image_ids();
  if (!erasure.product_ids().empty())
    *writes.emplace_back().mutable_delete_products()->mutable_ids() = erasure.product_ids();
  if (!erasure.merchant_ids().empty()) {
    *writes.emplace_back().mutable_delete_merchants()->mutable_ids() = erasure.merchant_ids();
    pb::VisibilityChanges& changes = *writes.emplace_back().mutable_change_visibility();
    for (const MerchantId merchant_id : erasure.merchant_ids()) {
      pb::VisibilityChange& change = *changes.add_changes();
      change.set_merchant_id(merchant_id);
      change.set_mode(pb::MERCHANT_MODE_SUSPENDED);
      change.set_replace(true);
    }
  }
  *writes.emplace_back().mutable_erase() = erasure;
  return writes;
}

void ErasureSet::add_erasure(pb::StoredErasure stored) {
  std::vector<PersistentSet<Item>::Edit> edits;
  const auto add_items = [&](Kind kind, const auto& ids) {
    for (const std::uint64_t id : std::set<std::uint64_t>(ids.begin(), ids.end())) {
      const Item key{kind, id};
      Item item = items_.find_item(key).value_or(key);
      item.points.push_back({stored.position(), stored.entry_index()});
      edits.push_back({std::move(item), /*is_insertion=*/true});
    }
  };
  add_items(Kind::kImage, stored.erasure().image_ids());
  add_items(Kind::kProduct, stored.erasure().product_ids());
  add_items(Kind::kMerchant, stored.erasure().merchant_ids());
  items_.apply_edits(edits);
  const PersistentSet<Erasure>::Edit edit{{std::make_shared<pb::StoredErasure>(std::move(stored))},
                                          /*is_insertion=*/true};
  erasures_.apply_edits({&edit, 1});
}

bool ErasureSet::is_erased(Kind kind, std::uint64_t id, LogPoint point) const {
  const std::optional<Item> item = items_.find_item({kind, id});
  return item && std::ranges::any_of(item->points, [&](const LogPoint& erasure) {
           return erasure.position <= active_position_ &&
                  (point.entry_index > 0 ? point.entry_index < erasure.entry_index
                                         : point.position < erasure.position);
         });
}

std::vector<ErasureSet::SharedErasure> ErasureSet::list_erasures() const {
  std::vector<SharedErasure> list;
  for (Erasure& erasure : erasures_.list_items()) list.push_back(std::move(erasure.stored));
  return list;
}

}  // namespace kestrel::record
