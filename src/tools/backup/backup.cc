#include "tools/backup/backup.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/secrets.h"
#include "cluster/archive/archive.h"
#include "cluster/archive/checkpoint_needs.h"
#include "cluster/archive/markers.h"
#include "cluster/archive/record_history.h"
#include "cluster/log_client/log_client.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/record/redaction.h"
#include "io/store/content_claim.h"
#include "tools/backup/backup_series.h"
#include "tools/backup/build_objects.h"
#include "tools/backup/checkpoint_copy.h"
#include "tools/backup/chunk_writer.h"
#include "tools/backup/log_objects.h"
#include "tools/backup/manifest_pin.h"
#include "tools/backup/object_copy.h"
#include "tools/backup/target_checks.h"

namespace kestrel::backup {
namespace {

using namespace std::chrono_literals;
using log_client::LogClient;

constexpr auto kLogTimeout = 15s;
constexpr auto kChunkProgressInterval = 10s;

bool has_key(const google::protobuf::RepeatedPtrField<pb::ObjectReference>& objects,
             const std::string& key) {
  return std::ranges::find(objects, key, &pb::ObjectReference::key) != objects.end();
}

// Runs before and after a forced recovery can read different records at the same positions.
Status claim_chunk(store::ObjectStore& output, const std::string& key,
                   const pb::RecordList& chunk) {
  Status status = store::claim_contents(
      output, format_claim_key(key), std::to_string(compute_checksum(chunk.SerializeAsString())));
  if (!absl::IsAlreadyExists(status)) return status;
  return make_error(StatusCode::kFailedPrecondition, "{} for other records; use a new output",
                    get_message(status));
}

// A restore reads only the full backup of an output that has both kinds.
Status claim_backup_kind(store::ObjectStore& output, bool is_incremental) {
  Status status =
      store::claim_contents(output, "log/claims/kind", is_incremental ? "incremental" : "full");
  if (!absl::IsAlreadyExists(status)) return status;
  return make_error(StatusCode::kFailedPrecondition,
                    "a run {} --incremental has claimed url={}; use a new output",
                    is_incremental ? "without" : "with", output.get_url());
}

Status copy_records(LogClient& client, store::ObjectStore& output, LogPosition after_position,
                    pb::BackupDescriptor& descriptor) {
  Deadline next_progress_at = make_deadline(kChunkProgressInterval);
  ChunkWriter writer([&](const pb::RecordList& chunk) -> Status {
    if (Clock::now() >= next_progress_at) {
      spdlog::info("copying log position {} of {}", archive::get_range(chunk).last_position,
                   descriptor.position());
      next_progress_at = make_deadline(kChunkProgressInterval);
    }
    const std::string key =
        format_backup_chunk_key(archive::get_range(chunk), descriptor.erased_position());
    RETURN_IF_ERROR(claim_chunk(output, key, chunk));
    ASSIGN_OR_RETURN(*descriptor.add_objects(),
                     archive::write_referenced_chunk(output, key, chunk));
    return {};
  });
  // The log reads trimmed records from the store, and returns none during an outage.
  RETURN_IF_ERROR(client.read_records({.after_position = after_position,
                                       .through_position = descriptor.position(),
                                       .idle_timeout = store::kLongRetryTimeout},
                                      std::bind_front(&ChunkWriter::add_record, &writer)));
  return writer.finish_chunk();
}

// Returns the newest backup in the output, whose objects the next one shares, or an empty one.
Result<pb::BackupDescriptor> read_base_backup(store::ObjectStore& output, bool is_incremental) {
  ASSIGN_OR_RETURN(const std::vector<LogPosition> positions, list_series_positions(output));
  if (positions.empty()) return pb::BackupDescriptor();
  if (is_incremental) return archive::read_descriptor(output, format_series_key(positions.back()));
  return absl::FailedPreconditionError(
      "the target already holds incremental backups; add one with --incremental");
}

// After a forced recovery, equal positions and build IDs may stand for other data.
Status check_log_continues_backup(LogClient& client, store::ObjectStore& output,
                                  const pb::BackupDescriptor& base,
                                  const pb::BackupDescriptor& next, LogPosition expired_position) {
  if (base.position() == 0) return {};
  // The chunks are the last objects.
  ASSIGN_OR_RETURN(const pb::RecordList chunk,
                   archive::read_referenced_chunk(output, *base.objects().rbegin()));
  const pb::Record& last_record = *chunk.records().rbegin();
  bool is_equal = false;
  if (base.position() <= expired_position) {
    is_equal = last_record.term() != 0 &&
               last_record.term() ==
                   archive::find_term(next.checkpoint().history().term_starts(), base.position());
  } else if (base.position() <= next.position()) {
    RETURN_IF_ERROR(client.read_records(
        {.after_position = base.position() - 1, .through_position = base.position()},
        [&](const pb::Record& record) {
          is_equal = record::are_same_record(record, last_record);
          return Status();
        }));
  }
  if (is_equal) return {};
  return make_error(
      StatusCode::kFailedPrecondition,
      "the log has given up the record at position={} of the last backup; use a new output",
      base.position());
}

// Adds the chunks of `base` that are neither expired nor erased to `chunks`. Moves those of
// `builds` that the output holds to `descriptor`, and adds the parts of a shared checkpoint to it.
Status share_objects(store::ObjectStore& output, const pb::BackupDescriptor& base,
                     LogPosition expired_position, std::vector<pb::ObjectReference>& builds,
                     std::vector<pb::ObjectReference>& chunks, pb::BackupDescriptor& descriptor) {
  if (base.position() == 0) return {};
  ASSIGN_OR_RETURN(const ObjectSizes sizes, list_object_sizes(output));
  absl::flat_hash_map<std::string, const pb::ObjectReference*> stored_builds;
  for (const pb::ObjectReference& object : base.objects()) {
    const auto size = sizes.find(object.key());
    const bool is_stored = size != sizes.end() && size->second == object.size_bytes();
    const std::optional<LogObject> log_object = parse_log_object_key(object.key());
    if (!log_object) {
      if (is_stored) stored_builds[object.key()] = &object;
      continue;
    }
    const bool is_needed = log_object->is_chunk
                               ? log_object->last_position > expired_position
                               : has_key(descriptor.checkpoint().parts(), object.key());
    if (!is_needed || log_object->erased_position != descriptor.erased_position()) continue;
    if (is_stored) {
      *(log_object->is_chunk ? &chunks.emplace_back() : descriptor.add_objects()) = object;
    } else {
      return make_error(StatusCode::kDataLoss,
                        "key={} of the last backup is missing or truncated; use a new output",
                        object.key());
    }
  }
  std::erase_if(builds, [&](const pb::ObjectReference& build) {
    const auto stored = stored_builds.find(build.key());
    if (stored != stored_builds.end()) *descriptor.add_objects() = *stored->second;
    return stored != stored_builds.end();
  });
  return {};
}

Status publish_backup(store::ObjectStore& output, const pb::BackupDescriptor& descriptor) {
  const std::string key = format_series_key(descriptor.position());
  RETURN_IF_ERROR(archive::write_descriptor(output, key, descriptor));
  // If this run has stalled until its pin expired, another one may have deleted its builds.
  Status status = check_objects_exist(output, descriptor);
  if (absl::IsAborted(status)) RETURN_IF_ERROR(output.delete_object(key));
  return status;
}

// The backup is complete, so a failure only leaves its metric behind.
void record_backup_time(LogClient& client, TimeMs time_ms) {
  const auto set_time = [&](pb::ManifestUpdate& update) {
    pb::Manifest& next = *update.mutable_manifest();
    if (next.feature_level() >= manifest::kCheckpointLevel)
      next.set_last_backup_time_ms(std::max(next.last_backup_time_ms(), time_ms));
    return Status();
  };
  const Status status = client.update_manifest(set_time, make_deadline(kLogTimeout)).status();
  if (!status.ok()) spdlog::warn("cannot record the backup's time: {}", get_message(status));
}

// Sets the checkpoint of `descriptor`, if it gets one. Returns the pinned state, which follows
// that.
Result<pb::ManifestResponse> pin_backup_state(const config::ClusterContext& cluster,
                                              LogClient& client, ManifestPin& pin,
                                              store::ObjectStore& output,
                                              const pb::BackupDescriptor& base,
                                              pb::BackupDescriptor& descriptor) {
  ASSIGN_OR_RETURN(pb::ManifestResponse pinned, pin.pin_manifest());
  const pb::Manifest first = pinned.manifest();
  const auto trims_log = [](const config::NodeConfig& node) { return node.settings.log_trim; };
  // Without log.trim, the replicas of a restored cluster must hold every record too.
  if (first.has_pending_import() ||
      (first.expired_position() == 0 && std::ranges::none_of(cluster.cluster.nodes, trims_log))) {
    return pinned;
  }
  if (should_share_checkpoint(base, first)) {
    *descriptor.mutable_checkpoint() = base.checkpoint();
    return pinned;
  }
  ASSIGN_OR_RETURN(auto checkpoint, copy_last_checkpoint(client, *cluster.store, first, output));
  if (!checkpoint) return pinned;
  *descriptor.mutable_checkpoint() = *std::move(checkpoint);
  if (descriptor.checkpoint().history().last_position() <= pinned.commit_position()) return pinned;
  ASSIGN_OR_RETURN(pinned, pin.pin_manifest());
  if (pinned.manifest().expired_position() == first.expired_position() &&
      pinned.manifest().erasure().done_position() == first.erasure().done_position()) {
    return pinned;
  }
  return absl::AbortedError("the backup's pin expired while it copied the checkpoint");
}

Result<BackupResult> write_backup(const config::ClusterContext& cluster, LogClient& client,
                                  const std::shared_ptr<store::ObjectStore>& output,
                                  bool is_incremental) {
  // Read before the pin, so that its position is not the higher one.
  ASSIGN_OR_RETURN(const pb::BackupDescriptor base, read_base_backup(*output, is_incremental));
  ManifestPin pin(client, "backup-" + generate_random_token(8));
  BackupResult result;
  pb::BackupDescriptor& descriptor = result.descriptor;
  ASSIGN_OR_RETURN(const pb::ManifestResponse pinned,
                   pin_backup_state(cluster, client, pin, *output, base, descriptor));
  if (pinned.manifest().has_pending_import()) {
    return absl::FailedPreconditionError("a bulk import is in progress; back up after it commits");
  }
  const LogPosition expired_position = pinned.manifest().expired_position();
  descriptor.set_cluster_id(cluster.cluster.cluster_id);
  descriptor.set_embedding_model(cluster.cluster.settings.embedding_model);
  descriptor.set_position(pinned.commit_position());
  descriptor.set_time_ms(pinned.log_time_ms());
  descriptor.set_erased_position(pinned.manifest().erasure().done_position());
  RETURN_IF_ERROR(check_log_continues_backup(client, *output, base, descriptor, expired_position));
  std::vector<pb::ObjectReference> builds = list_build_objects(pinned.manifest());
  std::vector<pb::ObjectReference> chunks;
  RETURN_IF_ERROR(share_objects(*output, base, expired_position, builds, chunks, descriptor));
  for (const pb::ObjectReference& object : descriptor.objects())
    result.shared_bytes += object.size_bytes();
  for (const pb::ObjectReference& object : chunks) result.shared_bytes += object.size_bytes();
  RETURN_IF_ERROR(copy_objects(
      *cluster.store, *output, builds,
      {.verify_row_file = std::bind_front(verify_used_sections, std::cref(pinned.manifest())),
       .check_target = [&] { return check_store_unused(*output); }}));
  descriptor.mutable_objects()->Add(builds.begin(), builds.end());
  for (const pb::ObjectReference& part : descriptor.checkpoint().parts()) {
    if (!has_key(descriptor.objects(), part.key())) *descriptor.add_objects() = part;
  }
  descriptor.mutable_objects()->Add(chunks.begin(), chunks.end());
  RETURN_IF_ERROR(copy_records(client, *output, chunks.empty() ? expired_position : base.position(),
                               descriptor));
  RETURN_IF_ERROR(check_records_not_redacted(client, descriptor.position()));
  RETURN_IF_ERROR(check_objects_exist(*output, descriptor));
  RETURN_IF_ERROR(claim_backup_kind(*output, is_incremental));
  if (is_incremental) {
    RETURN_IF_ERROR(publish_backup(*output, descriptor));
  } else {
    RETURN_IF_ERROR(archive::create_descriptor(*output, archive::kBackupDescriptorKey, descriptor));
  }
  return result;
}

}  // namespace

Result<BackupResult> create_backup(const config::ClusterContext& cluster,
                                   const std::shared_ptr<store::ObjectStore>& location,
                                   const BackupOptions& options) {
  LogClient client(cluster);
  RETURN_IF_ERROR(client.confirm_commit(make_deadline(kLogTimeout)).status());
  const auto output = std::make_shared<ownership::OwnedStore>(
      location, ownership::format_backup_owner(cluster.cluster.cluster_id),
      ownership::OwnedStore::Writes::kRequired, store::kLongRetryTimeout);
  RETURN_IF_ERROR(output->claim_store());
  RETURN_IF_ERROR(check_store_unused(*output));
  ASSIGN_OR_RETURN(BackupResult result,
                   write_backup(cluster, client, output, options.is_incremental));
  record_backup_time(client, result.descriptor.time_ms());
  if (options.keep_count == 0) return result;
  const auto read_needs = [&]() -> Result<pb::CheckpointNeeds> {
    ASSIGN_OR_RETURN(const auto latest, client.get_manifest(make_deadline(kLogTimeout)));
    return archive::list_checkpoint_needs(latest.manifest());
  };
  const Status status = delete_old_backups(*output, options.keep_count, read_needs,
                                           result.descriptor.erased_position());
  if (status.ok()) return result;
  return make_error(status.code(),
                    "the backup at position={} is complete, but earlier ones remain: {}",
                    result.descriptor.position(), get_message(status));
}

}  // namespace kestrel::backup
