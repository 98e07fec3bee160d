#include "cluster/archive/archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "cluster/archive/envelope.h"
#include "cluster/archive/log_marker.h"
#include "cluster/record/redaction.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kChunkMagic = "KLCH";
constexpr std::size_t kMaxCachedChunkCount = 8;

Result<std::string> encode_chunk(const pb::RecordList& chunk) {
  if (holds_range(chunk.records(), get_range(chunk))) return encode_envelope(kChunkMagic, chunk);
  return make_error(StatusCode::kInternal, "the records for key={} are not consecutive",
                    get_range(chunk).get_key());
}

// Returns nullptr if `chunk` has no record at `position` that satisfies `is_valid`.
const pb::Record* find_valid_record(const pb::RecordList& chunk, LogPosition position,
                                    const Archive::RecordPredicate& is_valid) {
  const auto record = std::partition_point(
      chunk.records().begin(), chunk.records().end(),
      [&](const pb::Record& other) { return other.last_position() < position; });
  if (record == chunk.records().end() || record->first_position() > position) return nullptr;
  return !is_valid || is_valid(*record) ? &*record : nullptr;
}

// Returns the first valid record of `chunk` in `range` that differs from a valid one of `other`.
const pb::Record* find_differing_record(const pb::RecordList& chunk, const pb::RecordList& other,
                                        ChunkRange range,
                                        const Archive::RecordPredicate& is_valid) {
  for (const pb::Record& record : chunk.records()) {
    if (record.last_position() <= range.after_position) continue;
    if (record.first_position() > range.last_position) break;
    for (const LogPosition position : {record.first_position(), record.last_position()}) {
      const pb::Record* other_record = find_valid_record(other, position, is_valid);
      if (other_record && !record::are_same_record(*other_record, record) && is_valid(record))
        return &record;
    }
  }
  return nullptr;
}

}  // namespace

std::string ChunkRange::get_key() const {
  return fmt::format("{}{:020}-{:020}", kChunkKeyPrefix, after_position + 1, last_position);
}

bool holds_range(const Records& records, ChunkRange range) {
  LogPosition position = range.after_position;
  for (const pb::Record& record : records) {
    if (record.first_position() != position + 1) return false;
    position = record.last_position();
  }
  return position == range.last_position;
}

ChunkRange get_range(const pb::RecordList& chunk) {
  return {.last_position = chunk.records().rbegin()->last_position(),
          .after_position = chunk.records(0).first_position() - 1};
}

std::optional<ChunkRange> parse_chunk_key(const std::string& key) {
  if (!key.starts_with(kChunkKeyPrefix)) return std::nullopt;
  const std::pair<std::string, std::string> bounds =
      absl::StrSplit(key.substr(std::strlen(kChunkKeyPrefix)), '-');
  ChunkRange range;
  if (!absl::SimpleAtoi(bounds.first, &range.after_position) ||
      !absl::SimpleAtoi(bounds.second, &range.last_position)) {
    return std::nullopt;
  }
  --range.after_position;
  return range;
}

Result<pb::RecordList> read_referenced_chunk(store::ObjectStore& store,
                                             const pb::ObjectReference& reference) {
  pb::RecordList chunk;
  RETURN_IF_ERROR(read_referenced_object(store, kChunkMagic, reference, chunk));
  return chunk;
}

Result<pb::ObjectReference> write_referenced_chunk(store::ObjectStore& store,
                                                   const std::string& key,
                                                   const pb::RecordList& chunk) {
  ASSIGN_OR_RETURN(const std::string bytes, encode_chunk(chunk));
  RETURN_IF_ERROR(store.put_object(key, bytes));
  pb::ObjectReference reference;
  reference.set_key(key);
  reference.set_size_bytes(bytes.size());
  reference.set_checksum(compute_checksum(bytes));
  return reference;
}

Result<pb::ObjectReference> Archive::write_chunk(const pb::RecordList& chunk) {
  const ChunkRange range = get_range(chunk);
  ASSIGN_OR_RETURN(pb::ObjectReference reference,
                   write_referenced_chunk(*store_, range.get_key(), chunk));
  const std::lock_guard lock(mutex_);
  ranges_.insert(range);
  return reference;
}

