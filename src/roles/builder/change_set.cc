#include "roles/builder/change_set.h"

#include <algorithm>

#include "cluster/record/kept_images.h"

namespace kestrel::builder {

ChangeSet::ChangeSet(const pb::Manifest& manifest, IdFilter selects_image, IdFilter selects_product)
    : import_after_position_(manifest.has_pending_import()
                                 ? manifest.pending_import().first_position() - 1
                                 : manifest.earlier_uploads().last_position()),
      import_through_position_(std::max(manifest.imported_through_position(),
                                        manifest.pending_import().last_position())),
      import_start_position_(manifest.has_import_start_position() ? manifest.import_start_position()
                                                                  : import_through_position_),
      selects_image_(std::move(selects_image)),
      selects_product_(std::move(selects_product)) {}

void ChangeSet::add_record(const pb::Record& record) {
  for (const auto& [change, ids] : record::list_row_changes(record.write())) {
    const ChangeRun run{change,
                        ids,
                        record.first_position(),
                        record.write().has_upload_images(),
                        &record.write().kept_products(),
                        /*is_import_mask=*/false,
                        record::list_kept_images(record.write().upload_images())};
    for (std::size_t index = 0; index < ids.size(); ++index) add_change(run, index);
  }
  for (const MerchantId id : record::list_import_masks(record.write())) add_import_mask(id);
  for (const AttributeChange& change : record::list_attribute_changes(record))
    add_attribute_change(change.product_id, change.position, change.words);
}

void ChangeSet::add_import_mask(MerchantId merchant_id) {
  merchant_masks_[merchant_id].masks_imported_rows = true;
}

void ChangeSet::add_change(const ChangeRun& run, std::size_t id_index) {
  constexpr LogPosition kMaxPosition = INT64_MAX;
  const std::uint64_t id = run.ids[id_index];
  const bool masks_imported_rows = run.is_upload || run.first_position > import_start_position_;
  const auto add_mask = [&](Masks& masks) {
    Mask& mask = masks[id];
    mask = {run.first_position + id_index, masks_imported_rows || mask.masks_imported_rows};
  };
  switch (run.change) {
    case RowChange::kMaskImage:
      if (!selects_image_ || selects_image_(id)) add_mask(image_masks_);
      return;
    case RowChange::kMaskProduct: {
      if (run.kept_image_ids.empty()) return add_mask(product_masks_);
      PartialMask& partial = partial_product_masks_[id];
      kept_id_count_ += run.kept_image_ids.size() - partial.kept_ids.size();
      partial = {{run.first_position + id_index, masks_imported_rows},
                 {run.kept_image_ids.begin(), run.kept_image_ids.end()}};
      return;
    }
    case RowChange::kMaskMerchant: {
      if (run.is_import_mask) return add_import_mask(id);
      const auto kept_ids = run.kept_products != nullptr
                                ? record::find_kept_products(*run.kept_products, id)
                                : std::span<const ProductId>();
      if (kept_ids.empty()) return add_mask(merchant_masks_);
      kept_id_count_ += kept_ids.size();
      return partial_merchant_masks_[id].push_back(
          {{run.first_position + id_index, masks_imported_rows},
           {kept_ids.begin(), kept_ids.end()}});
    }
    case RowChange::kDelistProduct:
    case RowChange::kRelistProduct:
      listing_states_[id] = {kMaxPosition, run.change == RowChange::kDelistProduct};
  }
}

void ChangeSet::add_matched_change(const delta::Change& change) {
  add_change({change.change, {&change.id, 1}, change.position, /*is_upload=*/false}, 0);
  if (change.change == RowChange::kDelistProduct || change.change == RowChange::kRelistProduct) {
    listing_states_[change.id].end_position = change.position;
  }
}

std::size_t ChangeSet::get_entry_count() const {
  return image_masks_.size() + product_masks_.size() + merchant_masks_.size() + kept_id_count_ +
         2 * partial_product_masks_.size() + listing_states_.size() +
         attribute_changes_.get_entry_count();
}

void ChangeSet::clear() {
  for (Masks* masks : {&image_masks_, &product_masks_, &merchant_masks_}) masks->clear();
  partial_merchant_masks_.clear();
  partial_product_masks_.clear();
  kept_id_count_ = 0;
  listing_states_.clear();
  attribute_changes_ = {};
}

std::size_t ChangeSet::compact_rows(std::span<ImageRow> rows) const {
  if (get_entry_count() == 0) return rows.size();
  const auto end = std::remove_if(rows.begin(), rows.end(), [&](const ImageRow& row) {
    const bool is_imported =
        row.position > import_after_position_ && row.position <= import_through_position_;
    const auto follows_row = [&](const Mask& mask) {
      return mask.position > row.position || (is_imported && mask.masks_imported_rows);
    };
    const auto is_masked = [&](const Masks& masks, std::uint64_t id) {
      const auto mask = masks.find(id);
      return mask != masks.end() && follows_row(mask->second);
    };
    const auto is_masked_by = [&](const PartialMask& partial, std::uint64_t id) {
      return follows_row(partial.mask) && !std::ranges::binary_search(partial.kept_ids, id);
    };
    if (const auto partial = partial_product_masks_.find(row.product_id);
        partial != partial_product_masks_.end() && is_masked_by(partial->second, row.image_id)) {
      return true;
    }
    if (const auto masks = partial_merchant_masks_.find(row.merchant_id);
        masks != partial_merchant_masks_.end() &&
        std::ranges::any_of(masks->second, [&](const PartialMask& partial) {
          return is_masked_by(partial, row.product_id);
        })) {
      return true;
    }
    return is_masked(image_masks_, row.image_id) || is_masked(product_masks_, row.product_id) ||
           is_masked(merchant_masks_, row.merchant_id);
  });
  rows = rows.first(end - rows.begin());
  for (ImageRow& row : rows) {
    const auto state = listing_states_.find(row.product_id);
    if (state != listing_states_.end() && row.position < state->second.end_position) {
      row.is_delisted = state->second.is_delisted;
    }
  }
  return rows.size();
}

}  // namespace kestrel::builder
