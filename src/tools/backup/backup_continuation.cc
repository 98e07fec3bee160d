#include "tools/backup/backup_continuation.h"

#include <absl/time/time.h>

#include "cluster/archive/checkpoint.h"
#include "cluster/record/redaction.h"
#include "tools/backup/chunk_writer.h"
#include "tools/backup/erased_records.h"
#include "tools/backup/log_objects.h"

namespace kestrel::backup {
namespace {

Status apply_manifest_record(const pb::Record& record, manifest::SharedManifest& current) {
  if (!record.write().has_update_manifest()) return {};
  ASSIGN_OR_RETURN(current, manifest::apply_update(current, record.write().update_manifest(),
                                                   record.first_position()));
  return check_feature_level(*current);
}

// What an import stages is discarded with its pending_import.
pb::Manifest copy_changes_without_builds(const pb::Manifest& original, pb::Manifest restored) {
  *restored.mutable_api_keys() = original.api_keys();
  restored.set_feature_level(original.feature_level());
  restored.set_last_id(original.last_id());
  if (original.has_snapshot_version()) restored.set_snapshot_version(original.snapshot_version());
  restored.clear_pending_import();
  if (original.has_pending_import()) *restored.mutable_pending_import() = original.pending_import();
  return restored;
}

// Returns `error`, unless the records that follow the backup have expired.
Status explain_gap(store::ObjectStore& cluster_store, LogPosition backup_position, Status error) {
  const pb::Checkpoint checkpoint =
      archive::read_last_checkpoint(cluster_store).value_or(pb::Checkpoint());
  const LogPosition expired_position = checkpoint.manifest().expired_position();
  if (backup_position > expired_position) return error;
  return make_error(
      StatusCode::kOutOfRange,
      "the archive's records up to position={} have expired, so it continues only a "
      "later backup; without --archive, --to-position {} restores this backup, and the "
      "store as --input restores the positions from {} on",
      expired_position, backup_position, checkpoint.history().last_position());
}

}  // namespace

Result<std::unique_ptr<BackupContinuation>> BackupContinuation::open(
    store::ObjectStore& backup_store, const pb::BackupDescriptor& backup,
    std::shared_ptr<store::ObjectStore> cluster_store, RestorePoint point) {
  ASSIGN_OR_RETURN(auto records, StoredRecords::open(cluster_store, point.max_position));
  std::unique_ptr<BackupContinuation> continuation(
      new BackupContinuation(backup, std::move(records)));
  pb::BackupDescriptor& descriptor = continuation->descriptor_;
  const LogPosition stored_position = continuation->records_->get_position();
  // The store may have been lost before it had the backup's last records.
  if (stored_position > backup.position()) {
    const auto advance_descriptor = [&](const pb::Record& record) {
      descriptor.set_position(record.last_position());
      descriptor.set_time_ms(record.time_ms());
      return Status();
    };
    Status status = continuation->read_backup_log(backup_store);
    if (status.ok())
      status =
          continuation->visit_records(point.max_time_ms.value_or(INT64_MAX), advance_descriptor);
    if (absl::IsDataLoss(status)) return explain_gap(*cluster_store, backup.position(), status);
    RETURN_IF_ERROR(status);
    continuation->records_->truncate_history(descriptor.position());
    RETURN_IF_ERROR(check_records_not_erased(*continuation->records_, backup.position()));
  }
  // Only a later record shows that the store has every write up to max_time_ms.
  if (!point.max_time_ms || point.max_position || descriptor.position() < stored_position)
    return continuation;
  return make_error(
      StatusCode::kOutOfRange,
      "the archive has no record after --to-time, so it may lack writes before that "
      "time; the last state that it can restore has time={}: use --to-position {}",
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(descriptor.time_ms()),
                       absl::UTCTimeZone()),
      descriptor.position());
}

Status BackupContinuation::read_backup_log(store::ObjectStore& backup_store) {
  const LogPosition checkpoint_position = descriptor_.checkpoint().history().last_position();
  backup_manifest_ = std::make_shared<pb::Manifest>(descriptor_.checkpoint().manifest());
  pb::Record last_record;
  for (const pb::ObjectReference& object : descriptor_.objects()) {
    const std::optional<LogObject> parsed = parse_log_object_key(object.key());
    if (!parsed || !parsed->is_chunk || parsed->last_position < checkpoint_position) continue;
    ASSIGN_OR_RETURN(const pb::RecordList chunk,
                     archive::read_referenced_chunk(backup_store, object));
    for (const pb::Record& record : chunk.records()) {
      if (record.last_position() > checkpoint_position)
        RETURN_IF_ERROR(apply_manifest_record(record, backup_manifest_));
      if (record.last_position() == backup_position_) last_record = record;
    }
  }
  bool is_continued = false;
  RETURN_IF_ERROR(records_->visit_records(
      {backup_position_, backup_position_ - 1},
      [&](const pb::Record& record) {
        is_continued = record::are_same_record(record, last_record);
        return Status();
      },
      make_gap_error));
  if (is_continued) return {};
  return make_error(
      StatusCode::kFailedPrecondition,
      "the archive's log has given up the backup's record at position={}; use an earlier backup",
      backup_position_);
}

Status BackupContinuation::visit_records(TimeMs max_time_ms,
                                         const RecordVisitor& visit_record) const {
  manifest::SharedManifest original = backup_manifest_;
  manifest::SharedManifest restored = backup_manifest_;
  bool has_reached_time = false;
  const auto rewrite_record = [&](pb::Record record) -> Status {
    has_reached_time = record.time_ms() > max_time_ms;
    if (has_reached_time) return absl::CancelledError("reached max_time_ms");
    if (!record.write().has_update_manifest()) return visit_record(std::move(record));
    RETURN_IF_ERROR(apply_manifest_record(record, original));
    if (original->imported_through_position() != restored->imported_through_position() ||
        original->unused_position_count() != restored->unused_position_count() ||
        record.last_position() > record.first_position()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the backup lacks the rows of the bulk import at position={}; use a later "
                        "backup, or --to-position {}",
                        record.first_position(), record.first_position() - 1);
    }
    *record.mutable_write()->mutable_update_manifest() =
        manifest::make_update(*restored, copy_changes_without_builds(*original, *restored));
    RETURN_IF_ERROR(apply_manifest_record(record, restored));
    return visit_record(std::move(record));
  };
  const Status status =
      records_->visit_records({records_->get_position(), backup_position_}, rewrite_record);
  return has_reached_time ? Status() : status;
}

Status BackupContinuation::copy_records(archive::Archive& target,
                                        const std::function<Status()>& check_target) const {
  ChunkWriter writer([&](const pb::RecordList& chunk) {
    RETURN_IF_ERROR(check_target());
    return target.write_chunk(chunk).status();
  });
  RETURN_IF_ERROR(visit_records(INT64_MAX, std::bind_front(&ChunkWriter::add_record, &writer)));
  return writer.finish_chunk();
}

}  // namespace kestrel::backup
