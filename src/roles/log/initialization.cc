#include "roles/log/initialization.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <future>
#include <random>

#include "base/secrets.h"
#include "cluster/archive/archive.h"
#include "cluster/archive/checkpoint.h"
#include "cluster/archive/markers.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/retention.h"
#include "cluster/manifest/update.h"
#include "cluster/ownership/log_permit.h"

namespace kestrel::log {
namespace {

constexpr char kUnfinishedRestoreMessage[] = "`kestrel restore` has not finished";
constexpr std::size_t kRestoreBatchBytes = 1 << 20;
constexpr std::chrono::milliseconds kMaxCreationCheckDelay{500};

Status commit_command(const CommandCommitter& commit, const pb::LogCommand& command) {
  ASSIGN_OR_RETURN(const std::string bytes, commit(command.SerializeAsString()));
  pb::AppendResponse response;
  response.ParseFromString(bytes);
  if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) return {};
  return absl::AbortedError(response.message());
}

Status replay_chunk(const pb::RecordList& chunk, LogPosition after_position,
                    const CommandCommitter& commit) {
  pb::LogCommand command;
  std::size_t size_bytes = 0;
  for (const pb::Record& record : chunk.records()) {
    if (record.last_position() <= after_position) continue;
    *command.mutable_restored_records()->add_records() = record;
    size_bytes += record.ByteSizeLong();
    if (size_bytes >= kRestoreBatchBytes || &record == &*chunk.records().rbegin()) {
      RETURN_IF_ERROR(commit_command(commit, command));
      command.Clear();
      size_bytes = 0;
    }
  }
  return {};
}

Status adopt_checkpoint(store::ObjectStore& store, const pb::Checkpoint& checkpoint,
                        const CommandCommitter& commit) {
  spdlog::info("restoring the checkpoint: position={} part_count={}",
               checkpoint.history().last_position(), checkpoint.parts_size());
  pb::LogCommand command;
  for (const pb::ObjectReference& part : checkpoint.parts()) {
    ASSIGN_OR_RETURN(*command.mutable_restored_part(), archive::read_checkpoint_part(store, part));
    RETURN_IF_ERROR(commit_command(commit, command));
  }
  *command.mutable_adopt_checkpoint()->mutable_history() = checkpoint.history();
  command.mutable_adopt_checkpoint()->set_part_count(checkpoint.parts_size());
  return commit_command(commit, command);
}

// Removes what refers to the original cluster's processes, and installs this cluster's admin key.
pb::Manifest adapt_manifest(pb::Manifest next, const config::ClusterConfig& cluster) {
  next.clear_nodes();
  next.clear_members();
  next.clear_draining_nodes();
  next.clear_controller();
  next.clear_jobs();
  next.clear_pins();
  next.clear_last_backup_time_ms();
  // An import that had not committed is aborted.
  next.clear_pending_import();
  next.clear_import_preparation();
  // A search node names its files by segment ID, and may still have the original cluster's deltas.
  // The high bit keeps the record's size constant.
  manifest::skip_ids(next, std::random_device()() | 1U << 31);
  for (const Tier tier : kTiers) {
    for (auto& partition : *manifest::get_mutable_layout(next, tier).mutable_partitions()) {
      for (auto& segment : *partition.mutable_segments()) {
        segment.set_id(manifest::allocate_ids(next));
      }
      partition.clear_replicas();
      partition.clear_pending_replicas();
      partition.clear_leaving_replica();
      partition.clear_unloaded_replicas();
    }
  }
  // The backup lacks later revocations, and the removals that clients must not see undone.
  for (pb::ApiKey& key : *next.mutable_api_keys()) key.set_is_disabled(true);
  manifest::install_admin_key(next, absl::HexStringToBytes(cluster.admin_key_sha256),
                              get_wall_time_ms());
  return next;
}

// An operator may have emptied the store, and restored another backup than the log began to replay.
Status check_replayed_records(archive::Archive& archive, const LogState& state,
                              LogPosition backup_position) {
  if (state.position == 0) return {};
  // The adaptation has the time and the upload count of the backup's last record.
  const bool is_adapted =
      state.position == backup_position + 1 && state.manifest->controller().empty();
  const LogPosition position = is_adapted ? backup_position : state.position;
  ASSIGN_OR_RETURN(const auto chunk, archive.load_chunk_at(std::min(position, backup_position)));
  for (const pb::Record& record : chunk->records()) {
    if (record.last_position() == position && record.time_ms() == state.time_ms &&
        record.uploaded_image_count() == state.uploaded_image_count) {
      return {};
    }
  }
  return make_error(
      StatusCode::kFailedPrecondition,
      "the log holds another backup up to position={}; erase the data directories of all nodes",
      state.position);
}

Status restore_backup(const config::ClusterContext& context, const pb::BackupDescriptor& backup,
                      const LogStateMachine& state_machine, const CommandCommitter& commit,
                      const std::function<Status()>& prepare_chunk) {
  archive::Archive archive(context.store);
  const LogPosition backup_position = backup.position();
  LogState state = state_machine.get_summary().state;
  RETURN_IF_ERROR(check_replayed_records(archive, state, backup_position));
  if (state.position == 0 && backup.has_checkpoint())
    RETURN_IF_ERROR(adopt_checkpoint(*context.store, backup.checkpoint(), commit));
  while ((state = state_machine.get_summary().state).position < backup_position) {
    RETURN_IF_ERROR(prepare_chunk());
    spdlog::info("restoring the backup: position={} of {}", state.position, backup_position);
    ASSIGN_OR_RETURN(const auto chunk, archive.load_chunk_at(state.position + 1));
    RETURN_IF_ERROR(replay_chunk(*chunk, state.position, commit));
  }
  if (state.position > backup_position) return {};
  pb::Write write;
  *write.mutable_update_manifest() =
      manifest::make_update(*state.manifest, adapt_manifest(*state.manifest, context.cluster));
  pb::RecordList adaptation;
  *adaptation.add_records() = make_record(
      std::move(write), {state.position, state.time_ms, state.uploaded_image_count}, state.time_ms);
  return replay_chunk(adaptation, state.position, commit);
}

// A forced recovery of empty replicas must not start a log that overwrites the old one's objects.
Status check_store_has_no_data(store::ObjectStore& store) {
  for (const char* prefix : {archive::kChunkKeyPrefix, manifest::kBuildKeyPrefix}) {
    ASSIGN_OR_RETURN(const auto objects, store.list_objects(prefix));
    if (objects.empty()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "the log is empty, but the object store holds key={}", objects[0].key);
  }
  return {};
}

}  // namespace

