#include "roles/builder/change_set.h"

#include <algorithm>

namespace kestrel::builder {
namespace {

// A delete between an import's start and its reservation counts as following the imported rows.
// No upload precedes a reservation, so it masks nothing else.
LogPosition get_min_mask_position(const pb::Record& record, const pb::Manifest& manifest) {
  if (!manifest.has_import_start_position() ||
      record.first_position() <= manifest.import_start_position()) {
    return 0;
  }
  return std::max(manifest.imported_through_position(), manifest.pending_import().last_position()) +
         1;
}

}  // namespace

void ChangeSet::add_record(const pb::Record& record, const pb::Manifest& manifest) {
  const LogPosition min_position = get_min_mask_position(record, manifest);
  const auto add_masks = [&](const auto& ids, MaskPositions& masks) {
    LogPosition position = record.first_position();
    for (const std::uint64_t id : ids) masks[id] = std::max(position++, min_position);
  };
  const pb::Write& write = record.write();
  add_masks(write.upload_images().image_ids(), image_masks_);
  add_masks(write.delete_images().ids(), image_masks_);
  add_masks(write.delete_products().ids(), product_masks_);
  add_masks(write.delete_merchants().ids(), merchant_masks_);
  for (const ProductId id : write.delist_products().ids()) delisted_states_[id] = true;
  for (const ProductId id : write.relist_products().ids()) delisted_states_[id] = false;
}

std::size_t ChangeSet::get_entry_count() const {
  return image_masks_.size() + product_masks_.size() + merchant_masks_.size() +
         delisted_states_.size();
}

void ChangeSet::apply_to_rows(std::vector<ImageRow>& rows) const {
  if (get_entry_count() == 0) return;
  std::erase_if(rows, [&](const ImageRow& row) {
    const auto is_masked = [&](const MaskPositions& masks, std::uint64_t id) {
      const auto mask = masks.find(id);
      return mask != masks.end() && mask->second > row.position;
    };
    return is_masked(image_masks_, row.image_id) || is_masked(product_masks_, row.product_id) ||
           is_masked(merchant_masks_, row.merchant_id);
  });
  for (ImageRow& row : rows) {
    const auto state = delisted_states_.find(row.product_id);
    if (state != delisted_states_.end()) row.is_delisted = state->second;
  }
}

}  // namespace kestrel::builder
