#include "tools/backup/lost_store.h"

#include <spdlog/spdlog.h>

#include "base/mutex.h"
#include "base/parallel.h"
#include "cluster/archive/checkpoint.h"
#include "cluster/archive/checkpoint_needs.h"
#include "cluster/archive/markers.h"
#include "cluster/archive/record_history.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/update.h"

namespace kestrel::backup {
namespace {

using archive::ChunkRange;

constexpr std::size_t kCopiedChunkBytes = 16 << 20;
constexpr std::chrono::seconds kRangeProgressInterval{10};

// Any other error says nothing about the object, and must end the restore.
bool is_damage(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsNotFound(status);
}

std::string format_copied_part_key(int index) {
  return fmt::format("{}{:06}", archive::kRestoredPartKeyPrefix, index);
}

Status make_gap_error(ChunkRange gap, const Status& cause) {
  return make_error(StatusCode::kDataLoss, "the input lacks the positions {} to {}: {}",
                    gap.after_position + 1, gap.last_position, get_message(cause));
}

Status check_feature_level(const pb::Manifest& stored) {
  if (stored.feature_level() <= manifest::kFeatureLevel) return {};
  return make_error(StatusCode::kUnimplemented,
                    "the input needs a later release: feature_level={} supported={}",
                    stored.feature_level(), manifest::kFeatureLevel);
}

}  // namespace

Result<std::unique_ptr<LostStore>> LostStore::open(std::shared_ptr<store::ObjectStore> store,
                                                   std::optional<LogPosition> max_position) {
  std::unique_ptr<LostStore> lost(new LostStore(std::move(store)));
  RETURN_IF_ERROR(lost->read_head(max_position));
  RETURN_IF_ERROR(lost->archive_.refresh_listing());
  for (const ChunkRange range : lost->archive_.list_overlapping_chunks({UINT64_MAX, 0}))
    lost->object_starts_.insert(range.after_position);
  for (const archive::TailKey& key : lost->tail_keys_)
    lost->object_starts_.insert(key.range.after_position);
  RETURN_IF_ERROR(lost->select_checkpoint());
  RETURN_IF_ERROR(lost->replay_manifest());
  return lost;
}

Status LostStore::read_head(std::optional<LogPosition> max_position) {
  ASSIGN_OR_RETURN(tail_keys_, archive::list_tail_keys(*store_));
  Status head_error;
  for (const archive::TailKey& key : std::vector(tail_keys_.rbegin(), tail_keys_.rend())) {
    const Result<pb::TailObject> tail = archive::read_tail_object(*store_, key);
    if (is_damage(tail.status())) {
      head_error.Update(tail.status());
      continue;
    }
    RETURN_IF_ERROR(tail.status());
    const LogPosition position = key.range.last_position;
    if (!head_error.ok() && max_position.value_or(UINT64_MAX) > position) {
      return make_error(StatusCode::kDataLoss,
                        "the input's newest records are damaged: {}; give them up with "
                        "--to-position {}",
                        get_message(head_error), position);
    }
    if (max_position.value_or(position) > position) {
      return make_error(StatusCode::kOutOfRange, "the input ends at position={}, before {}",
                        position, *max_position);
    }
    history_ = archive::truncate_history(tail->history(), max_position.value_or(position));
    return {};
  }
  RETURN_IF_ERROR(head_error);
  return make_error(StatusCode::kFailedPrecondition,
                    "the store at url={} has no object under {}, which a cluster writes from "
                    "feature_level={} on; restore a backup",
                    store_->get_url(), archive::kTailKeyPrefix, manifest::kCheckpointLevel);
}

// A checkpoint only saves the replay of earlier records, so an unusable one is passed over.
Status LostStore::select_checkpoint() {
  ASSIGN_OR_RETURN(std::vector<std::string> keys, archive::list_checkpoint_keys(*store_));
  std::ranges::reverse(keys);
  const auto read_candidate = [&](const std::string& key) -> Status {
    ASSIGN_OR_RETURN(pb::Checkpoint checkpoint, archive::read_checkpoint(*store_, key));
    const pb::RecordHistory& history = checkpoint.history();
    if (archive::find_common_position(history, history_) < history.last_position()) return {};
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
  const auto refuse_gap = [](ChunkRange gap, const Status& cause) {
    return make_error(StatusCode::kDataLoss, "{}; give up the rest with --to-position {}",
                      get_message(make_gap_error(gap, cause)), gap.after_position);
  };
  RETURN_IF_ERROR(visit_records({get_position(), position}, apply_record, refuse_gap));
  if (position == 0) {
    return make_error(StatusCode::kOutOfRange, "no record ends at or before position={}",
                      get_position());
  }
  history_ = archive::truncate_history(std::move(history_), position);
  manifest_ = *current;
  manifest_.clear_jobs();
  manifest_.clear_pins();
  return {};
}

pb::BackupDescriptor LostStore::make_descriptor() const {
  pb::BackupDescriptor descriptor;
  descriptor.set_position(get_position());
  descriptor.set_time_ms(time_ms_);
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

Result<archive::Records> LostStore::read_records_at(LogPosition position) const {
  // The record that contains a position within the history may end after it.
  const auto is_valid = [this](const pb::Record& record) {
    return record.first_position() <= get_position() &&
           record.term() == archive::find_term(history_.term_starts(), record.first_position());
  };
  const auto read_chunk = [&](ChunkRange range) -> Result<archive::Records> {
    ASSIGN_OR_RETURN(pb::RecordList chunk, archive_.read_chunk(range));
    // Only records without a term can differ although both are valid.
    if (chunk.records(0).term() == 0) {
      ASSIGN_OR_RETURN(const auto conflict, archive_.find_conflict(chunk, range, is_valid));
      if (conflict) return conflict->error;
    }
    return std::move(*chunk.mutable_records());
  };
  const auto read_tail = [&](archive::TailKey key) -> Result<archive::Records> {
    ASSIGN_OR_RETURN(pb::TailObject tail, archive::read_tail_object(*store_, key));
    return std::move(*tail.mutable_records());
  };
  std::vector<std::function<Result<archive::Records>()>> readers;
  for (const ChunkRange range : archive_.list_chunks_at(position))
    readers.emplace_back(std::bind_front(read_chunk, range));
  for (const archive::TailKey& key : tail_keys_) {
    if (key.range.after_position < position && position <= key.range.last_position)
      readers.emplace_back(std::bind_front(read_tail, key));
  }
  Status error = absl::NotFoundError("no chunk or tail object holds them");
  for (const auto& read_object : readers) {
    Result<archive::Records> records = read_object();
    if (is_damage(records.status())) {
      error = records.status();
      continue;
    }
    RETURN_IF_ERROR(records.status());
    records->erase(records->begin(),
                   std::ranges::lower_bound(*records, position, {}, &pb::Record::last_position));
    records->erase(std::ranges::find_if_not(*records, is_valid), records->end());
    if (!records->empty()) return records;
  }
  return error;
}

Status LostStore::visit_records(ChunkRange range, const RecordVisitor& visit_record,
                                const GapVisitor& visit_gap) const {
  for (LogPosition position = range.after_position; position < range.last_position;) {
    Result<archive::Records> records = read_records_at(position + 1);
    if (is_damage(records.status())) {
      const auto next = object_starts_.upper_bound(position);
      const LogPosition end_position =
          std::min(range.last_position, next == object_starts_.end() ? UINT64_MAX : *next);
      RETURN_IF_ERROR(visit_gap({end_position, position}, records.status()));
      position = end_position;
      continue;
    }
    RETURN_IF_ERROR(records.status());
    for (pb::Record& record : *records) {
      position = record.last_position();
      if (position > range.last_position) break;
      RETURN_IF_ERROR(visit_record(std::move(record)));
    }
  }
  return {};
}

std::vector<ChunkRange> LostStore::list_ranges() const {
  std::vector<ChunkRange> ranges;
  LogPosition position = 0;
  for (const ChunkRange chunk : archive_.list_overlapping_chunks({get_position(), 0})) {
    if (chunk.last_position == position || chunk.last_position >= get_position()) continue;
    ranges.push_back({chunk.last_position, position});
    position = chunk.last_position;
  }
  ranges.push_back({get_position(), position});
  return ranges;
}

Status LostStore::copy_ranges(const std::vector<ChunkRange>& ranges, archive::Archive& target,
                              std::size_t thread_count, const std::function<Status()>& check_target,
                              const GapVisitor& visit_gap) const {
  Mutex mutex;
  Status first_error;
  Deadline next_progress_at = make_deadline(kRangeProgressInterval);
  const auto copy_range = [&](ChunkRange range) -> Status {
    pb::RecordList chunk;
    std::size_t size_bytes = 0;
    const auto finish_chunk = [&]() -> Status {
      if (chunk.records().empty()) return {};
      size_bytes = 0;
      RETURN_IF_ERROR(check_target());
      return target.write_chunk(std::exchange(chunk, {})).status();
    };
    const auto add_record = [&](pb::Record record) -> Status {
      if (size_bytes >= kCopiedChunkBytes) RETURN_IF_ERROR(finish_chunk());
      size_bytes += record.ByteSizeLong();
      *chunk.add_records() = std::move(record);
      return {};
    };
    RETURN_IF_ERROR(visit_records(range, add_record, [&](ChunkRange gap, const Status& cause) {
      RETURN_IF_ERROR(finish_chunk());
      const MutexLock lock(mutex);
      return visit_gap(gap, cause);
    }));
    return finish_chunk();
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
  // The log also reads the checkpoint's last record, if it restarts during the restore.
  const LogPosition log_position = checkpoint_ ? checkpoint_->history().last_position() - 1 : 0;
  const LogPosition serving_position =
      std::min(log_position, archive::find_serving_position(manifest_));
  const LogPosition replay_position =
      std::min(log_position, archive::find_replay_position(manifest_));
  std::vector<ChunkRange> ranges = list_ranges();
  std::erase_if(ranges, [&](ChunkRange range) { return range.last_position < replay_position; });
  // The cluster can serve without records that only builders read. copy_history reports those.
  return copy_ranges(
      ranges, target, thread_count, check_target, [&](ChunkRange gap, const Status& cause) {
        return gap.last_position > serving_position ? make_gap_error(gap, cause) : Status();
      });
}

Status LostStore::copy_history(archive::Archive& target, std::size_t thread_count) const {
  RETURN_IF_ERROR(target.refresh_listing());
  const std::vector<ChunkRange> gaps = target.list_gaps(get_position());
  std::vector<ChunkRange> ranges = list_ranges();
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
