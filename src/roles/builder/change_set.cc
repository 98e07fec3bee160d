#include "roles/builder/change_set.h"

#include <algorithm>

#include "cluster/record/decoding.h"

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
  const std::optional<record::RowChanges> changes = record::get_row_changes(record.write());
  if (!changes) return;
  const LogPosition min_position = get_min_mask_position(record, manifest);
  const auto add_masks = [&](MaskPositions& masks) {
    LogPosition position = record.first_position();
    for (const std::uint64_t id : changes->ids) masks[id] = std::max(position++, min_position);
  };
  switch (changes->change) {
    case RowChange::kMaskImage:
      return add_masks(image_masks_);
    case RowChange::kMaskProduct:
      return add_masks(product_masks_);
    case RowChange::kMaskMerchant:
      return add_masks(merchant_masks_);
    case RowChange::kDelistProduct:
    case RowChange::kRelistProduct:
      for (const ProductId id : changes->ids) {
        delisted_states_[id] = changes->change == RowChange::kDelistProduct;
      }
  }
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
