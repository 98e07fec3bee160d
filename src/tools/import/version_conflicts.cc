#include "tools/import/version_conflicts.h"

#include <mutex>

#include "cluster/record/versions.h"

namespace kestrel::bulk_import {
namespace {

// By pb::VersionKind.
constexpr std::array<std::string_view, pb::VersionKind_ARRAYSIZE> kItemNames = {
    "product", "product", "merchant", "image", "merchant", "merchant", "bucket"};

}  // namespace

VersionConflicts::VersionConflicts(const CatalogState& state,
                                   const absl::flat_hash_set<MerchantId>& kept_merchant_ids,
                                   ImportStep step)
    : kept_merchant_ids_(kept_merchant_ids), state_(state), step_(step), imported_versions_(state) {
  for (const pb::Write& write : state.writes) {
    for (const pb::AttributeChange& change : write.change_merchant_attributes().changes()) {
      std::uint64_t& version = merchant_attribute_versions_[change.id()];
      version = std::max(version, change.version());
    }
    if (write.import_versions().kind() != pb::VERSION_KIND_IMAGES) continue;
    for (const std::uint64_t version : write.import_versions().versions())
      max_product_version_ = std::max(max_product_version_.value_or(0), version);
  }
}

void VersionConflicts::add_write(const pb::Write& write) {
  const auto record_product = [&](const Item& item) {
    if (item.first == pb::VERSION_KIND_IMAGES && find_imported_version(item))
      received_product_ids_.insert(item.second);
  };
  for (int index = 0; const std::uint64_t id : record::list_versioned_ids(write)) {
    const Item item{record::get_version_kind(write), id};
    const std::uint64_t version = write.versions(index++);
    if (write.has_delete_images() || write.has_delete_merchants()) {
      std::uint64_t& min_version = deletion_versions_.try_emplace(item, version).first->second;
      min_version = std::min(min_version, version);
    }
    if (item.first == pb::VERSION_KIND_IMAGES) add_product_version(id, version);
    if (version >= find_imported_version(item)) {
      conflicting_versions_.erase(item);
    } else if (item.first != pb::VERSION_KIND_IMAGES) {
      conflicting_versions_[item] = version;
    }
  }
  add_product_changes(write);
  add_merchant_changes(write);
  if (!write.versions().empty()) add_other_kinds(write);
  if (max_product_version_) update_saved_images(write);
  if (write.has_import_origin() && step_ == ImportStep::kStaging) {
    for (const ProductId id : write.upload_images().product_ids())
      record_product({pb::VERSION_KIND_IMAGES, id});
  }
  const pb::VersionList& earlier = write.import_versions();
  for (int index = 0; index < earlier.ids_size(); ++index) {
    const Item item{earlier.kind(), earlier.ids(index)};
    // A deletion masks the rows of a bulk import, whatever version an earlier import has stored.
    if (step_ == ImportStep::kUploads) record_product(item);
    if (const auto version = find_imported_version(item);
        version && version != earlier.versions(index)) {
      conflicting_versions_[item] = earlier.versions(index);
    } else if (!version && max_product_version_ &&
               (item.first == pb::VERSION_KIND_IMAGE_DELETION ||
                item.first == pb::VERSION_KIND_MERCHANT_DELETION)) {
      imported_deletion_versions_.try_emplace(item, earlier.versions(index));
    }
  }
}

void VersionConflicts::add_overwritten_write(const pb::Write& write) {
  for (const std::uint64_t id : record::list_versioned_ids(write))
    conflicting_versions_.erase({record::get_version_kind(write), id});
  if (!write.versions().empty()) add_other_kinds(write);
  add_merchant_changes(write);  // --overwrite replaces only images.
}

void VersionConflicts::add_product_version(ProductId product_id, std::uint64_t version) {
  const auto imported_version = find_imported_version({pb::VERSION_KIND_IMAGES, product_id});
  if (!imported_version) return;
  client_versions_[product_id] = version;
  if (version < *imported_version) {
    superseded_product_ids_.insert(product_id);
  } else {
    // It masks the imported rows, and so every older write's effect on them.
    superseded_product_ids_.erase(product_id);
    received_product_ids_.insert(product_id);
  }
}

void VersionConflicts::add_product_changes(const pb::Write& write) {
  for (const pb::AttributeChange& change : write.change_product_attributes().changes()) {
    const auto imported_version = find_imported_version({pb::VERSION_KIND_IMAGES, change.id()});
    // A later, higher version does not show that the files' replacement has applied.
    if (change.has_version() && change.version() < imported_version)
      superseded_product_ids_.insert(change.id());
  }
}

void VersionConflicts::add_merchant_changes(const pb::Write& write) {
  if (write.has_import_origin()) return;
  for (const pb::AttributeChange& change : write.change_merchant_attributes().changes()) {
    const auto imported = merchant_attribute_versions_.find(change.id());
    if (!change.has_version() || imported == merchant_attribute_versions_.end()) continue;
    if (change.version() < imported->second) {
      older_changes_[change.id()] = {change.version(), imported->second};
    } else {
      older_changes_.erase(change.id());
    }
  }
}

void VersionConflicts::add_other_kinds(const pb::Write& write) {
  const auto add_if_older = [&](const Item& item, std::uint64_t version) {
    const bool is_older = version <= find_imported_version(item);
    if (is_older) conflicting_versions_[item] = version;
    return is_older;
  };
  for (const ImageId id : write.upload_images().image_ids()) {
    const Item deletion{pb::VERSION_KIND_IMAGE_DELETION, id};
    if (!add_if_older(deletion, write.versions(0))) conflicting_versions_.erase(deletion);
  }
  for (const MerchantId id : write.upload_images().merchant_ids())
    add_if_older({pb::VERSION_KIND_MERCHANT_DELETION, id}, write.versions(0));
  for (int index = 0; const pb::VisibilityChange& change : write.change_visibility().changes()) {
    const std::uint64_t version = write.versions(index++);
    const Item mode{pb::VERSION_KIND_MODE, change.merchant_id()};
    if (!change.replace()) {
      add_if_older({pb::VERSION_KIND_RULES, change.merchant_id()}, version);
    } else if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED && !add_if_older(mode, version)) {
      conflicting_versions_.erase(mode);
    }
  }
}

