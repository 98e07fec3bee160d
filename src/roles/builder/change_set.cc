#include "roles/builder/change_set.h"

#include <algorithm>

namespace kestrel::builder {

ChangeSet::ChangeSet(const pb::Manifest& manifest, ImageFilter selects_image)
    : import_after_position_(manifest.has_pending_import()
                                 ? manifest.pending_import().first_position() - 1
                                 : manifest.earlier_uploads().last_position()),
      import_through_position_(std::max(manifest.imported_through_position(),
                                        manifest.pending_import().last_position())),
      import_start_position_(manifest.has_import_start_position() ? manifest.import_start_position()
                                                                  : import_through_position_),
      selects_image_(std::move(selects_image)) {}

void ChangeSet::add_record(const pb::Record& record) {
  for (const record::RowChanges& changes : record::list_row_changes(record.write())) {
    add_changes(record, changes);
  }
}

void ChangeSet::add_changes(const pb::Record& record, const record::RowChanges& changes) {
  const bool masks_imported_rows =
      record.write().has_upload_images() || record.first_position() > import_start_position_;
  const auto add_masks = [&](Masks& masks, const ImageFilter& selects_id = nullptr) {
    for (std::size_t index = 0; index < changes.ids.size(); ++index) {
      if (selects_id && !selects_id(changes.ids[index])) continue;
      Mask& mask = masks[changes.ids[index]];
      mask = {record.first_position() + index, masks_imported_rows || mask.masks_imported_rows};
    }
  };
  switch (changes.change) {
    case RowChange::kMaskImage:
      return add_masks(image_masks_, selects_image_);
    case RowChange::kMaskProduct:
      return add_masks(product_masks_);
    case RowChange::kMaskMerchant:
      return add_masks(merchant_masks_);
    case RowChange::kDelistProduct:
    case RowChange::kRelistProduct:
      for (const ProductId id : changes.ids) {
        delisted_states_[id] = changes.change == RowChange::kDelistProduct;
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
    const bool is_imported =
        row.position > import_after_position_ && row.position <= import_through_position_;
    const auto is_masked = [&](const Masks& masks, std::uint64_t id) {
      const auto mask = masks.find(id);
      return mask != masks.end() && (mask->second.position > row.position ||
                                     (is_imported && mask->second.masks_imported_rows));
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
