#include "tools/backup/checkpoint_copy.h"

#include <thread>

#include "cluster/archive/checkpoint.h"
#include "cluster/archive/record_history.h"
#include "cluster/ownership/owned_store.h"
#include "tools/backup/log_objects.h"
#include "tools/backup/stored_records.h"
#include "tools/backup/target_checks.h"

namespace kestrel::backup {
namespace {

constexpr std::chrono::seconds kCheckpointCallTimeout{15};
constexpr std::chrono::milliseconds kCheckpointRetryDelay{200};

// A checkpoint that a forced recovery gave up stays in the store until the leader's next one
// counts.
Status check_checkpoint_history(log_client::LogClient& client, const pb::Manifest& pinned,
                                const pb::RecordHistory& history) {
  const LogPosition position = history.last_position();
  ASSIGN_OR_RETURN(const auto confirmation,
                   client.confirm_commit(make_deadline(kCheckpointCallTimeout)));
  if (position > pinned.expired_position() && position <= confirmation.commit_position()) {
    ASSIGN_OR_RETURN(const pb::Record record,
                     client.read_record(position, make_deadline(store::kLongRetryTimeout)));
    if (record.term() == archive::find_term(history.term_starts(), position)) return {};
  }
  return make_error(StatusCode::kNotFound,
                    "the store has no checkpoint of this log after position={}",
                    pinned.expired_position());
}

Result<pb::Checkpoint> copy_checkpoint(log_client::LogClient& client,
                                       store::ObjectStore& cluster_store,
                                       const pb::Manifest& pinned, store::ObjectStore& output) {
  ASSIGN_OR_RETURN(pb::Checkpoint checkpoint, archive::read_last_checkpoint(cluster_store));
  RETURN_IF_ERROR(check_checkpoint_history(client, pinned, checkpoint.history()));
  for (pb::ObjectReference& reference : *checkpoint.mutable_parts()) {
    ASSIGN_OR_RETURN(const auto part, archive::read_checkpoint_part(cluster_store, reference));
    RETURN_IF_ERROR(check_store_unused(output));
    const std::string key =
        format_backup_part_key(checkpoint.history().last_position(), reference.checksum(),
                               pinned.erasure().done_position());
    ASSIGN_OR_RETURN(reference, archive::write_checkpoint_part(output, key, part));
  }
  return checkpoint;
}

}  // namespace

bool should_share_checkpoint(const pb::BackupDescriptor& base, const pb::Manifest& pinned) {
  const LogPosition position = base.checkpoint().history().last_position();
  if (position <= pinned.expired_position() ||
      base.erased_position() != pinned.erasure().done_position()) {
    return false;
  }
  std::uint64_t part_bytes = 0;
  std::uint64_t record_bytes = 0;
  for (const pb::ObjectReference& reference : base.objects()) {
    const std::optional<LogObject> object = parse_log_object_key(reference.key());
    if (object && !object->is_chunk) part_bytes += reference.size_bytes();
    if (object && object->last_position > position) record_bytes += reference.size_bytes();
  }
  return record_bytes < part_bytes;
}

Result<std::optional<pb::Checkpoint>> copy_last_checkpoint(log_client::LogClient& client,
                                                           store::ObjectStore& cluster_store,
                                                           const pb::Manifest& pinned,
                                                           store::ObjectStore& output) {
  // The leader deletes a checkpoint once the next one counts, and replaces a damaged one.
  for (const Deadline deadline = make_deadline(store::kLongRetryTimeout);;
       std::this_thread::sleep_for(kCheckpointRetryDelay)) {
    Result<pb::Checkpoint> checkpoint = copy_checkpoint(client, cluster_store, pinned, output);
    if (checkpoint.ok()) return *std::move(checkpoint);
    if (!is_damage(checkpoint.status())) return checkpoint.status();
    if (pinned.expired_position() == 0) return std::nullopt;
    if (Clock::now() >= deadline) return checkpoint.status();
  }
}

}  // namespace kestrel::backup