Status Archive::create_chunk(const pb::RecordList& chunk) {
  ASSIGN_OR_RETURN(const std::string bytes, encode_chunk(chunk));
  RETURN_IF_ERROR(store_->create_object(get_range(chunk).get_key(), bytes));
  const std::lock_guard lock(mutex_);
  ranges_.insert(get_range(chunk));
  return {};
}

Status Archive::rewrite_chunk(const pb::RecordList& chunk) {
  const std::string key = get_range(chunk).get_key();
  const std::string copy_key = kRewrittenChunkKeyPrefix + key.substr(std::strlen(kChunkKeyPrefix));
  ASSIGN_OR_RETURN(const std::string bytes, encode_chunk(chunk));
  RETURN_IF_ERROR(put_verified_object(*store_, copy_key, bytes));
  RETURN_IF_ERROR(put_verified_object(*store_, key, bytes));
  return store_->delete_object(copy_key);
}

Status Archive::finish_rewrites() {
  ASSIGN_OR_RETURN(const auto copies, store_->list_objects(kRewrittenChunkKeyPrefix));
  for (const store::ObjectInfo& copy : copies) {
    const std::optional<ChunkRange> range =
        parse_chunk_key(kChunkKeyPrefix + copy.key.substr(std::strlen(kRewrittenChunkKeyPrefix)));
    if (!range) continue;
    if (const Status status = read_chunk(*range).status(); absl::IsDataLoss(status)) {
      ASSIGN_OR_RETURN(const std::string bytes, store_->get_object(copy.key));
      pb::RecordList chunk;
      if (decode_envelope(kChunkMagic, copy.key, bytes, chunk).ok())
        RETURN_IF_ERROR(put_verified_object(*store_, range->get_key(), bytes));
    } else if (!absl::IsNotFound(status)) {
      RETURN_IF_ERROR(status);
      RETURN_IF_ERROR(sync_chunk(*range));
    }
    RETURN_IF_ERROR(store_->delete_object(copy.key));
  }
  return {};
}

Result<pb::RecordList> Archive::read_chunk(ChunkRange range) {
  const std::string key = range.get_key();
  ASSIGN_OR_RETURN(const std::string bytes, store_->get_object(key));
  pb::RecordList chunk;
  RETURN_IF_ERROR(decode_envelope(kChunkMagic, key, bytes, chunk));
  if (!chunk.records().empty() && holds_range(chunk.records(), range)) return chunk;
  return make_error(StatusCode::kDataLoss, "the records do not match their key={}", key);
}

Status Archive::delete_chunk(ChunkRange range) {
  RETURN_IF_ERROR(store_->delete_object(range.get_key()));
  const std::lock_guard lock(mutex_);
  ranges_.erase(range);
  return {};
}

Status Archive::check_log_id(std::int64_t log_id, bool is_upgraded_log) {
  ASSIGN_OR_RETURN(const bool is_match,
                   match_log_marker(*store_, log_id, /*is_open=*/true, is_upgraded_log));
  if (is_match) return {};
  return make_error(StatusCode::kFailedPrecondition, "the archive is not that of log_id={}",
                    log_id);
}

Result<std::shared_ptr<const pb::RecordList>> Archive::load_chunk_at(
    LogPosition position, const RecordPredicate& is_valid) {
  {
    const std::lock_guard lock(mutex_);
    for (const auto& chunk : cached_chunks_) {
      if (find_valid_record(*chunk, position, is_valid)) return chunk;
    }
  }
  Status error =
      make_error(StatusCode::kNotFound, "the archive has no chunk with position={}", position);
  std::set<ChunkRange> tried_ranges;
  for (const bool must_refresh : {false, true}) {
    if (must_refresh) RETURN_IF_ERROR(refresh_listing());
    for (const ChunkRange range : list_chunks_at(position)) {
      if (!tried_ranges.insert(range).second) continue;
      Result<pb::RecordList> chunk = read_chunk(range);
      if (absl::IsNotFound(chunk.status())) continue;
      if (chunk.ok() && !find_valid_record(*chunk, position, is_valid)) {
        chunk = make_error(StatusCode::kDataLoss, "position={} of key={} is not this log's record",
                           position, range.get_key());
      }
      const std::lock_guard lock(mutex_);
      if (chunk.ok()) {
        if (cached_chunks_.size() == kMaxCachedChunkCount) cached_chunks_.pop_front();
        return cached_chunks_.emplace_back(std::make_shared<pb::RecordList>(*std::move(chunk)));
      }
      error = chunk.status();
      if (!absl::IsDataLoss(error) && !absl::IsUnknown(error)) return error;
      rejected_ranges_.insert(range);
    }
  }
  return error;
}

