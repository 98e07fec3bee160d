#include "tools/backup/backup.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "base/bytes.h"
#include "base/secrets.h"
#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "cluster/log_client/log_client.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/ownership/log_permit.h"
#include "cluster/row_file/row_set.h"
#include "io/store/content_claim.h"
#include "tools/backup/manifest_pin.h"
#include "tools/backup/object_copy.h"

namespace kestrel::backup {
namespace {

using namespace std::chrono_literals;
using log_client::LogClient;

constexpr auto kLogTimeout = 15s;
constexpr std::size_t kChunkBytes = 16 << 20;

std::vector<pb::ObjectReference> list_build_objects(const pb::Manifest& pinned) {
  std::map<std::string, pb::ObjectReference> index_files;
  for (const pb::Partition* partition : manifest::list_partitions(pinned)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::ObjectReference* file : manifest::list_served_files(segment))
        index_files[file->key()] = *file;
    }
  }
  std::vector<pb::ObjectReference> objects;
  for (const std::string& key : manifest::list_referenced_keys(pinned)) {
    objects.emplace_back(index_files[key]).set_key(key);
  }
  return objects;
}

// Partitions share the files of an import, so a section that no segment uses may stay damaged.
Status verify_used_sections(const pb::Manifest& pinned, const std::string& key,
                            std::string_view bytes) {
  for (const pb::Partition* partition : manifest::list_partitions(pinned)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::RowSet& row_set : segment.row_sets()) {
        if (!key.starts_with(row_set.key_prefix())) continue;
        for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
          if (manifest::make_row_file_key(row_set.key_prefix(), index) != key) continue;
          RETURN_IF_ERROR(row_file::verify_file_rows(bytes, row_set, index));
        }
      }
    }
  }
  return {};
}

// Runs before and after a forced recovery can read different records at the same positions.
Status claim_chunk(store::ObjectStore& output, const pb::RecordList& chunk) {
  const archive::ChunkRange range = archive::get_range(chunk);
  Status status = store::claim_contents(
      output, fmt::format("log/claims/{}-{}", range.after_position + 1, range.last_position),
      std::to_string(compute_checksum(chunk.SerializeAsString())));
  if (!absl::IsAlreadyExists(status)) return status;
  return make_error(StatusCode::kFailedPrecondition, "{} for other records; use a new output",
                    get_message(status));
}

Status copy_records(LogClient& client, const std::shared_ptr<store::ObjectStore>& location,
                    pb::BackupDescriptor& descriptor) {
  archive::Archive output(location);
  pb::RecordList chunk;
  std::size_t size_bytes = 0;
  const auto add_record = [&](const pb::Record& record) -> Status {
    *chunk.add_records() = record;
    size_bytes += record.ByteSizeLong();
    if (size_bytes < kChunkBytes && record.last_position() < descriptor.position()) return {};
    RETURN_IF_ERROR(claim_chunk(*location, chunk));
    ASSIGN_OR_RETURN(*descriptor.add_objects(), output.write_chunk(chunk));
    chunk = {};
    size_bytes = 0;
    return {};
  };
  // The log reads trimmed records from the store, and returns none during an outage.
  return client.read_records(
      {.through_position = descriptor.position(), .idle_timeout = store::kLongRetryTimeout},
      add_record);
}

// Returns kFailedPrecondition with `message` if the object exists.
Status check_object_absent(store::ObjectStore& store, const char* key, const char* message) {
  const Status status = store.get_object(key).status();
  if (status.ok()) return absl::FailedPreconditionError(message);
  return absl::IsNotFound(status) ? Status() : status;
}

Status check_store_unused(store::ObjectStore& store) {
  RETURN_IF_ERROR(check_object_absent(store, archive::kBackupDescriptorKey,
                                      "the target already holds a backup"));
  return check_object_absent(store, archive::kCreationMarkerKey,
                             "the target is the object store of a cluster that has already run; a "
                             "restore needs a new store and empty data directories");
}

// An operator may have emptied the location while this run was stalled.
Status check_objects_exist(store::ObjectStore& store, const pb::BackupDescriptor& descriptor) {
  std::set<std::string> stored_keys;
  for (const char* prefix : {manifest::kBuildKeyPrefix, archive::kChunkKeyPrefix}) {
    ASSIGN_OR_RETURN(const auto objects, store.list_objects(prefix));
    for (const store::ObjectInfo& object : objects) stored_keys.insert(object.key);
  }
  for (const pb::ObjectReference& object : descriptor.objects()) {
    if (stored_keys.contains(object.key())) continue;
    return make_error(StatusCode::kAborted, "key={} was deleted from url={} after it was copied",
                      object.key(), store.get_url());
  }
  return {};
}

