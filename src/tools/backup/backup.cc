#include "tools/backup/backup.h"

#include "base/bytes.h"
#include "base/secrets.h"
#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "cluster/log_client/log_client.h"
#include "io/store/content_claim.h"
#include "tools/backup/build_objects.h"
#include "tools/backup/manifest_pin.h"
#include "tools/backup/object_copy.h"
#include "tools/backup/target_checks.h"

namespace kestrel::backup {
namespace {

using namespace std::chrono_literals;
using log_client::LogClient;

constexpr auto kLogTimeout = 15s;
constexpr std::size_t kChunkBytes = 16 << 20;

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
  descriptor.set_embedding_model(cluster.cluster.settings.embedding_model);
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

}  // namespace kestrel::backup