Result<std::optional<RecordConflict>> Archive::find_conflict(const pb::RecordList& chunk,
                                                             ChunkRange range,
                                                             const RecordPredicate& is_valid) {
  std::optional<RecordConflict> conflict;
  for (const ChunkRange other_range : list_overlapping_chunks(range)) {
    if (other_range == get_range(chunk)) continue;
    const Result<pb::RecordList> other = read_chunk(other_range);
    if (absl::IsNotFound(other.status()) || absl::IsDataLoss(other.status())) continue;
    RETURN_IF_ERROR(other.status());
    const pb::Record* record = find_differing_record(chunk, *other, range, is_valid);
    if (record == nullptr) continue;
    range.last_position = record->first_position() - 1;
    conflict = {
        record->first_position(),
        make_error(StatusCode::kDataLoss,
                   "key={} and key={} hold different records at position={}; delete the "
                   "one that was written before `kestrel recover-log`",
                   get_range(chunk).get_key(), other_range.get_key(), record->first_position())};
    const std::lock_guard lock(mutex_);
    rejected_ranges_.insert({get_range(chunk), other_range});
    cached_chunks_.clear();
  }
  return conflict;
}

void Archive::reject_chunk(ChunkRange range) {
  const std::lock_guard lock(mutex_);
  rejected_ranges_.insert(range);
}

std::set<ChunkRange> Archive::take_rejected_chunks() {
  const std::lock_guard lock(mutex_);
  return std::exchange(rejected_ranges_, {});
}

Status Archive::refresh_listing() {
  ASSIGN_OR_RETURN(const auto objects, store_->list_objects(kChunkKeyPrefix));
  std::set<ChunkRange> ranges;
  for (const store::ObjectInfo& object : objects) {
    if (const auto range = parse_chunk_key(object.key)) ranges.insert(*range);
  }
  const std::lock_guard lock(mutex_);
  ranges_ = std::move(ranges);
  return {};
}

std::vector<ChunkRange> Archive::list_chunks_at(LogPosition position) const {
  if (position == 0) return {};
  return list_overlapping_chunks({.last_position = position, .after_position = position - 1});
}

std::vector<ChunkRange> Archive::list_overlapping_chunks(ChunkRange range) const {
  const std::lock_guard lock(mutex_);
  std::vector<ChunkRange> ranges;
  std::copy_if(ranges_.lower_bound({.last_position = range.after_position + 1}), ranges_.end(),
               std::back_inserter(ranges),
               [&](ChunkRange other) { return other.after_position < range.last_position; });
  return ranges;
}

bool Archive::has_chunk(ChunkRange range) const {
  const std::lock_guard lock(mutex_);
  return ranges_.contains(range);
}

std::optional<ChunkRange> Archive::find_next_chunk(ChunkRange previous) const {
  const std::lock_guard lock(mutex_);
  const auto range = ranges_.upper_bound(previous);
  return range == ranges_.end() ? std::nullopt : std::optional(*range);
}

std::vector<ChunkRange> Archive::list_gaps(LogPosition last_position,
                                           LogPosition after_position) const {
  const std::lock_guard lock(mutex_);
  std::vector<ChunkRange> gaps;
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    if (range->last_position <= after_position) break;
    if (range->last_position < last_position) gaps.push_back({last_position, range->last_position});
    last_position = std::min(last_position, range->after_position);
  }
  if (last_position > after_position) gaps.push_back({last_position, after_position});
  std::ranges::reverse(gaps);
  return gaps;
}

}  // namespace kestrel::archive
