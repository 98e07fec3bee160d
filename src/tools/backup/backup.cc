#include "tools/backup/backup.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/secrets.h"
#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "cluster/log_client/log_client.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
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
      index_files[segment.index_file().key()] = segment.index_file();
    }
  }
  std::vector<pb::ObjectReference> objects;
  for (const std::string& key : manifest::list_referenced_keys(pinned)) {
    objects.emplace_back(index_files[key]).set_key(key);
  }
  return objects;
}

Status copy_records(LogClient& client, archive::Archive& output, pb::BackupDescriptor& descriptor) {
  pb::RecordList chunk;
  std::size_t size_bytes = 0;
  const auto add_record = [&](const pb::Record& record) -> Status {
    *chunk.add_records() = record;
    size_bytes += record.ByteSizeLong();
    if (size_bytes < kChunkBytes && record.last_position() < descriptor.position()) return {};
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

Status claim_unused_store(ownership::OwnedStore& store) {
  RETURN_IF_ERROR(store.claim_store());
  RETURN_IF_ERROR(check_object_absent(store, archive::kBackupDescriptorKey,
                                      "the target already holds a backup"));
  return check_object_absent(store, archive::kCreationMarkerKey,
                             "the target is the object store of a cluster that has already run");
}

}  // namespace

Result<pb::BackupDescriptor> create_backup(const config::ClusterContext& cluster,
                                           const std::shared_ptr<store::ObjectStore>& location) {
  LogClient client(cluster);
  RETURN_IF_ERROR(client.confirm_commit(make_deadline(kLogTimeout)).status());
  const auto output = std::make_shared<ownership::OwnedStore>(
      location, ownership::format_backup_owner(cluster.cluster.cluster_id));
  RETURN_IF_ERROR(claim_unused_store(*output));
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
  RETURN_IF_ERROR(copy_objects(*cluster.store, *output, objects));
  descriptor.mutable_objects()->Add(objects.begin(), objects.end());
  archive::Archive output_archive(output);
  RETURN_IF_ERROR(copy_records(client, output_archive, descriptor));
  RETURN_IF_ERROR(archive::write_descriptor(*output, archive::kBackupDescriptorKey, descriptor));
  return descriptor;
}

Result<pb::BackupDescriptor> restore_backup(const config::ClusterContext& cluster,
                                            store::ObjectStore& input) {
  Result<pb::BackupDescriptor> descriptor =
      archive::read_descriptor(input, archive::kBackupDescriptorKey);
  if (absl::IsNotFound(descriptor.status())) {
    return make_error(StatusCode::kNotFound, "the input is not a complete backup: {}",
                      get_message(descriptor.status()));
  }
  RETURN_IF_ERROR(descriptor.status());
  ownership::OwnedStore& target = *cluster.store;
  RETURN_IF_ERROR(claim_unused_store(target));
  RETURN_IF_ERROR(archive::write_descriptor(target, archive::kRestoreMarkerKey, {}));
  // An earlier restore of another backup may have left chunks.
  archive::Archive target_archive(cluster.store);
  RETURN_IF_ERROR(target_archive.refresh_listing());
  while (const auto range = target_archive.find_next_chunk({})) {
    RETURN_IF_ERROR(target_archive.delete_chunk(*range));
  }
  std::vector objects(descriptor->objects().begin(), descriptor->objects().end());
  RETURN_IF_ERROR(copy_objects(input, target, objects));
  RETURN_IF_ERROR(claim_unused_store(target));
  RETURN_IF_ERROR(archive::write_descriptor(target, archive::kRestoreMarkerKey, *descriptor));
  return descriptor;
}

}  // namespace kestrel::backup
