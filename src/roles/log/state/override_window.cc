#include "roles/log/state/override_window.h"

#include "cluster/record/decoding.h"
#include "cluster/record/kept_images.h"
#include "cluster/record/row_overrides.h"

namespace kestrel::log {
namespace {

// Adds what are_versions_current reads to `overrides`, the extract of `write`.
void add_versions(const pb::Write& write, pb::Write& overrides) {
  for (int index = 0; const auto& change : write.change_product_attributes().changes()) {
    auto& copy = *overrides.mutable_change_product_attributes()->mutable_changes(index++);
    if (change.has_version()) copy.set_version(change.version());
  }
  for (const pb::AttributeChange& change : write.change_merchant_attributes().changes()) {
    if (!change.has_version() || write.has_import_origin()) continue;
    pb::AttributeChange& copy = *overrides.mutable_change_merchant_attributes()->add_changes();
    copy.set_id(change.id());
    copy.set_version(change.version());
  }
  if (write.versions().empty()) return;
  if (write.has_upload_images()) {
    overrides.mutable_upload_images()->add_merchant_ids(write.upload_images().merchant_ids(0));
  } else if (!write.has_change_visibility()) {
    return;
  }
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    if (!change.replace())
      overrides.mutable_change_visibility()->add_changes()->set_merchant_id(change.merchant_id());
  }
  *overrides.mutable_versions() = write.versions();
}

bool precedes_imported_version(const pb::Write& overrides, const pb::VersionList& list) {
  if (overrides.versions().empty()) return false;
  const auto precedes_item = [&](pb::VersionKind kind, std::uint64_t id, int version_index) {
    if (kind != list.kind()) return false;
    const auto item = std::ranges::lower_bound(list.ids(), id);
    return item != list.ids().end() && *item == id &&
           overrides.versions(version_index) <= list.versions(item - list.ids().begin());
  };
  for (const ImageId id : overrides.upload_images().image_ids()) {
    if (precedes_item(pb::VERSION_KIND_IMAGE_DELETION, id, 0)) return true;
  }
  for (const MerchantId id : overrides.upload_images().merchant_ids()) {
    if (precedes_item(pb::VERSION_KIND_MERCHANT_DELETION, id, 0)) return true;
  }
  for (int index = 0; const auto& change : overrides.change_visibility().changes()) {
    const pb::VersionKind kind = change.replace() ? pb::VERSION_KIND_MODE : pb::VERSION_KIND_RULES;
    if (precedes_item(kind, change.merchant_id(), index++)) return true;
  }
  return false;
}

using VersionsById = absl::flat_hash_map<std::uint64_t, std::uint64_t>;

// Returns the versions up to which the imported write makes changes of attributes stale.
VersionsById list_attribute_versions(const pb::Write& write) {
  VersionsById versions;
  const pb::VersionList& list = write.import_versions();
  for (int index = 0; list.kind() == pb::VERSION_KIND_IMAGES && index < list.ids_size(); ++index)
    versions[list.ids(index)] = list.versions(index);
  for (const pb::AttributeChange& change : write.change_merchant_attributes().changes()) {
    if (change.has_version())
      versions[change.id()] = std::max(versions[change.id()], change.version());
  }
  return versions;
}

bool has_older_change(const pb::AttributeChanges& changes, const VersionsById& versions) {
  return std::ranges::any_of(changes.changes(), [&](const pb::AttributeChange& change) {
    const auto imported = versions.find(change.id());
    return change.has_version() && imported != versions.end() &&
           change.version() < imported->second;
  });
}

}  // namespace

OverrideWindow::OverrideWindow(const pb::RecentOverrides& stored)
    : after_position_(stored.after_position()) {
  for (const pb::Record& record : stored.records()) add_record(record);
}

void OverrideWindow::add_record(const pb::Record& record, bool with_rows) {
  pb::Write overrides = record::extract_overrides(record.write());
  if (with_rows && overrides.kind_case() == pb::Write::KIND_NOT_SET) {
    overrides = record::extract_row_overrides(record.write());
  }
  if (with_rows) add_versions(record.write(), overrides);
  if (overrides.kind_case() == pb::Write::KIND_NOT_SET) return;
  auto extract = std::make_shared<pb::Record>();
  extract->set_last_position(record.last_position());
  *extract->mutable_write() = std::move(overrides);
  size_bytes_ += extract->ByteSizeLong();
  records_.push_back(std::move(extract));
  for (; size_bytes_ > kMaxBytes; records_.pop_front()) {
    size_bytes_ -= records_.front()->ByteSizeLong();
    after_position_ = records_.front()->last_position();
  }
}

