#include "tools/import/upload_filter.h"

#include "cluster/record/attribute_words.h"
#include "cluster/record/versions.h"

namespace kestrel::bulk_import {

UploadFilter::UploadFilter(RowIds ids, const CatalogState& state, const pb::ImportOrigin& origin,
                           TimeMs min_saved_time_ms, LogPosition overwritten_position)
    : file_versions_(state),
      origin_(origin),
      min_saved_time_ms_(min_saved_time_ms),
      overwritten_position_(overwritten_position),
      saved_images_(ids.image_ids),
      deleted_images_(saved_images_),
      overrides_(std::move(ids.image_ids), std::move(ids.product_ids), std::move(ids.merchant_ids),
                 origin.start_position()) {}

Status UploadFilter::read_new_records(log_client::LogClient& client) {
  ASSIGN_OR_RETURN(const auto confirmation,
                   client.confirm_commit(make_deadline(std::chrono::seconds(60))));
  RETURN_IF_ERROR(client.read_records(
      {origin_.checked_position(), confirmation.commit_position(), /*with_vectors=*/false},
      [&](const pb::Record& record) {
        add_record(record);
        return Status();
      }));
  origin_.set_checked_position(confirmation.commit_position());
  return adopt_committed_versions(client);
}

Status UploadFilter::adopt_committed_versions(log_client::LogClient& client) {
  if (staged_versions_.empty()) return {};
  ASSIGN_OR_RETURN(const auto state, client.get_manifest(make_deadline(std::chrono::seconds(60))));
  stored_versions_.merge(staged_versions_[state.manifest().import_id()]);
  absl::erase_if(staged_versions_, [&](const auto& entry) {
    return entry.first == 0 || entry.first != state.manifest().pending_import().id();
  });
  return {};
}

record::ProductVersion UploadFilter::get_version(const ImageRow& row) const {
  const auto stored = stored_versions_.find(row.product_id);
  return stored != stored_versions_.end() ? stored->second : record::ProductVersion();
}

void UploadFilter::add_versions(const pb::Write& write) {
  const TimeMs expiry_time_ms = log_time_ms_ + convert_days_to_ms(7);
  if (record::get_version_kind(write) == pb::VERSION_KIND_IMAGES) {
    for (int index = 0; const ProductId id : record::list_versioned_ids(write)) {
      const std::uint64_t version = write.versions(index++);
      if (overrides_.is_imported_product(id)) stored_versions_[id] = {version, expiry_time_ms};
    }
  }
  const pb::VersionList& list = write.import_versions();
  if (list.kind() != pb::VERSION_KIND_IMAGES) return;
  const std::uint64_t import_id = write.import_origin().import_id();
  for (int index = 0; index < list.ids_size(); ++index) {
    if (!overrides_.is_imported_product(list.ids(index))) continue;
    const TimeMs age_hours = index < list.ages_hours_size() ? list.ages_hours(index) : 0;
    record::ProductVersion& stored =
        (import_id == 0 ? stored_versions_ : staged_versions_[import_id])[list.ids(index)];
    if (stored.expiry_time_ms <= log_time_ms_ ||
        (list.replaces_lower_versions() && stored.version < list.versions(index)))
      stored = {list.versions(index), expiry_time_ms - age_hours * 3'600'000};
  }
}

bool UploadFilter::needs_deletion(const ImageRow& row) const {
  if (!is_written(row) ||
      overrides_.contains_image(row.image_id, get_version(row).get_version(log_time_ms_)) ||
      movable_images_.contains({row.image_id, row.product_id}) || is_saved(row) ||
      deleted_images_.get_flag(row.image_id)) {
    return false;
  }
  const auto restored = restored_owners_.find(row.image_id);
  return restored == restored_owners_.end() ||
         restored->second != Owner(row.product_id, row.merchant_id);
}

void UploadFilter::apply_attribute_changes(RowBatch& batch) const {
  for (ImageRow& row : batch.rows) row.position = 0;
  attribute_changes_.apply_to_rows(batch.rows, batch.attributes);
}

void UploadFilter::add_imported_rows(const pb::Write& write, bool is_saved) {
  const pb::ImageUpload& upload = write.upload_images();
  const bool is_deletion = write.has_delete_images();
  const auto& id_list = is_deletion ? write.delete_images().ids() : upload.image_ids();
  const std::span<const ImageId> ids(id_list.data(), id_list.size());
  saved_images_.set_flags(ids, is_saved && !is_deletion);
  deleted_images_.set_flags(ids, is_saved && is_deletion);
  for (const ImageId id : ids) restored_owners_.erase(id);
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const Owner owner(upload.product_ids(index), upload.merchant_ids(index));
    if (saved_images_.contains(ids[index]) &&
        overrides_.contains(ids[index], owner.first, owner.second)) {
      restored_owners_[ids[index]] = owner;
    }
  }
}

