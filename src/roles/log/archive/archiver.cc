#include "roles/log/archive/archiver.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "cluster/archive/checkpoint.h"
#include "cluster/record/redaction.h"
#include "roles/log/archive/commit_marker.h"

namespace kestrel::log {
namespace {

using archive::ChunkRange;

bool ends_with_records(const pb::RecordList& chunk, const pb::RecordList& suffix) {
  return chunk.records_size() >= suffix.records_size() &&
         std::equal(suffix.records().rbegin(), suffix.records().rend(), chunk.records().rbegin(),
                    record::are_same_record);
}

}  // namespace

Archiver::Archiver(config::Settings settings, const LogStateMachine& state_machine,
                   replica::Replica& replica, archive::Archive& archive)
    : settings_(std::move(settings)),
      state_machine_(state_machine),
      replica_(replica),
      archive_(archive),
      reader_(state_machine.get_index(), replica, archive) {}

Result<bool> Archiver::run_step(Clock::time_point now) {
  status_ = replica_.get_status();
  const LogState state = state_machine_.get_summary().state;
  applied_position_ = state.position;
  expired_position_ = state.manifest->expired_position();
  ASSIGN_OR_RETURN(trimmed_position_, find_local_trimmed_position());
  trimmed_position_ = std::max(trimmed_position_, expired_position_);
  max_trimmed_position_ = find_trimmed_position(status_.max_first_index);
  if (status_.is_recovering) return false;
  if (!status_.is_leader && !settings_.log_trim && max_trimmed_position_ == 0 &&
      damaged_ranges_.empty())
    return false;

  const bool is_scrub_due = now >= next_scrub_at_;
  if (is_scrub_due || trimmed_position_ != checked_position_) RETURN_IF_ERROR(check_listing());
  if (is_scrub_due) rewritten_range_ = {};
  // A chunk that cannot be verified must not stop archiving.
  Status scrub_status = verify_suspect_chunks(is_scrub_due);
  if (is_scrub_due) {
    next_scrub_at_ = now + std::chrono::seconds(settings_.log_scrub_interval_s);
    if (status_.is_leader) scrub_status.Update(scrub_next_chunk());
  }
  // Entries without a record can be trimmed while the position stands still.
  set_archived_position(archived_position_);
  const Result<bool> has_archiving_work = archive_next_chunk();
  if (has_archiving_work.value_or(false)) return true;
  ASSIGN_OR_RETURN(const bool has_work, pass_unreadable_entry());
  if (has_work) return true;
  RETURN_IF_ERROR(has_archiving_work.status());
  RETURN_IF_ERROR(scrub_status);
  return false;
}

// Returns the last position that cannot be read from a log that begins at `first_index`.
LogPosition Archiver::find_trimmed_position(replica::EntryIndex first_index) const {
  const RecordIndex::Block block = state_machine_.get_index().find_block_by_entry(first_index);
  if (!block) return applied_position_;
  return block->first_entry_index() >= first_index ? block->previous_position()
                                                   : block->last_position();
}

// Unlike find_trimmed_position, excludes the remaining records of a partly trimmed block.
Result<LogPosition> Archiver::find_local_trimmed_position() {
  if (partial_block_index_ == status_.first_index) return trimmed_position_;
  partial_block_index_.reset();
  const auto records = reader_.read_partial_block();
  if (!absl::IsDataLoss(records.status())) RETURN_IF_ERROR(records.status());
  // Unreadable entries may become readable again, and be the only copy.
  may_trim_ = records.ok() || (settings_.log_trim && reader_.is_partial_block_archived());
  if (!records.ok() || records->empty()) return find_trimmed_position(status_.first_index);
  partial_block_index_ = status_.first_index;
  return records->front().first_position() - 1;
}

// The current store may return, without what was written to or verified in an outdated copy.
Status Archiver::check_store() {
  Status status = check_store_is_current(archive_.get_store(), status_);
  if (absl::IsFailedPrecondition(status)) {
    replica_.trim_prefix(0);
    archived_position_ = verified_position_ = trimmed_position_;
    next_scrub_at_ = {};
  }
  return status;
}

Status Archiver::check_not_expired(LogPosition position) {
  ASSIGN_OR_RETURN(const auto checkpoint, archive::read_last_checkpoint(archive_.get_store()));
  if (position > checkpoint.manifest().expired_position()) return {};
  return make_error(StatusCode::kUnavailable, "position={} has expired after applied_position={}",
                    position, applied_position_);
}

// Counts the gaps in the trimmed positions, and makes archiving resume at the first other gap.
Status Archiver::check_listing() {
  RETURN_IF_ERROR(check_store());
  RETURN_IF_ERROR(archive_.refresh_listing());
  // Records that only seemed to be trimmed were skipped without a comparison.
  if (trimmed_position_ < checked_position_) archived_position_ = trimmed_position_;
  LogPosition resume_position = std::max<LogPosition>(archived_position_, trimmed_position_);
  const std::vector<ChunkRange> gaps = archive_.list_gaps(resume_position, expired_position_);
  if (!gaps.empty()) RETURN_IF_ERROR(check_not_expired(gaps.front().after_position + 1));
  std::uint64_t missing_count = 0;
  for (const ChunkRange gap : gaps) {
    if (gap.after_position < trimmed_position_) {
      missing_count += std::min(gap.last_position, trimmed_position_) - gap.after_position;
    }
    if (gap.last_position > trimmed_position_) {
      resume_position = std::min(resume_position, std::max(gap.after_position, trimmed_position_));
    }
  }
  if (missing_count > 0) {
    spdlog::error(
        "records are neither in this replica's log nor in the archive: first_position={} "
        "position_count={}",
        gaps.front().after_position + 1, missing_count);
  }
  missing_position_count_ = missing_count;
  first_gap_position_ = missing_count > 0 ? gaps.front().after_position + 1 : kNoGap;
  checked_position_ = trimmed_position_;
  set_archived_position(resume_position);
  return {};
}

void Archiver::set_archived_position(LogPosition position) {
  archived_position_ = position;
  if (!settings_.log_trim) return;
  const replica::EntryIndex first_index =
      state_machine_.get_index().find_first_required_entry(position, status_.applied_index);
  // `position` is not archived if it ends a gap in the trimmed records.
  const bool is_expired = position > 0 && position == expired_position_;
  const bool is_archived = may_trim_ && (is_expired || !archive_.list_chunks_at(position).empty());
  replica_.trim_prefix(is_archived ? first_index - 1 : 0);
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

// Entries without a record fill the disk but no chunk, so each snapshot also ends a chunk.
bool Archiver::is_trimming_blocked() const {
  const auto block = state_machine_.get_index().find_block_by_position(archived_position_ + 1);
  return settings_.log_trim && block && block->last_entry_index() <= status_.snapshot_index;
}

std::optional<ChunkRange> Archiver::find_next_undamaged_chunk() const {
  for (const ChunkRange range : archive_.list_chunks_at(archived_position_ + 1)) {
    // The log may never reach the end of a chunk that a forced recovery gave up.
    if (status_.is_leader && range.last_position > applied_position_) continue;
    if (!damaged_ranges_.contains(range)) return range;
  }
  return std::nullopt;
}

Result<bool> Archiver::archive_next_chunk() {
  const std::optional<ChunkRange> range = find_next_undamaged_chunk();
  if (!range) {
    // Records that a peer lacks have too few copies to wait for a full chunk, or for the leader.
    // The leader may also have passed a chunk that is damaged now.
    const bool is_urgent = archived_position_ < max_trimmed_position_ ||
                           !archive_.list_chunks_at(archived_position_ + 1).empty();
    const bool is_requested = status_.is_leader && archived_position_ < requested_position_;
    if (!is_urgent && !is_requested && !has_full_chunk_after(archived_position_) &&
        !is_trimming_blocked())
      return false;
    RETURN_IF_ERROR(archive_.refresh_listing());
    if (find_next_undamaged_chunk()) return true;
    if (!status_.is_leader && !is_urgent) return false;
    ASSIGN_OR_RETURN(pb::RecordList chunk, build_chunk(archived_position_, applied_position_,
                                                       settings_.log_chunk_kb << 10));
    if (chunk.records().empty()) return false;
    // A chunk that must not be replaced may have this key. One more record gives another one.
    while (archive_.has_chunk(archive::get_range(chunk)) && replica_.is_current()) {
      ASSIGN_OR_RETURN(const pb::RecordList next,
                       build_chunk(archive::get_range(chunk).last_position, applied_position_, 0));
      if (next.records().empty()) return false;
      chunk.MergeFrom(next);
    }
    RETURN_IF_ERROR(create_chunk(chunk));
    return true;
  }
  if (range->last_position > applied_position_) return false;
  if (settings_.log_trim) {
    ASSIGN_OR_RETURN(const bool is_intact, verify_chunk(*range));
    if (!is_intact) return true;
    RETURN_IF_ERROR(archive_.sync_chunk(*range));
    RETURN_IF_ERROR(check_store());
  }
  set_archived_position(range->last_position);
  return true;
}

Status Archiver::create_chunk(const pb::RecordList& chunk) {
  RETURN_IF_ERROR(archive_.check_log_id(status_.log_id, status_.is_upgraded_log));
  RETURN_IF_ERROR(check_store());
  return archive_.create_chunk(chunk);
}

// An entry that no replica can read would keep every new replica from joining. The log may begin
// after it once all records up to the end of its block are read back from the archive. If its own
// record is missing there, an operator must accept that. The followers then do as the leader did.
Result<bool> Archiver::pass_unreadable_entry() {
  const replica::UnreadableEntry& entry = status_.unreadable_entry;
  if (!status_.is_leader || (!entry.is_lost_on_every_voter && !entry.is_loss_accepted)) {
    verified_position_ = 0;
    return false;
  }
  const auto block = state_machine_.get_index().find_block_by_entry(entry.index);
  const LogPosition position = std::max(verified_position_, trimmed_position_);
  // Without may_trim_, trimmed_position_ includes local records.
  bool is_archived = may_trim_ || reader_.is_partial_block_archived();
  if (position < find_trimmed_position(entry.index + 1)) {
    const auto archived = reader_.read_archived_records(position);
    if (archived.ok()) {
      for (const ChunkRange range : archive_.list_chunks_at(position + 1))
        RETURN_IF_ERROR(archive_.sync_chunk(range));
      verified_position_ = archived->back().last_position();
      return true;
    }
    if (!absl::IsNotFound(archived.status()) && !absl::IsDataLoss(archived.status()))
      return archived.status();
    ASSIGN_OR_RETURN(const auto records, reader_.read_records_before_damage(position));
    if (!records.empty()) {
      pb::RecordList chunk;
      chunk.mutable_records()->Add(records.begin(), records.end());
      RETURN_IF_ERROR(create_chunk(chunk));
      return true;
    }
    // That read has reported an earlier corrupt entry, which a peer may still supply.
    if (!block || position < block->previous_position()) return false;
    is_archived = false;
  }
  if (!is_archived && !entry.is_loss_accepted) {
    return make_error(
        StatusCode::kDataLoss,
        "no replica can read log entry index={}, and the archive lacks records of its "
        "block; restore a copy, or give it up with `kestrel recover-log`",
        entry.index);
  }
  RETURN_IF_ERROR(check_store());
  spdlog::warn("abandoning the log's entries up to an unreadable one: index={} is_archived={}",
               entry.index, is_archived);
  replica_.abandon_prefix(entry.index);
  return false;
}

Result<pb::RecordList> Archiver::build_chunk(LogPosition after_position,
                                             LogPosition through_position,
                                             std::size_t max_bytes) const {
  pb::RecordList chunk;
  std::size_t size_bytes = 0;
  while (after_position < through_position) {
    ASSIGN_OR_RETURN(std::vector<pb::Record> records,
                     after_position < trimmed_position_
                         ? reader_.read_records(after_position)
                         : reader_.read_local_records(after_position));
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
  if (absl::IsNotFound(stored.status())) RETURN_IF_ERROR(check_not_expired(range.last_position));
  // After an I/O error the chunk may be intact, but replacing it with equal records loses nothing.
  const bool is_unreadable = absl::IsUnknown(stored.status());
  if (!stored.ok() && !is_unreadable && !absl::IsDataLoss(stored.status()) &&
      !absl::IsNotFound(stored.status())) {
    return stored.status();
  }
  if (is_unreadable && range == rewritten_range_) return stored.status();
  const Result<pb::RecordList> local =
      build_chunk(std::max(range.after_position, trimmed_position_), range.last_position,
                  std::numeric_limits<std::size_t>::max());
  // If the local entries are corrupt too, the chunk counts as damaged.
  if (stored.ok() || !absl::IsDataLoss(local.status())) RETURN_IF_ERROR(local.status());
  const auto matches_index =
      std::bind_front(&RecordIndex::matches_record, &state_machine_.get_index());
  bool is_intact = stored.ok() && ends_with_records(*stored, *local) &&
                   std::ranges::all_of(stored->records(), matches_index);
  if (is_intact) {
    const ChunkRange trimmed_range{std::min(range.last_position, trimmed_position_),
                                   range.after_position};
    ASSIGN_OR_RETURN(const auto conflict, reader_.find_conflict(*stored, trimmed_range));
    is_intact = !conflict;
  }
  Status status = local.status();
  if (!is_intact && local.ok()) {
    const bool is_newer = stored.ok() && stored->records().rbegin()->term() > status_.term;
    status = is_newer ? absl::DataLossError("it holds records of a later term than the log's")
                      : replace_chunk(range, *local);
  }
  const bool is_trimmed = range.after_position < trimmed_position_;
  if (absl::IsDataLoss(status) || (!status.ok() && is_unreadable && is_trimmed)) {
    spdlog::error("cannot repair archive chunk key={}: {}", range.get_key(), get_message(status));
    damaged_ranges_.insert(range);
  } else {
    RETURN_IF_ERROR(status);
    damaged_ranges_.erase(range);
  }
  damaged_chunk_count_ = damaged_ranges_.size();
  return is_intact;
}

Status Archiver::replace_chunk(ChunkRange range, const pb::RecordList& local) {
  ASSIGN_OR_RETURN(pb::RecordList chunk,
                   build_chunk(std::max(range.after_position, expired_position_),
                               std::min(range.last_position, trimmed_position_),
                               std::numeric_limits<std::size_t>::max()));
  chunk.MergeFrom(local);
  RETURN_IF_ERROR(archive_.check_log_id(status_.log_id, status_.is_upgraded_log));
  RETURN_IF_ERROR(check_store());
  if (!replica_.is_current()) {
    return make_error(
        StatusCode::kUnavailable,
        "archive chunk key={} differs, but this replica is not up to date with a leader",
        range.get_key());
  }
  spdlog::warn("replacing damaged archive chunk key={}", range.get_key());
  RETURN_IF_ERROR(archive_.write_chunk(chunk).status());
  rewritten_range_ = range;
  return archive::get_range(chunk) == range ? Status() : archive_.delete_chunk(range);
}

Status Archiver::verify_suspect_chunks(bool includes_damaged_chunks) {
  const auto is_obsolete = [&](ChunkRange range) {
    return range.last_position <= expired_position_ || !archive_.has_chunk(range);
  };
  std::erase_if(damaged_ranges_, is_obsolete);
  damaged_chunk_count_ = damaged_ranges_.size();
  std::set<ChunkRange> ranges = archive_.take_rejected_chunks();
  ranges.insert(damaged_ranges_.begin(), damaged_ranges_.end());
  for (const ChunkRange range : ranges) {
    const bool is_due = includes_damaged_chunks || !damaged_ranges_.contains(range);
    if (!is_due || is_obsolete(range) || range.last_position > applied_position_) continue;
    RETURN_IF_ERROR(verify_chunk(range).status());
  }
  return {};
}

Status Archiver::scrub_next_chunk() {
  const std::optional<ChunkRange> range = archive_.find_next_chunk(
      std::max(scrubbed_range_, ChunkRange{expired_position_, UINT64_MAX}));
  if (!range || range->last_position > applied_position_) {
    scrubbed_range_ = {};
    return {};
  }
  scrubbed_range_ = *range;
  return verify_chunk(*range).status();
}

}  // namespace kestrel::log