std::function<bool()> make_cluster_creation_check(const config::ClusterContext& context) {
  return [store = context.store, result = std::make_shared<std::future<Result<bool>>>()] {
    if (!result->valid()) {
      *result =
          std::async(std::launch::async, [store] { return ownership::may_create_log(*store); });
    }
    if (result->wait_for(kMaxCreationCheckDelay) != std::future_status::ready) return false;
    const Result<bool> is_permitted = result->get();
    if (!is_permitted.ok())
      spdlog::error("cannot start a new log: {}", get_message(is_permitted.status()));
    return is_permitted.value_or(false);
  };
}

Status initialize_log(const config::ClusterContext& context, const LogStateMachine& state_machine,
                      const CommandCommitter& commit,
                      const std::function<Status()>& prepare_chunk) {
  // A stalled `kestrel restore` or a power loss can bring the restore marker back.
  ASSIGN_OR_RETURN(const auto creation_marker,
                   context.store->read_marker(archive::kCreationMarkerKey));
  const bool was_created = creation_marker.has_value();
  const auto backup = archive::read_descriptor(*context.store, archive::kRestoreMarkerKey);
  if (was_created || absl::IsNotFound(backup.status())) {
    // Records without a marker are those of a restore that an earlier leader finished.
    if (state_machine.get_summary().state.position == 0) {
      ASSIGN_OR_RETURN(const auto runs, context.store->list_objects(archive::kRestoreRunKeyPrefix));
      if (!was_created && !runs.empty()) return absl::UnavailableError(kUnfinishedRestoreMessage);
      RETURN_IF_ERROR(check_store_has_no_data(*context.store));
      // The lack of an origin shows match_log_marker that an earlier release has used the store.
      if (!was_created) RETURN_IF_ERROR(archive::claim_origin(*context.store, {}));
    }
  } else {
    RETURN_IF_ERROR(backup.status());
    if (backup->position() == 0) return absl::UnavailableError(kUnfinishedRestoreMessage);
    RETURN_IF_ERROR(archive::claim_origin(*context.store, *backup));
    RETURN_IF_ERROR(restore_backup(context, *backup, state_machine, commit, prepare_chunk));
  }
  RETURN_IF_ERROR(
      context.store->put_object(archive::kCreationMarkerKey, context.cluster.cluster_id));
  RETURN_IF_ERROR(context.store->delete_object(archive::kRestoreMarkerKey));
  RETURN_IF_ERROR(context.store->delete_object(archive::kLogPermitKey));
  ASSIGN_OR_RETURN(const auto parts, context.store->list_objects(archive::kRestoredPartKeyPrefix));
  for (const store::ObjectInfo& part : parts)
    RETURN_IF_ERROR(context.store->delete_object(part.key));
  pb::LogCommand command;
  command.mutable_open_log();
  return commit_command(commit, command);
}

}  // namespace kestrel::log
