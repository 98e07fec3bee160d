#include "tools/backup/lost_store.h"

#include <spdlog/spdlog.h>

#include "base/mutex.h"
#include "base/parallel.h"
#include "cluster/archive/checkpoint.h"
#include "cluster/archive/checkpoint_needs.h"
#include "cluster/archive/markers.h"
#include "cluster/archive/record_history.h"
#include "cluster/manifest/expiry.h"
#include "cluster/manifest/update.h"
#include "tools/backup/chunk_writer.h"
#include "tools/backup/erased_records.h"

namespace kestrel::backup {
namespace {

using archive::ChunkRange;

constexpr std::chrono::seconds kRangeProgressInterval{10};

std::string format_copied_part_key(int index) {
  return fmt::format("{}{:06}", archive::kRestoredPartKeyPrefix, index);
}

}  // namespace

Result<std::unique_ptr<LostStore>> LostStore::open(std::shared_ptr<store::ObjectStore> store,
                                                   std::optional<LogPosition> max_position) {
  ASSIGN_OR_RETURN(auto records, StoredRecords::open(store, max_position));
  std::unique_ptr<LostStore> lost(new LostStore(std::move(store), std::move(records)));
  RETURN_IF_ERROR(lost->select_checkpoint());
  const Status status = lost->replay_manifest();
  if (!status.ok()) return lost->explain_replay_error(status);
  RETURN_IF_ERROR(check_records_not_erased(
      *lost->records_,
      std::min(lost->get_log_position(), manifest::find_replay_position(lost->manifest_))));
  return lost;
}

// A checkpoint only saves the replay of earlier records, so an unusable one is passed over.
Status LostStore::select_checkpoint() {
  ASSIGN_OR_RETURN(std::vector<std::string> keys, archive::list_checkpoint_keys(*store_));
  std::ranges::reverse(keys);
  const auto read_candidate = [&](const std::string& key) -> Status {
    ASSIGN_OR_RETURN(pb::Checkpoint checkpoint, archive::read_checkpoint(*store_, key));
    const pb::RecordHistory& history = checkpoint.history();
    if (archive::find_common_position(history, records_->get_history()) < history.last_position())
      return {};
    RETURN_IF_ERROR(check_feature_level(checkpoint.manifest()));
    for (const pb::ObjectReference& part : checkpoint.parts())
      RETURN_IF_ERROR(archive::read_checkpoint_part(*store_, part).status());
    checkpoint_ = std::move(checkpoint);
    return {};
  };
  for (const std::string& key : keys) {
    const Status status = read_candidate(key);
    if (checkpoint_) return {};
    if (!is_damage(status)) RETURN_IF_ERROR(status);
    if (!status.ok()) spdlog::warn("ignoring a damaged checkpoint: {}", get_message(status));
  }
  spdlog::info("the input has no checkpoint for position={}, so its whole log is replayed",
               get_position());
  return {};
}

Status LostStore::explain_replay_error(Status error) const {
  if (checkpoint_ || !absl::IsDataLoss(error)) return error;
  const pb::Checkpoint last = archive::read_last_checkpoint(*store_).value_or(pb::Checkpoint());
  if (last.manifest().expired_position() == 0) return error;
  const LogPosition position = last.history().last_position();
  if (get_position() >= position) {
    return make_error(StatusCode::kDataLoss,
                      "the input's checkpoint at position={} is unusable, and the records that it "
                      "replaces have expired; restore a backup",
                      position);
  }
  return make_error(StatusCode::kOutOfRange,
                    "the input's records up to position={} have expired, so it restores only the "
                    "positions from {} on; an earlier one needs a backup, and --archive",
                    last.manifest().expired_position(), position);
}

// It also reads the checkpoint's last record, if it restarts during the restore.
LogPosition LostStore::get_log_position() const {
  return checkpoint_ ? checkpoint_->history().last_position() - 1 : 0;
}

Status LostStore::replay_manifest() {
  const pb::Checkpoint& checkpoint =
      checkpoint_ ? *checkpoint_ : pb::Checkpoint::default_instance();
  manifest::SharedManifest current = std::make_shared<pb::Manifest>(checkpoint.manifest());
  LogPosition position = checkpoint.history().last_position();
  time_ms_ = checkpoint.time_ms();
  const auto apply_record = [&](const pb::Record& record) -> Status {
    if (record.write().has_update_manifest()) {
      ASSIGN_OR_RETURN(current, manifest::apply_update(current, record.write().update_manifest(),
                                                       record.first_position()));
      RETURN_IF_ERROR(check_feature_level(*current));
    }
    position = record.last_position();
    time_ms_ = record.time_ms();
    return {};
  };
  RETURN_IF_ERROR(records_->visit_records({get_position(), position}, apply_record));
  if (position == 0) {
    return make_error(StatusCode::kOutOfRange, "no record ends at or before position={}",
                      get_position());
  }
  records_->truncate_history(position);
  manifest_ = *current;
  manifest_.clear_jobs();
  manifest_.clear_pins();
  return {};
}

pb::BackupDescriptor LostStore::make_descriptor() const {
  pb::BackupDescriptor descriptor;
  descriptor.set_position(get_position());
  descriptor.set_time_ms(time_ms_);
  descriptor.set_embedding_model(records_->get_embedding_model());
  if (!checkpoint_) return descriptor;
  pb::Checkpoint& copy = *descriptor.mutable_checkpoint() = *checkpoint_;
  for (int index = 0; index < copy.parts_size(); ++index)
    copy.mutable_parts(index)->set_key(format_copied_part_key(index));
  return descriptor;
}

Status LostStore::copy_checkpoint(store::ObjectStore& target) const {
  for (int index = 0; checkpoint_ && index < checkpoint_->parts_size(); ++index) {
    ASSIGN_OR_RETURN(const auto part,
                     archive::read_checkpoint_part(*store_, checkpoint_->parts(index)));
    RETURN_IF_ERROR(
        archive::write_checkpoint_part(target, format_copied_part_key(index), part).status());
  }
  return {};
}

Status LostStore::copy_ranges(const std::vector<ChunkRange>& ranges, archive::Archive& target,
                              std::size_t thread_count, const std::function<Status()>& check_target,
                              const GapVisitor& visit_gap) const {
  Mutex mutex;
  Status first_error;
  Deadline next_progress_at = make_deadline(kRangeProgressInterval);
  const auto copy_range = [&](ChunkRange range) -> Status {
    ChunkWriter writer([&](const pb::RecordList& chunk) {
      RETURN_IF_ERROR(check_target());
      return target.write_chunk(chunk).status();
    });
    const auto skip_gap = [&](ChunkRange gap, const Status& cause) {
      RETURN_IF_ERROR(writer.finish_chunk());
      const MutexLock lock(mutex);
      return visit_gap(gap, cause);
    };
    RETURN_IF_ERROR(records_->visit_records(
        range, std::bind_front(&ChunkWriter::add_record, &writer), skip_gap));
    return writer.finish_chunk();
  };
  run_in_parallel(thread_count, ranges.size(), 1, [&](std::size_t index, auto, auto) {
    {
      const MutexLock lock(mutex);
      if (!first_error.ok()) return;
      if (Clock::now() >= next_progress_at) {
        spdlog::info("copying log chunk {} of {}", index + 1, ranges.size());
        next_progress_at = make_deadline(kRangeProgressInterval);
      }
    }
    const Status status = copy_range(ranges[index]);
    const MutexLock lock(mutex);
    first_error.Update(status);
  });
  return first_error;
}

Status LostStore::copy_recent_records(archive::Archive& target, std::size_t thread_count,
                                      const std::function<Status()>& check_target) const {
  const LogPosition log_position = get_log_position();
  const LogPosition serving_position =
      std::min(log_position, archive::find_serving_position(manifest_));
  const LogPosition replay_position =
      std::min(log_position, manifest::find_replay_position(manifest_));
  std::vector<ChunkRange> ranges = records_->list_ranges(get_expired_position());
  std::erase_if(ranges, [&](ChunkRange range) { return range.last_position < replay_position; });
  // The cluster can serve without records that only builders read. copy_history reports those.
  return copy_ranges(
      ranges, target, thread_count, check_target, [&](ChunkRange gap, const Status& cause) {
        return gap.last_position > serving_position ? make_gap_error(gap, cause) : Status();
      });
}

Status LostStore::copy_history(archive::Archive& target, std::size_t thread_count) const {
  RETURN_IF_ERROR(target.refresh_listing());
  // The running cluster may have expired and erased records since. It deletes a chunk only after a
  // checkpoint has its expiry.
  const pb::Checkpoint last =
      archive::read_last_checkpoint(target.get_store()).value_or(pb::Checkpoint());
  const std::vector<ChunkRange> gaps = target.list_gaps(
      get_position(), std::max(get_expired_position(), last.manifest().expired_position()));
  std::vector<ChunkRange> ranges = records_->list_ranges(get_expired_position());
  std::erase_if(ranges, [&](ChunkRange range) {
    const auto gap =
        std::ranges::upper_bound(gaps, range.after_position, {}, &ChunkRange::last_position);
    return gap == gaps.end() || gap->after_position >= range.last_position;
  });
  // Builders and repairs need the newest ones first.
  std::ranges::reverse(ranges);
  Status gap_error;
  RETURN_IF_ERROR(copy_ranges(ranges, target, thread_count, absl::OkStatus,
                              [&](ChunkRange gap, const Status& cause) {
                                gap_error.Update(make_gap_error(gap, cause));
                                return Status();
                              }));
  return gap_error;
}

}  // namespace kestrel::backup
