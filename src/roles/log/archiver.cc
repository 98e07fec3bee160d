#include "roles/log/archiver.h"

#include <spdlog/spdlog.h>

#include <limits>

namespace kestrel::log {
namespace {

using archive::ChunkRange;

bool ends_with_records(const pb::RecordList& chunk, const pb::RecordList& suffix) {
  return chunk.records_size() >= suffix.records_size() &&
         std::equal(suffix.records().rbegin(), suffix.records().rend(), chunk.records().rbegin(),
                    [](const pb::Record& left, const pb::Record& right) {
                      return left.SerializeAsString() == right.SerializeAsString();
                    });
}

}  // namespace

Archiver::Archiver(config::Settings settings, const LogStateMachine& state_machine,
                   replica::Replica& replica, archive::Archive& archive)
    : settings_(std::move(settings)),
      state_machine_(state_machine),
      replica_(replica),
      archive_(archive),
      reader_(state_machine.get_index(), replica, archive) {}

Result<bool> Archiver::run_step() {
  const bool is_leader = replica_.get_status().is_leader;
  if (!is_leader && !settings_.log_trim) return false;
  applied_position_ = state_machine_.get_summary().state.position;
  trimmed_position_ = reader_.get_trimmed_position(applied_position_);
  archived_position_ = std::max<LogPosition>(archived_position_, trimmed_position_);
  if (is_leader && Clock::now() >= next_scrub_at_) {
    next_scrub_at_ = make_deadline(std::chrono::seconds(settings_.log_scrub_interval_s));
    RETURN_IF_ERROR(scrub_next_chunk());
  }
  return archive_next_chunk(is_leader);
}

// Interpolates within the block that contains `position`.
bool Archiver::has_full_chunk_after(LogPosition position) const {
  for (double size_bytes = 0;;) {
    const auto block = state_machine_.get_index().find_block_by_position(position + 1);
    if (!block) return false;
    size_bytes += static_cast<double>(block->command_bytes()) *
                  (block->last_position() - position) /
                  (block->last_position() - block->previous_position());
    if (size_bytes >= settings_.log_chunk_kb << 10) return true;
    position = block->last_position();
  }
}

Result<bool> Archiver::archive_next_chunk(bool is_leader) {
  std::optional<ChunkRange> range = archive_.find_chunk_at(archived_position_ + 1);
  if (!range) {
    if (!has_full_chunk_after(archived_position_)) return false;
    RETURN_IF_ERROR(archive_.refresh_listing());
    if (archive_.find_chunk_at(archived_position_ + 1)) return true;
    if (!is_leader) return false;
    ASSIGN_OR_RETURN(const pb::RecordList chunk, build_chunk(archived_position_, applied_position_,
                                                             settings_.log_chunk_kb << 10));
    if (chunk.records().empty()) return false;
    RETURN_IF_ERROR(archive_.write_chunk(chunk).status());
    return true;
  }
  if (range->last_position > applied_position_) return false;
  if (settings_.log_trim) {
    ASSIGN_OR_RETURN(const bool is_intact, verify_chunk(*range));
    if (!is_intact) return true;
    const auto block = state_machine_.get_index().find_block_by_position(range->last_position);
    replica_.trim_prefix(block->first_entry_index() - 1);
  }
  archived_position_ = range->last_position;
  return true;
}

Result<pb::RecordList> Archiver::build_chunk(LogPosition after_position,
                                             LogPosition through_position,
                                             std::size_t max_bytes) const {
  pb::RecordList chunk;
  std::size_t size_bytes = 0;
  while (after_position < through_position) {
    ASSIGN_OR_RETURN(std::vector<pb::Record> records, reader_.read_local_records(after_position));
    for (pb::Record& record : records) {
      after_position = record.last_position();
      size_bytes += record.ByteSizeLong();
      *chunk.add_records() = std::move(record);
      if (after_position >= through_position || size_bytes >= max_bytes) return chunk;
    }
  }
  return chunk;
}

Result<bool> Archiver::verify_chunk(ChunkRange range) {
  const Result<pb::RecordList> stored = archive_.read_chunk(range);
  if (!stored.ok() && !absl::IsDataLoss(stored.status()) && !absl::IsNotFound(stored.status())) {
    return stored.status();
  }
  ASSIGN_OR_RETURN(const pb::RecordList local,
                   build_chunk(std::max(range.after_position, trimmed_position_),
                               range.last_position, std::numeric_limits<std::size_t>::max()));
  const bool is_intact = stored.ok() && ends_with_records(*stored, local);
  const bool is_lost = !is_intact && range.after_position < trimmed_position_;
  damaged_ranges_.erase(range);
  if (is_lost) damaged_ranges_.insert(range);
  damaged_chunk_count_ = damaged_ranges_.size();
  if (is_intact) return true;
  if (is_lost) {
    return make_error(StatusCode::kDataLoss,
                      "archive chunk key={} is damaged, and this replica has trimmed its records",
                      range.get_key());
  }
  spdlog::warn("replacing damaged archive chunk key={}", range.get_key());
  RETURN_IF_ERROR(archive_.write_chunk(local).status());
  if (archive::get_range(local) != range) RETURN_IF_ERROR(archive_.delete_chunk(range));
  return false;
}

Status Archiver::scrub_next_chunk() {
  std::optional<ChunkRange> range = archive_.find_next_chunk(scrubbed_range_);
  if (!range || range->last_position > applied_position_) {
    scrubbed_range_ = {};
    return archive_.refresh_listing();
  }
  if (range->after_position > scrubbed_range_.last_position) {
    // Chunks are missing. If their records are still local, archiving resumes at the gap.
    const ChunkRange gap{range->after_position, scrubbed_range_.last_position};
    archived_position_ =
        std::min(archived_position_.load(), std::max(gap.after_position, trimmed_position_));
    if (gap.after_position < trimmed_position_) {
      scrubbed_range_ = gap;
      return verify_chunk({std::min(gap.last_position, trimmed_position_), gap.after_position})
          .status();
    }
  }
  scrubbed_range_ = *range;
  return verify_chunk(*range).status();
}

}  // namespace kestrel::log