std::optional<std::uint64_t> VersionConflicts::find_max_unsent_version() const {
  std::optional<std::uint64_t> max_version;
  for (const pb::Write& write : state_.writes) {
    const pb::VersionList& list = write.import_versions();
    if (list.kind() != pb::VERSION_KIND_IMAGES) continue;
    for (int index = 0; index < list.ids_size(); ++index) {
      if (list.versions(index) <= max_version) continue;
      const auto sent = client_versions_.find(list.ids(index));
      if (sent == client_versions_.end() || sent->second < list.versions(index))
        max_version = list.versions(index);
    }
  }
  return max_version;
}

Status VersionConflicts::find_superseded_deletions(const InputReader& read_input) {
  const auto deletion_versions = std::exchange(deletion_versions_, {});
  std::uint64_t min_version = UINT64_MAX;
  for (const auto& [item, version] : deletion_versions)
    min_version = std::min(min_version, version);
  // An UploadFilter compares each row's stored version with the deletions.
  if (step_ == ImportStep::kUploads || find_max_unsent_version() <= min_version) return {};
  std::mutex mutex;
  const auto check_row = [&](const ImageRow& row, const Item& item) {
    const auto deletion = deletion_versions.find(item);
    if (deletion == deletion_versions.end() || received_product_ids_.contains(row.product_id) ||
        find_imported_version({pb::VERSION_KIND_IMAGES, row.product_id}) <= deletion->second) {
      return;
    }
    const std::lock_guard lock(mutex);
    superseded_product_ids_.insert(row.product_id);
  };
  return read_input([&](std::span<const ImageRow> rows) {
    for (const ImageRow& row : rows) {
      check_row(row, {pb::VERSION_KIND_IMAGE_DELETION, row.image_id});
      check_row(row, {pb::VERSION_KIND_MERCHANT_DELETION, row.merchant_id});
    }
  });
}

Status VersionConflicts::check_imported_deletions(const InputReader& read_input) {
  if (imported_deletion_versions_.empty()) return {};
  std::mutex mutex;
  Status conflict;
  const auto check_row = [&](const ImageRow& row, const Item& item) {
    const auto deletion = imported_deletion_versions_.find(item);
    if (deletion == imported_deletion_versions_.end()) return;
    const auto version = find_imported_version({pb::VERSION_KIND_IMAGES, row.product_id});
    if (!version || *version > deletion->second) return;
    const std::lock_guard lock(mutex);
    conflict.Update(make_error(
        StatusCode::kInvalidArgument,
        "the lower version would win: an earlier import had the deletion of {}_id={} with "
        "version={}, and the files have it in product_id={} with version={}. Import newer files. "
        "No image was imported",
        kItemNames[item.first], item.second, deletion->second, row.product_id, *version));
  };
  RETURN_IF_ERROR(read_input([&](std::span<const ImageRow> rows) {
    for (const ImageRow& row : rows) {
      check_row(row, {pb::VERSION_KIND_IMAGE_DELETION, row.image_id});
      check_row(row, {pb::VERSION_KIND_MERCHANT_DELETION, row.merchant_id});
    }
  }));
  if (conflict.ok()) imported_deletion_versions_.clear();
  return conflict;
}

bool VersionConflicts::is_superseded(const SavedImage& image, std::uint64_t row_version) const {
  return image.version < row_version ||
         image.version <= find_imported_version({pb::VERSION_KIND_IMAGES, image.product_id});
}