std::optional<record::OverrideSet> OverrideWindow::collect_overrides(LogPosition position) const {
  if (position < after_position_) return std::nullopt;
  record::OverrideSet overrides;
  for (auto record = records_.rbegin();
       record != records_.rend() && (*record)->last_position() > position; ++record) {
    overrides.add_write((*record)->write());
  }
  return overrides;
}

bool OverrideWindow::are_rows_current(const pb::Write& write) const {
  const LogPosition position = write.import_origin().checked_position();
  if (position < after_position_) return false;
  const pb::ImageUpload& upload = write.upload_images();
  const auto& deleted_ids = write.delete_images().ids();
  const auto& image_ids = write.has_delete_images() ? deleted_ids : upload.image_ids();
  record::RowOverrides overrides({image_ids.begin(), image_ids.end()},
                                 {upload.product_ids().begin(), upload.product_ids().end()},
                                 {upload.merchant_ids().begin(), upload.merchant_ids().end()},
                                 write.import_origin().start_position());
  for (const auto& record : records_) {
    if (record->last_position() > position) overrides.add_write(record->write());
  }
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    if (overrides.contains(upload.image_ids(index), upload.product_ids(index),
                           upload.merchant_ids(index)) ||
        overrides.has_attribute_change(upload.product_ids(index))) {
      return false;
    }
  }
  return std::ranges::none_of(deleted_ids,
                              [&](ImageId id) { return overrides.contains_image(id); });
}

bool OverrideWindow::are_versions_current(const pb::Write& write) const {
  const LogPosition position = write.import_origin().checked_position();
  const VersionsById attribute_versions = list_attribute_versions(write);
  if (!write.has_import_versions() && attribute_versions.empty()) return true;
  return position >= after_position_ && std::ranges::none_of(records_, [&](const auto& record) {
           const pb::Write& overrides = record->write();
           return record->last_position() > position &&
                  (precedes_imported_version(overrides, write.import_versions()) ||
                   has_older_change(write.has_import_versions()
                                        ? overrides.change_product_attributes()
                                        : overrides.change_merchant_attributes(),
                                    attribute_versions));
         });
}

bool OverrideWindow::are_kept_images_current(const pb::ImageUpload& upload) const {
  const LogPosition position = upload.kept_images().checked_position();
  if (position < after_position_) return false;
  const std::span<const ImageId> kept_ids = record::list_kept_images(upload);
  const std::span<const ImageId> added_span = record::list_added_images(upload);
  const absl::flat_hash_set<ImageId> added_ids(added_span.begin(), added_span.end());
  const auto is_conflict = [&](const pb::Write& write, RowChange change, std::uint64_t id) {
    if (change == RowChange::kMaskImage) {
      return std::ranges::binary_search(kept_ids, id) ||
             (write.has_upload_images() && added_ids.contains(id));
    }
    if (change == RowChange::kMaskProduct) {
      return id == upload.product_ids(0) &&
             !std::ranges::includes(record::list_kept_images(write.upload_images()), kept_ids);
    }
    return change == RowChange::kMaskMerchant && id == upload.merchant_ids(0) && !kept_ids.empty();
  };
  for (auto record = records_.rbegin();
       record != records_.rend() && (*record)->last_position() > position; ++record) {
    const pb::Write& write = (*record)->write();
    for (const auto& [change, ids] : record::list_row_changes(write)) {
      if (std::ranges::any_of(ids, std::bind_front(is_conflict, std::cref(write), change)))
        return false;
    }
  }
  return true;
}

SnapshotPart OverrideWindow::capture_snapshot() const {
  return [after_position = after_position_, records = records_](const SnapshotSink& sink) {
    pb::LogSnapshotBlock block;
    pb::RecentOverrides& stored = *block.mutable_recent_overrides();
    stored.set_after_position(after_position);
    for (const auto& record : records) *stored.add_records() = *record;
    return sink(std::move(block));
  };
}

}  // namespace kestrel::log