// Releases up to 0.3.0 claimed no origin, so their restore of another backup may have left chunks.
Status check_no_other_chunks(store::ObjectStore& store, const pb::BackupDescriptor& descriptor) {
  ASSIGN_OR_RETURN(const auto chunks, store.list_objects(archive::kChunkKeyPrefix));
  std::set<std::string_view> expected_keys;
  for (const pb::ObjectReference& object : descriptor.objects()) expected_keys.insert(object.key());
  for (const store::ObjectInfo& chunk : chunks) {
    if (expected_keys.contains(chunk.key)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "url={} holds key={} from the restore of another backup; finish that restore, or create a "
        "cluster with a new store.url and empty data directories",
        store.get_url(), chunk.key);
  }
  return {};
}

}  // namespace

Result<pb::BackupDescriptor> create_backup(const config::ClusterContext& cluster,
                                           const std::shared_ptr<store::ObjectStore>& location) {
  LogClient client(cluster);
  RETURN_IF_ERROR(client.confirm_commit(make_deadline(kLogTimeout)).status());
  const auto output = std::make_shared<ownership::OwnedStore>(
      location, ownership::format_backup_owner(cluster.cluster.cluster_id),
      ownership::OwnedStore::Writes::kRequired, store::kLongRetryTimeout);
  RETURN_IF_ERROR(output->claim_store());
  RETURN_IF_ERROR(check_store_unused(*output));
  ManifestPin pin(client, "backup-" + generate_random_token(8));
  ASSIGN_OR_RETURN(const pb::ManifestResponse pinned, pin.pin_manifest());
  if (pinned.manifest().has_pending_import()) {
    return absl::FailedPreconditionError("a bulk import is in progress; back up after it commits");
  }
  pb::BackupDescriptor descriptor;
  descriptor.set_cluster_id(cluster.cluster.cluster_id);
  descriptor.set_position(pinned.commit_position());
  descriptor.set_time_ms(pinned.log_time_ms());
  std::vector<pb::ObjectReference> objects = list_build_objects(pinned.manifest());
  RETURN_IF_ERROR(copy_objects(
      *cluster.store, *output, objects,
      {.verify_row_file = std::bind_front(verify_used_sections, std::cref(pinned.manifest())),
       .check_target = [&] { return check_store_unused(*output); }}));
  descriptor.mutable_objects()->Add(objects.begin(), objects.end());
  RETURN_IF_ERROR(copy_records(client, output, descriptor));
  RETURN_IF_ERROR(check_objects_exist(*output, descriptor));
  RETURN_IF_ERROR(archive::create_descriptor(*output, archive::kBackupDescriptorKey, descriptor));
  return descriptor;
}

Result<pb::BackupDescriptor> restore_backup(const config::ClusterContext& cluster,
                                            store::ObjectStore& input) {
  ownership::OwnedStore& target = *cluster.store;
  RETURN_IF_ERROR(target.claim_store());
  RETURN_IF_ERROR(check_store_unused(target));
  // A cluster that starts from here on waits, also while `input` is unavailable.
  const std::string run_key = archive::kRestoreRunKeyPrefix + generate_random_token(8);
  RETURN_IF_ERROR(target.put_object(run_key, ""));
  Result<pb::BackupDescriptor> descriptor =
      archive::read_descriptor(input, archive::kBackupDescriptorKey);
  if (absl::IsNotFound(descriptor.status())) {
    RETURN_IF_ERROR(target.delete_object(run_key));
    return make_error(StatusCode::kNotFound, "the input is not a complete backup: {}",
                      get_message(descriptor.status()));
  }
  if (!descriptor.ok()) {
    return make_error(descriptor.status().code(),
                      "cannot read the backup, and the cluster waits until a restore succeeds: {}",
                      get_message(descriptor.status()));
  }
  // The owner marker tells an outage from a missing object. Release 0.1.0 wrote none.
  ownership::OwnedStore owned_input(
      {std::shared_ptr<void>(), &input}, ownership::format_backup_owner(descriptor->cluster_id()),
      ownership::OwnedStore::Writes::kRequired, store::kLongRetryTimeout);
  store::ObjectStore& source = owned_input.check_owner().ok() ? owned_input : input;
  const Status status = archive::create_descriptor(target, archive::kRestoreMarkerKey, {});
  if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(check_no_other_chunks(target, *descriptor));
  // Every run that passes this writes the same bytes, and none deletes.
  const auto claim_target = [&] {
    RETURN_IF_ERROR(check_store_unused(target));
    return archive::claim_origin(target, *descriptor);
  };
  RETURN_IF_ERROR(claim_target());
  std::vector objects(descriptor->objects().begin(), descriptor->objects().end());
  RETURN_IF_ERROR(copy_objects(source, target, objects, {.check_target = claim_target}));
  RETURN_IF_ERROR(claim_target());
  RETURN_IF_ERROR(check_objects_exist(target, *descriptor));
  // The log waits for the descriptor, so it cannot use the store before the permit is written.
  RETURN_IF_ERROR(ownership::issue_log_permit(target));
  RETURN_IF_ERROR(archive::write_descriptor(target, archive::kRestoreMarkerKey, *descriptor));
  return descriptor;
}

}  // namespace kestrel::backup