void VersionConflicts::update_saved_images(const pb::Write& write) {
  for (const auto* ids : {&write.upload_images().image_ids(), &write.delete_images().ids()}) {
    for (const ImageId id : *ids) obsolete_image_ids_.erase(id);
  }
  if (write.versions().empty() && !write.has_scan_page()) {
    for (const ImageId id : write.delete_images().ids()) saved_images_.erase(id);
  }
  for (const ImageId id : write.upload_images().image_ids()) {
    saved_images_.erase(id);
    if (write.versions().empty()) continue;
    const SavedImage image{id, write.upload_images().product_ids(0), write.versions(0)};
    if (is_superseded(image, max_product_version_.value_or(0))) saved_images_[id] = image;
  }
}

Status VersionConflicts::compact_saved_images(const InputReader& read_input,
                                              std::size_t max_count) {
  if (saved_images_.size() < max_count) return {};
  std::mutex mutex;
  const auto add_row = [&](const ImageRow& row) {
    const auto entry = saved_images_.find(row.image_id);
    if (entry == saved_images_.end()) return;
    const std::lock_guard lock(mutex);
    SavedImage& image = entry->second;
    // The reader can make times equal, and a move then takes precedence.
    if (row.uploaded_at_ms < image.row_time_ms ||
        (row.uploaded_at_ms == image.row_time_ms && row.product_id == image.product_id)) {
      return;
    }
    image.row_time_ms = row.uploaded_at_ms;
    image.row_product_id = row.product_id;
  };
  const std::optional<std::uint64_t> max_unsent_version = find_max_unsent_version();
  if (max_unsent_version) {
    RETURN_IF_ERROR(
        read_input([&](std::span<const ImageRow> rows) { std::ranges::for_each(rows, add_row); }));
  }
  for (const auto& [id, image] : saved_images_) {
    const auto imported_version =
        find_imported_version({pb::VERSION_KIND_IMAGES, image.product_id});
    const bool is_current = imported_version && client_versions_[image.product_id] == image.version;
    // With an equal version of its own product, the image has moved to one with a higher version.
    if (!image.row_time_ms && is_current && image.version <= imported_version &&
        image.version < max_unsent_version) {
      obsolete_image_ids_.insert(id);
    }
    if (!image.row_time_ms || image.row_product_id == image.product_id) continue;
    if (is_current && image.version < imported_version)
      superseded_product_ids_.insert(image.row_product_id);
    const auto version = find_imported_version({pb::VERSION_KIND_IMAGES, image.row_product_id});
    if (version && is_superseded(image, *version)) moved_images_[image.row_product_id] = image;
  }
  saved_images_.clear();
  return {};
}

Status VersionConflicts::check_moves(const InputReader& read_input) {
  RETURN_IF_ERROR(compact_saved_images(read_input, 1));
  for (const auto& [product_id, image] : moved_images_) {
    if (received_product_ids_.contains(product_id)) continue;
    return make_error(
        StatusCode::kInvalidArgument,
        "the lower version would win: a client saved image_id={} in product_id={} with "
        "version={}, and the files have it in product_id={} with version={}. Apply the change "
        "feed up to the files' versions, and run the command again. No image was imported",
        image.image_id, image.product_id, image.version, product_id,
        find_imported_version({pb::VERSION_KIND_IMAGES, product_id}).value_or(0));
  }
  return {};
}

Status VersionConflicts::check_conflicts(const InputReader& read_input) {
  RETURN_IF_ERROR(check_items());
  RETURN_IF_ERROR(check_moves(read_input));
  RETURN_IF_ERROR(check_imported_deletions(read_input));
  return find_superseded_deletions(read_input);
}

Status VersionConflicts::find_superseded_writes(const InputReader& read_input) {
  RETURN_IF_ERROR(compact_saved_images(read_input, 1));
  return find_superseded_deletions(read_input);
}

Status VersionConflicts::check_items() const {
  if (!older_changes_.empty()) {
    const auto& [merchant_id, change] = *older_changes_.begin();
    return make_error(StatusCode::kInvalidArgument,
                      "the lower version would win: a client changed the attributes of "
                      "merchant_id={} with version={}, and the files have version={}. Apply the "
                      "change feed up to "
                      "the files' versions, and run the command again. No image was imported",
                      merchant_id, change.version, change.imported_version);
  }
  if (conflicting_versions_.empty()) return {};
  const auto& [item, version] = *conflicting_versions_.begin();
  const std::uint64_t imported_version = find_imported_version(item).value_or(0);
  return make_error(StatusCode::kInvalidArgument,
                    "the lower version of {} items would win: {}_id={} has version={} in the "
                    "cluster and version={} in the files. If a client wrote it, apply the change "
                    "feed up to the files' versions, and run the command again. If an earlier "
                    "import did, send the changes through the API. No image was imported",
                    conflicting_versions_.size(), kItemNames[item.first], item.second, version,
                    imported_version);
}

std::optional<std::uint64_t> VersionConflicts::find_imported_version(const Item& item) const {
  if (record::is_rule_version(item.first) && kept_merchant_ids_.contains(item.second))
    return std::nullopt;
  return imported_versions_.find_version(item);
}

}  // namespace kestrel::bulk_import