// If the files have a replacement's version of its product, or a higher one, then a row with one of
// its images in another product is a later move. The feed may no longer be able to apply that move,
// because the command stores the versions before it sends the rows.
void UploadFilter::add_overrides(const pb::Write& write) {
  const pb::ImageUpload& upload = write.upload_images();
  if (write.has_delete_products() && !write.versions().empty()) {
    pb::Write deletion;
    for (int index = 0; const ProductId id : write.delete_products().ids()) {
      if (!is_superseded(id, write.versions(index++)))
        deletion.mutable_delete_products()->add_ids(id);
    }
    return overrides_.add_write(deletion);
  }
  const bool precedes_files =
      upload.replaces_product() && !write.versions().empty() &&
      write.versions(0) <=
          file_versions_.find_version({pb::VERSION_KIND_IMAGES, upload.product_ids(0)});
  if (!precedes_files) return overrides_.add_write(write, log_time_ms_);
  if (is_superseded(upload.product_ids(0), write.versions(0))) return;
  pb::Write product_deletion;
  product_deletion.mutable_delete_products()->add_ids(upload.product_ids(0));
  overrides_.add_write(product_deletion);
  for (const ImageId id : upload.image_ids()) {
    if (saved_images_.contains(id)) movable_images_.emplace(id, upload.product_ids(0));
  }
}

void UploadFilter::add_attribute_changes(const pb::Record& record) {
  for (const pb::AttributeChange& change : record.write().change_product_attributes().changes()) {
    if (!overrides_.is_imported_product(change.id()) ||
        (change.has_version() && is_superseded(change.id(), change.version()))) {
      continue;
    }
    attribute_changes_.add_change(change.id(), record.last_position(),
                                  record::pack_attributes(change.values()));
  }
}

void UploadFilter::add_record(const pb::Record& record) {
  const pb::Write& write = record.write();
  log_time_ms_ = record.time_ms();
  add_versions(write);
  const pb::Erasure& erasure = write.erase();
  erased_image_ids_.insert(erasure.image_ids().begin(), erasure.image_ids().end());
  erased_product_ids_.insert(erasure.product_ids().begin(), erasure.product_ids().end());
  erased_merchant_ids_.insert(erasure.merchant_ids().begin(), erasure.merchant_ids().end());
  if (write.has_import_origin()) {
    const bool is_same_source =
        write.import_origin().source_checksum() == origin_.source_checksum();
    add_imported_rows(write, is_same_source && record.time_ms() >= min_saved_time_ms_);
    if (is_same_source && !overwritten_ && record.last_position() <= overwritten_position_) {
      overwritten_ = overrides_;
    }
    if (is_same_source) return;
  }
  if (record.last_position() > overwritten_position_) {
    add_overrides(write);
    add_attribute_changes(record);
  } else if (overwritten_) {
    overwritten_->add_write(write);
  }
}

}  // namespace kestrel::bulk_import
