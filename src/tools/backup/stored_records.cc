#include "tools/backup/stored_records.h"

#include "cluster/archive/record_history.h"
#include "cluster/manifest/feature_level.h"

namespace kestrel::backup {

using archive::ChunkRange;

Status make_gap_error(ChunkRange gap, const Status& cause) {
  return make_error(StatusCode::kDataLoss, "the input lacks the positions {} to {}: {}",
                    gap.after_position + 1, gap.last_position, get_message(cause));
}

Status refuse_gap(ChunkRange gap, const Status& cause) {
  return make_error(StatusCode::kDataLoss, "{}; give up the rest with --to-position {}",
                    get_message(make_gap_error(gap, cause)), gap.after_position);
}

Status check_feature_level(const pb::Manifest& stored) {
  if (stored.feature_level() <= manifest::kFeatureLevel) return {};
  return make_error(StatusCode::kUnimplemented,
                    "the input needs a later release: feature_level={} supported={}",
                    stored.feature_level(), manifest::kFeatureLevel);
}

Result<std::unique_ptr<StoredRecords>> StoredRecords::open(
    std::shared_ptr<store::ObjectStore> store, std::optional<LogPosition> max_position) {
  std::unique_ptr<StoredRecords> records(new StoredRecords(std::move(store)));
  RETURN_IF_ERROR(records->read_head(max_position));
  RETURN_IF_ERROR(records->archive_.refresh_listing());
  for (const ChunkRange range : records->archive_.list_overlapping_chunks({UINT64_MAX, 0}))
    records->object_starts_.insert(range.after_position);
  for (const archive::TailKey& key : records->tail_keys_)
    records->object_starts_.insert(key.range.after_position);
  return records;
}

void StoredRecords::truncate_history(LogPosition last_position) {
  history_ = archive::truncate_history(std::move(history_), last_position);
}

Status StoredRecords::read_head(std::optional<LogPosition> max_position) {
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
    head_position_ = position;
    embedding_model_ = tail->embedding_model();
    return {};
  }
  RETURN_IF_ERROR(head_error);
  return make_error(StatusCode::kFailedPrecondition,
                    "the store at url={} has no object under {}, which a cluster writes from "
                    "feature_level={} on; restore a backup",
                    store_->get_url(), archive::kTailKeyPrefix, manifest::kCheckpointLevel);
}

Result<archive::Records> StoredRecords::read_records_at(LogPosition position) const {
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
    Result<pb::TailObject> tail = archive::read_tail_object(*store_, key);
    // A cluster that still runs replaces tail objects with chunks.
    if (absl::IsNotFound(tail.status())) {
      RETURN_IF_ERROR(archive_.refresh_listing());
      const std::vector<ChunkRange> ranges = archive_.list_chunks_at(position);
      if (!ranges.empty()) return read_chunk(ranges.back());
    }
    RETURN_IF_ERROR(tail.status());
    return std::move(*tail->mutable_records());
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

Status StoredRecords::visit_records(ChunkRange range, const RecordVisitor& visit_record,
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

std::vector<ChunkRange> StoredRecords::list_ranges(LogPosition after_position) const {
  std::vector<ChunkRange> ranges;
  LogPosition position = after_position;
  for (const ChunkRange chunk : archive_.list_overlapping_chunks({get_position(), position})) {
    if (chunk.last_position == position || chunk.last_position >= get_position()) continue;
    ranges.push_back({chunk.last_position, position});
    position = chunk.last_position;
  }
  ranges.push_back({get_position(), position});
  return ranges;
}

}  // namespace kestrel::backup
