#pragma once

#include <atomic>
#include <limits>

#include "cluster/config/settings.h"
#include "roles/log/archive/record_reader.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Keeps the archive complete, away from the acknowledgement path, and is the only caller of
// Replica::trim_prefix and abandon_prefix (see the retention invariant in replica/storage.h).
//
// The leader writes and scrubs chunks. With log.trim, each replica trims only what it has itself
// read back from the store and compared with its own records. Records that a replica lacks are not
// assumed to be archived: the listing is checked, and a gap is filled by any replica that holds its
// records, or else reported. Expired records are trimmed without that, and never archived again.
// Used by one thread, except for the getters and request_chunk.
//
// A replica that a forced recovery left out may still reach the store. New chunks therefore replace
// no object, and only a replica that is in contact with a leader repairs one. An outdated copy of
// the store gets no chunk, and permits no trimming.
class Archiver {
 public:
  Archiver(config::Settings settings, const LogStateMachine& state_machine,
           replica::Replica& replica, archive::Archive& archive);

  // Archives and scrubs at most one chunk each, and verifies those that are suspected of damage.
  // Returns true if more work is waiting.
  Result<bool> run_step(Clock::time_point now);

  // Makes a leader archive the records up to `position` although they do not fill a chunk.
  void request_chunk(LogPosition position) { requested_position_ = position; }
  LogPosition get_requested_position() const { return requested_position_; }

  // The archive has no gap up to here. Known only on the leader and where a replica has trimmed.
  LogPosition get_archived_position() const {
    return std::min<LogPosition>(archived_position_, first_gap_position_ - 1);
  }
  // Positions that are neither in this replica's log nor in the archive.
  std::uint64_t get_missing_position_count() const { return missing_position_count_; }
  // Chunks that are corrupt or hold other records, and that this replica cannot replace.
  std::size_t get_damaged_chunk_count() const { return damaged_chunk_count_; }

 private:
  static constexpr LogPosition kNoGap = std::numeric_limits<LogPosition>::max();

  LogPosition find_trimmed_position(replica::EntryIndex first_index) const;
  Result<LogPosition> find_local_trimmed_position();
  Status check_store();
  // Returns kUnavailable if `position` has expired, which this replica has yet to apply.
  Status check_not_expired(LogPosition position);
  Status check_listing();
  void set_archived_position(LogPosition position);
  bool has_full_chunk_after(LogPosition position) const;
  bool is_trimming_blocked() const;
  std::optional<archive::ChunkRange> find_next_undamaged_chunk() const;
  Result<bool> archive_next_chunk();
  Status create_chunk(const pb::RecordList& chunk);
  // Takes one step toward abandoning status_.unreadable_entry. Returns true if more work is
  // waiting.
  Result<bool> pass_unreadable_entry();
  Result<pb::RecordList> build_chunk(LogPosition after_position, LogPosition through_position,
                                     std::size_t max_bytes) const;
  // Compares a stored chunk with the local records, and replaces it if it is damaged or differs.
  // Returns true if it was intact.
  Result<bool> verify_chunk(archive::ChunkRange range);
  // `local` holds the untrimmed records of `range`. Returns kDataLoss if the others are lost.
  Status replace_chunk(archive::ChunkRange range, const pb::RecordList& local);
  Status verify_suspect_chunks(bool includes_damaged_chunks);
  Status scrub_next_chunk();

  const config::Settings settings_;
  const LogStateMachine& state_machine_;
  replica::Replica& replica_;
  archive::Archive& archive_;
  const RecordReader reader_;

  // Sampled at the start of each step.
  replica::ReplicaStatus status_;
  LogPosition applied_position_ = 0;
  LogPosition expired_position_ = 0;
  LogPosition trimmed_position_ = 0;  // Expired records count as trimmed.
  // The highest trimmed position of any replica.
  LogPosition max_trimmed_position_ = 0;
  // The first_index for which trimmed_position_ was read from a partly trimmed block.
  std::optional<replica::EntryIndex> partial_block_index_;
  // False while trimmed_position_ includes unreadable entries whose records the archive may lack.
  bool may_trim_ = true;

  // For pass_unreadable_entry: the records from trimmed_position_ to here were read back.
  LogPosition verified_position_ = 0;

  // The value of trimmed_position_ at the last check_listing.
  LogPosition checked_position_ = 0;
  archive::ChunkRange scrubbed_range_;
  // The last chunk that was rewritten in this scrub interval. A read error does not repeat that.
  archive::ChunkRange rewritten_range_;
  Deadline next_scrub_at_;
  std::set<archive::ChunkRange> damaged_ranges_;
  // The local records up to here are archived.
  std::atomic<LogPosition> archived_position_ = 0;
  std::atomic<LogPosition> requested_position_ = 0;
  std::atomic<LogPosition> first_gap_position_ = kNoGap;
  std::atomic<std::uint64_t> missing_position_count_ = 0;
  std::atomic<std::size_t> damaged_chunk_count_ = 0;
};

}  // namespace kestrel::log
