#include "tools/import/snapshot_version.h"

#include "cluster/manifest/feature_level.h"
#include "cluster/record/versions.h"

namespace kestrel::bulk_import {
namespace {

constexpr auto kSnapshotLogTimeout = std::chrono::seconds(60);

std::string_view get_id_name(pb::VersionKind kind) {
  if (kind == pb::VERSION_KIND_IMAGE_DELETION) return "image_id";
  return kind == pb::VERSION_KIND_IMAGES || kind == pb::VERSION_KIND_LISTING ? "product_id"
                                                                             : "merchant_id";
}

// Returns the position through which `conflicts` has the writes.
Result<LogPosition> add_committed_writes(log_client::LogClient& client, LogPosition after_position,
                                         SnapshotConflicts& conflicts) {
  ASSIGN_OR_RETURN(const auto commit, client.confirm_commit(make_deadline(kSnapshotLogTimeout)));
  RETURN_IF_ERROR(
      client.read_records({after_position, commit.commit_position(), /*with_vectors=*/false},
                          [&](const pb::Record& record) {
                            conflicts.add_write(record.write());
                            return Status();
                          }));
  return commit.commit_position();
}

// The higher of two versions would make events stale that the older files do not reflect.
Status check_stored_version(const pb::Manifest& manifest, std::uint64_t snapshot_version) {
  if (!manifest.has_snapshot_version() || manifest.snapshot_version() == snapshot_version)
    return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "an earlier import has the snapshot version {0}. With the snapshot version {1}, the events "
      "between the two would be stale for the items of the older files. Import files that reflect "
      "at least event {0} without a snapshot version, and let the change feed deliver every later "
      "event. No image was imported",
      manifest.snapshot_version(), snapshot_version);
}

}  // namespace

void SnapshotConflicts::add_version(const Item& item, std::uint64_t version) {
  if (version < snapshot_version_) {
    older_versions_[item] = version;
    return;
  }
  older_versions_.erase(item);
  const auto& [id_name, id, kind] = item;
  if (kind == pb::VERSION_KIND_RULES) older_versions_.erase({id_name, id, pb::VERSION_KIND_MODE});
  // A replacement or deletion of a product writes all of its attributes.
  if (kind == pb::VERSION_KIND_IMAGES) {
    older_versions_.erase(older_versions_.lower_bound({id_name, id, INT_MIN}),
                          older_versions_.lower_bound({id_name, id, 0}));
  }
}

void SnapshotConflicts::add_write(const pb::Write& write) {
  if (write.has_import_origin()) return;
  const pb::VersionKind kind = record::get_version_kind(write);
  for (int index = 0; const std::uint64_t id : record::list_versioned_ids(write))
    add_version({get_id_name(kind), id, kind}, write.versions(index++));
  const pb::AttributeChanges* changes = record::find_attribute_changes(write);
  if (changes == nullptr) return;
  for (const pb::AttributeChange& change : changes->changes()) {
    if (!change.has_version()) continue;
    for (const pb::AttributeValue& value : change.values()) {
      add_version({write.has_change_product_attributes() ? "product_id" : "merchant_id",
                   change.id(), -1 - static_cast<int>(value.attribute())},
                  change.version());
    }
  }
}

Status SnapshotConflicts::check_conflicts() const {
  if (older_versions_.empty()) return {};
  const auto& [item, version] = *older_versions_.begin();
  return make_error(
      StatusCode::kInvalidArgument,
      "the lower version of {} items would win: a client wrote {}={} with version={}, which "
      "overrides the files, and their snapshot version {} would make the next events stale. Send "
      "these items' current state with a higher version, or import without a snapshot version and "
      "let the change feed deliver every event. No image was imported",
      older_versions_.size(), std::get<0>(item), std::get<1>(item), version, snapshot_version_);
}

Status check_snapshot_version(log_client::LogClient& client, std::uint64_t snapshot_version,
                              LogPosition after_position) {
  ASSIGN_OR_RETURN(const auto state, client.get_manifest(make_deadline(kSnapshotLogTimeout)));
  RETURN_IF_ERROR(check_stored_version(state.manifest(), snapshot_version));
  SnapshotConflicts conflicts(snapshot_version);
  RETURN_IF_ERROR(add_committed_writes(client, after_position, conflicts).status());
  return conflicts.check_conflicts();
}

Status store_snapshot_version(log_client::LogClient& client, std::uint64_t snapshot_version,
                              LogPosition after_position) {
  SnapshotConflicts conflicts(snapshot_version);
  ASSIGN_OR_RETURN(after_position, add_committed_writes(client, after_position, conflicts));
  RETURN_IF_ERROR(conflicts.check_conflicts());
  const auto set_version = [&](pb::ManifestUpdate& update) -> Status {
    pb::Manifest& next = *update.mutable_manifest();
    RETURN_IF_ERROR(check_stored_version(next, snapshot_version));
    next.set_snapshot_version(snapshot_version);
    return manifest::check_feature("a snapshot version", manifest::kRepeatedImportLevel,
                                   next.feature_level());
  };
  RETURN_IF_ERROR(client.update_manifest(set_version, make_deadline(kSnapshotLogTimeout)).status());
  RETURN_IF_ERROR(add_committed_writes(client, after_position, conflicts).status());
  return conflicts.check_conflicts();
}

}  // namespace kestrel::bulk_import
