#include "roles/builder/change_set.h"

#include <algorithm>

#include "cluster/record/kept_images.h"

namespace kestrel::builder {

ImportMask get_import_mask(const pb::Write& write) {
  if (!write.has_finished_scan()) return ImportMask::kNone;
  return write.finished_scan().precedes_import() ? ImportMask::kAll : ImportMask::kPendingAppend;
}

ChangeSet::ChangeSet(const pb::Manifest& manifest, IdFilter selects_image, IdFilter selects_product)
    : import_after_position_(manifest.has_pending_import()
                                 ? manifest.pending_import().first_position() - 1
                                 : manifest.earlier_uploads().last_position()),
      import_through_position_(std::max(manifest.imported_through_position(),
                                        manifest.pending_import().last_position())),
      import_start_position_(manifest.has_import_start_position() ? manifest.import_start_position()
                                                                  : import_through_position_),
      selects_image_(std::move(selects_image)),
      selects_product_(std::move(selects_product)) {
  const auto make_range = [](const auto& import) {
    return AppendedRange{import.first_position(), import.last_position(), import.base_position()};
  };
  for (const pb::AppendedImport& appended : manifest.appended_imports()) {
    if (appended.base_position() > 0) based_ranges_.push_back(make_range(appended));
  }
  if (manifest.pending_import().is_append())
    pending_append_ = make_range(manifest.pending_import());
  if (pending_append_.base_position > 0) based_ranges_.push_back(pending_append_);
}

LogPosition ChangeSet::find_base_position(LogPosition row_position) const {
  const auto range = std::ranges::lower_bound(based_ranges_, row_position, std::greater(),
                                              &AppendedRange::first_position);
  return range != based_ranges_.end() && row_position <= range->last_position ? range->base_position
                                                                              : 0;
}

ChangeSet::Mask ChangeSet::ReplacementMasks::get_mask(ImageId image_id) const {
  const auto kept = std::ranges::lower_bound(kept_images, image_id, {}, &KeptImage::image_id);
  return kept != kept_images.end() && kept->image_id == image_id ? kept->earlier_mask : last_mask;
}

void ChangeSet::add_record(const pb::Record& record) {
  for (const auto& [change, ids] : record::list_row_changes(record.write())) {
    const ChangeRun run{change,
                        ids,
                        record.first_position(),
                        record.write().has_upload_images(),
                        &record.write().kept_products(),
                        ImportMask::kNone,
                        record::list_kept_images(record.write().upload_images())};
    for (std::size_t index = 0; index < ids.size(); ++index) add_change(run, index);
  }
  const ChangeRun import_masks{.change = RowChange::kMaskMerchant,
                               .ids = record::list_import_masks(record.write()),
                               .first_position = record.first_position(),
                               .import_mask = get_import_mask(record.write())};
  for (std::size_t index = 0; index < import_masks.ids.size(); ++index)
    add_change(import_masks, index);
  for (const AttributeChange& change : record::list_attribute_changes(record))
    add_attribute_change(change.product_id, change.position, change.words);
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
      ReplacementMasks& masks = replacement_masks_[id];
      std::vector<KeptImage> kept_images;
      kept_images.reserve(run.kept_image_ids.size());
      for (const ImageId image_id : run.kept_image_ids)
        kept_images.push_back({image_id, masks.get_mask(image_id)});
      kept_id_count_ += kept_images.size() - masks.kept_images.size();
      masks = {{run.first_position + id_index, masks_imported_rows}, std::move(kept_images)};
      return;
    }
    case RowChange::kMaskMerchant: {
      if (run.import_mask != ImportMask::kNone) {
        if (run.import_mask == ImportMask::kAll) merchant_masks_[id].masks_imported_rows = true;
        // The log finishes no scan while an import is pending, so this one precedes it.
        if (pending_append_.last_position > 0 && run.first_position > pending_append_.base_position)
          append_masks_.insert(id);
        return;
      }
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
      listing_states_[id] = {run.first_position + id_index, kMaxPosition,
                             run.change == RowChange::kDelistProduct};
  }
}

void ChangeSet::add_matched_change(const delta::Change& change) {
  add_change({change.change, {&change.id, 1}, change.position, /*is_upload=*/false}, 0);
  if (change.change == RowChange::kDelistProduct || change.change == RowChange::kRelistProduct) {
    listing_states_[change.id].end_position = change.position;
  }
}

std::size_t ChangeSet::get_entry_count() const {
  return image_masks_.size() + product_masks_.size() + merchant_masks_.size() +
         append_masks_.size() + kept_id_count_ + 2 * replacement_masks_.size() +
         listing_states_.size() + attribute_changes_.get_entry_count();
}

void ChangeSet::clear() {
  for (Masks* masks : {&image_masks_, &product_masks_, &merchant_masks_}) masks->clear();
  partial_merchant_masks_.clear();
  replacement_masks_.clear();
  kept_id_count_ = 0;
  append_masks_.clear();
  listing_states_.clear();
  attribute_changes_ = {};
}

std::size_t ChangeSet::compact_rows(std::span<ImageRow> rows) const {
  if (get_entry_count() == 0) return rows.size();
  const auto end = std::remove_if(rows.begin(), rows.end(), [&](const ImageRow& row) {
    if (row.position <= pending_append_.last_position && append_masks_.contains(row.merchant_id))
      return true;
    const LogPosition base_position = find_base_position(row.position);
    const bool is_imported = base_position == 0 && row.position > import_after_position_ &&
                             row.position <= import_through_position_;
    const auto follows_row = [&](const Mask& mask) {
      return mask.position > std::max(row.position, base_position) ||
             (is_imported && mask.masks_imported_rows);
    };
    const auto is_masked = [&](const Masks& masks, std::uint64_t id) {
      const auto mask = masks.find(id);
      return mask != masks.end() && follows_row(mask->second);
    };
    const auto is_masked_by = [&](const PartialMask& partial, std::uint64_t id) {
      return follows_row(partial.mask) && !std::ranges::binary_search(partial.kept_ids, id);
    };
    if (const auto masks = replacement_masks_.find(row.product_id);
        masks != replacement_masks_.end() && follows_row(masks->second.get_mask(row.image_id))) {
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
    if (state != listing_states_.end() && row.position < state->second.end_position &&
        state->second.position > find_base_position(row.position)) {
      row.is_delisted = state->second.is_delisted;
    }
  }
  return rows.size();
}

// A change applies to the rows with lower positions, so these take their base positions meanwhile.
void ChangeSet::change_attributes(std::span<ImageRow> rows, AttributeTable& attributes) const {
  std::vector<std::pair<ImageRow*, LogPosition>> moved_rows;
  for (ImageRow& row : based_ranges_.empty() ? std::span<ImageRow>() : rows) {
    if (const LogPosition position = find_base_position(row.position); position > row.position)
      moved_rows.emplace_back(&row, std::exchange(row.position, position));
  }
  attribute_changes_.apply_to_rows(rows, attributes);
  for (const auto& [row, position] : moved_rows) row->position = position;
}

}  // namespace kestrel::builder
