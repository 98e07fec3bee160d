#include "roles/log/archive/record_reader.h"

#include <numeric>

#include "cluster/record/redaction.h"
#include "roles/log/archive/tail_cache.h"

namespace kestrel::log {
namespace {

void erase_records_through(LogPosition position, std::vector<pb::Record>& records) {
  std::erase_if(records, [&](const auto& record) { return record.last_position() <= position; });
}

std::vector<pb::Record> redact_records(const RecordIndex& index, std::vector<pb::Record> records) {
  const record::ErasureSet erasures = index.get_erasures();
  for (pb::Record& record : records) record::redact_record(erasures, record);
  return records;
}

}  // namespace

Status RecordReader::append_entries(const pb::IndexBlock& block, replica::EntryIndex index,
                                    std::vector<replica::CommittedEntry>& entries) const {
  while (index <= block.last_entry_index()) {
    auto result = replica_.read_entries(index, block.command_bytes());
    if (absl::IsDataLoss(result.status()) && is_skipped_entry(block, index)) {
      ++index;
      continue;
    }
    ASSIGN_OR_RETURN(auto batch, std::move(result));
    if (batch.empty())
      return make_error(StatusCode::kUnavailable, "index={} is not applied", index);
    batch.resize(std::min<std::size_t>(batch.size(), block.last_entry_index() + 1 - index));
    index += batch.size();
    std::move(batch.begin(), batch.end(), std::back_inserter(entries));
  }
  return {};
}

Result<std::vector<replica::CommittedEntry>> RecordReader::read_entries(
    const pb::IndexBlock& block, replica::EntryIndex index) const {
  std::vector<replica::CommittedEntry> entries;
  RETURN_IF_ERROR(append_entries(block, index, entries));
  return entries;
}

Result<std::vector<pb::Record>> RecordReader::read_partial_block() const {
  const replica::EntryIndex first_index = replica_.get_status().first_index;
  const auto [block, image_count] = index_.find_block_and_image_count(first_index);
  if (!block || block->first_entry_index() >= first_index) return std::vector<pb::Record>();
  ASSIGN_OR_RETURN(const auto entries, read_entries(*block, first_index));
  ASSIGN_OR_RETURN(std::vector<pb::Record> records,
                   derive_last_records(*block, entries, image_count, block->restored_time_ms()));
  if (block->has_restored_time_ms() || records.front().time_ms() == block->last_time_ms())
    return records;
  ASSIGN_OR_RETURN(const TimeMs min_time_ms, find_archived_min_time_ms(records));
  return derive_last_records(*block, entries, image_count, min_time_ms);
}

bool RecordReader::is_partial_block_archived() const {
  const replica::EntryIndex first_index = replica_.get_status().first_index;
  const auto block_and_count = index_.find_block_and_image_count(first_index);
  const RecordIndex::Block& block = block_and_count.first;
  if (!block) return false;
  // The entries after the last unreadable one show their positions.
  replica::EntryIndex suffix_index = block->last_entry_index() + 1;
  LogPosition position = block->last_position();
  for (replica::EntryIndex low_index = first_index; low_index < suffix_index;) {
    const replica::EntryIndex index = std::midpoint(low_index, suffix_index);
    const auto entries = read_entries(*block, index);
    const auto records = entries.ok()
                             ? derive_last_records(*block, *entries, block_and_count.second,
                                                   block->restored_time_ms())
                             : entries.status();
    if (records.ok()) {
      suffix_index = index;
      position = records->front().first_position() - 1;
    } else {
      low_index = index + 1;
    }
  }
  for (LogPosition last_position = position; last_position < block->last_position();) {
    const auto records = read_archived_records(last_position);
    if (!records.ok()) return false;
    last_position = records->back().last_position();
  }
  // Each of the other entries may hold one of the preceding records, and become readable again.
  for (; suffix_index > first_index && position > block->previous_position(); --suffix_index) {
    const auto records = read_archived_records(position - 1);
    if (!records.ok()) return false;
    position = records->front().first_position() - 1;
  }
  return true;
}

Result<std::vector<pb::Record>> RecordReader::read_records_before_damage(
    LogPosition after_position) const {
  auto local_records = read_local_records(after_position);
  if (!absl::IsDataLoss(local_records.status())) return local_records;
  const RecordIndex::Block block = index_.find_block_by_position(after_position + 1);
  std::vector<replica::CommittedEntry> entries;
  append_entries(*block, block->first_entry_index(), entries).IgnoreError();
  std::vector<pb::Record> records = derive_first_records(*block, entries);
  erase_records_through(after_position, records);
  return redact_records(index_, std::move(records));
}

Result<TimeMs> RecordReader::find_archived_min_time_ms(std::span<const pb::Record> records) const {
  const LogPosition first_position = records.front().first_position();
  for (LogPosition position = first_position - 1; position <= records.back().last_position();) {
    const auto archived = read_archived_records(position - 1);
    if (archived.ok()) {
      const TimeMs time_ms = archived->front().time_ms();
      if (position <= first_position) return time_ms;
      // A later record that has its entry's time says nothing about those before it.
      const auto derived =
          std::ranges::lower_bound(records, position, {}, &pb::Record::last_position);
      return time_ms > derived->time_ms() ? time_ms : 0;
    }
    const Status& error = archived.status();
    if (!absl::IsNotFound(error) && !absl::IsDataLoss(error) && !absl::IsUnknown(error))
      return error;
    // Continues at the first position of the next chunk.
    const auto chunks = archive_.list_chunks_at(position);
    const LogPosition end_position = chunks.empty() ? position : chunks.back().last_position;
    const auto next = archive_.find_next_chunk({end_position, UINT64_MAX});
    if (!next) break;
    position = std::max(end_position, next->after_position) + 1;
  }
  return 0;
}

Result<std::vector<pb::Record>> RecordReader::read_local_records(LogPosition after_position) const {
  const RecordIndex::Block block = index_.find_block_by_position(after_position + 1);
  if (!block)
    return make_error(StatusCode::kUnavailable, "position={} is not applied", after_position + 1);
  if (block->previous_position() > after_position) {
    return make_error(StatusCode::kOutOfRange, "position={} precedes the restored checkpoint",
                      after_position + 1);
  }
  const auto entries = read_entries(*block, block->first_entry_index());
  std::vector<pb::Record> records;
  if (entries.ok()) {
    ASSIGN_OR_RETURN(records, derive_records(*block, *entries));
  } else {
    // The files may still hold an abandoned entry, which is corrupt.
    const replica::EntryIndex first_index = replica_.get_status().first_index;
    if (block->first_entry_index() >= first_index || block->last_entry_index() < first_index)
      return entries.status();
    ASSIGN_OR_RETURN(records, read_partial_block());
    if (records.empty() || records.front().first_position() > after_position + 1 ||
        records.back().last_position() <= after_position)
      return entries.status();
  }
  erase_records_through(after_position, records);
  return redact_records(index_, std::move(records));
}

Result<std::vector<pb::Record>> RecordReader::read_records(LogPosition after_position) const {
  auto local_records = read_local_records(after_position);
  if (local_records.ok() || absl::IsUnavailable(local_records.status())) return local_records;
  auto records = read_archived_records(after_position);
  if (records.ok()) return records;
  const bool is_lost =
      (absl::IsOutOfRange(local_records.status()) || absl::IsDataLoss(local_records.status())) &&
      (absl::IsDataLoss(records.status()) || absl::IsNotFound(records.status()));
  return make_error(is_lost ? StatusCode::kDataLoss : StatusCode::kUnavailable, "{}; {}",
                    get_message(local_records.status()), get_message(records.status()));
}

Result<std::vector<pb::Record>> RecordReader::read_archived_records(
    LogPosition after_position) const {
  ASSIGN_OR_RETURN(const auto chunk,
                   archive_.load_chunk_at(after_position + 1,
                                          std::bind_front(&RecordIndex::matches_record, &index_)));
  std::vector<pb::Record> records;
  std::size_t size_bytes = 0;
  LogPosition last_position = after_position;
  for (const pb::Record& record : chunk->records()) {
    if (record.last_position() <= after_position) continue;
    if (!index_.matches_record(record)) break;
    last_position = record.last_position();
    size_bytes += records.emplace_back(record).ByteSizeLong();
    if (size_bytes >= kMaxResponseBytes) break;
  }
  ASSIGN_OR_RETURN(const auto conflict, find_conflict(*chunk, {last_position, after_position}));
  if (conflict) {
    std::erase_if(records, [&](const pb::Record& record) {
      return record.first_position() >= conflict->first_position;
    });
    if (records.empty()) return conflict->error;
  }
  return redact_records(index_, std::move(records));
}

Result<std::optional<archive::RecordConflict>> RecordReader::find_conflict(
    const pb::RecordList& chunk, archive::ChunkRange range) const {
  // Once a record has a term, all later ones have.
  if (range.after_position >= range.last_position || chunk.records(0).term() != 0)
    return std::nullopt;
  return archive_.find_conflict(chunk, range,
                                std::bind_front(&RecordIndex::matches_record, &index_));
}

Result<LogPosition> RecordReader::find_position_before(TimeMs time_ms,
                                                       archive::ChunkRange retained) const {
  const RecordIndex::Block block = index_.find_block_by_time(time_ms);
  if (!block) return retained.last_position;
  LogPosition position = std::max(block->previous_position(), retained.after_position);
  // No block describes the records of a restored checkpoint, so they are bisected.
  if (block->previous_time_ms() >= time_ms) {
    LogPosition end_position = std::exchange(position, retained.after_position);
    while (position < end_position) {
      ASSIGN_OR_RETURN(const auto records, read_records(std::midpoint(position, end_position)));
      if (records.front().time_ms() < time_ms) {
        position = records.front().last_position();
      } else {
        end_position = records.front().first_position() - 1;
      }
    }
    return position;
  }
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<pb::Record> records, read_records(position));
    for (const pb::Record& record : records) {
      if (record.time_ms() >= time_ms) return std::min(position, retained.last_position);
      position = record.last_position();
    }
  }
}

}  // namespace kestrel::log
