// The log's entries on disk, as segment files named by their first index.
//
// One thread at a time may call the methods that change the files. The others are thread-safe and
// hold no lock during I/O, so readers never delay an append.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "roles/log/raft/types.h"
#include "roles/log/replica/frame.h"
#include "roles/log/replica/indexed_files.h"
#include "roles/log/replica/state_machine.h"
#include "roles/log/replica/sync_marker.h"

namespace kestrel::replica {

// Unreadable entries that are followed by a known one. The range is empty if the known entry does
// not continue the one that is stored before it.
struct DamagedRange {
  raft::Index first_index = 0;
  // A log that holds this entry also holds the missing ones.
  raft::EntryId next_known_entry;
  // Of the stored entry before first_index, which may be one of a truncated suffix.
  raft::Term previous_term = 0;
};

// The first damaged range of a log.
struct LogGap : DamagedRange {
  std::vector<DamagedRange> later_ranges;
  // The most up-to-date one of the snapshot's entry and the readable entries.
  raft::EntryId last_known_entry;
  // True if a power loss during one append explains every range: each has a sector of zeros, and
  // lies in the last segment among the entries that are not known to have been synced.
  bool may_be_torn = false;
};

struct SegmentCopy {
  enum Outcome {
    kUnchanged,  // No command has changed, so no copy was written.
    kActive,     // A command has changed, but the segment must be closed first.
    kWritten,    // The copy is durable, and was read back.
  };

  Outcome outcome = kUnchanged;
  // It holds the entries [segment, end_index).
  raft::Index segment = 0;
  raft::Index end_index = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t change_count = 0;  // Of the store, before the segment was read.
};

class SegmentStore {
 public:
  // On a full disk, an allocated file of zeros at `reserve_path` becomes the next segment.
  SegmentStore(IndexedFiles files, std::uint64_t checksum_seed, std::uint64_t segment_bytes,
               Path reserve_path = {}, Path sync_marker_path = {});

  // Verifies the segments from the snapshot described by `summary` on, and that the earlier ones
  // are consecutive. Extends `summary` with the later entries, removes a torn tail and makes the
  // rest durable. If it returns a gap, only reads, overwrite_entries, fill_later_ranges,
  // truncate_suffix, split_segment and reset_entries are allowed until a later call returns none.
  // The entries below `first_required_index` may be discarded.
  Result<std::optional<LogGap>> scan_entries(raft::wire::LogSummary& summary,
                                             raft::Index first_required_index = 1);

  // Replaces the entries from the first one's index on. Durable on return. Only
  // kResourceExhausted, for a full disk, may be retried.
  Status append_entries(const raft::Entries& entries);
  // Rewrites damaged entries in place. `entries` must equal those first stored at their indexes.
  // Returns kDataLoss if nothing shows their offset, which a longer range of entries may do.
  Status overwrite_entries(const raft::Entries& entries);
  // Rewrites gap.later_ranges in order, once the gap's first range is rewritten. Stops without an
  // error where it cannot read or fetch: the next scan reports that range.
  Status fill_later_ranges(const LogGap& gap,
                           absl::FunctionRef<Result<raft::Entries>(const DamagedRange&)> fetch);
  // Removes the entries from `first_index` on.
  Status truncate_suffix(raft::Index first_index);
  // Copies a segment's bytes from entry `first_index` on into a new segment, later damage included,
  // which can thus still be repaired in place. The original keeps them too, so a crash loses
  // nothing. Only scan_entries is allowed afterwards.
  Status split_segment(raft::Index first_index);
  // Removes every entry. The next one will have `next_index`.
  Status reset_entries(raft::Index next_index);
  // Removes the closed segments that end at or before `last_index`.
  Status trim_prefix(raft::Index last_index);
  // From now on, a removal of the segment that holds `index` renames it to INDEX.damaged instead.
  // Durable on return.
  Status preserve_segment(raft::Index index);
  // Moves the entries of `source`, which must end just before this store's first one. After a
  // crash the log begins at some entry in between. A failure must not be retried.
  Status prepend_segments(SegmentStore& source);
  // Removes the files, those of an earlier process too. Only reset_entries is allowed afterwards.
  Status remove_files();

  // Copies a segment with edited commands, whose entries keep their offsets. One other thread at a
  // time may call it. Returns kAborted if the log changes meanwhile, and kDataLoss for any damage.
  Result<SegmentCopy> copy_segment(raft::Index segment, const CommandEditor& edit_command);
  // Begins a new segment if `segment` is the active one. Only kResourceExhausted may be retried.
  Status close_segment(raft::Index segment);
  // Replaces the segment by its copy. Returns kAborted, and changes nothing, if that is outdated.
  // No other failure may be retried.
  Status adopt_copy(const SegmentCopy& copy);
  Path get_copy_path() const { return files_.directory / "copy.tmp"; }
  // Returns and forgets the first entry that was rewritten or prepended, which came from a peer.
  std::optional<raft::Index> take_first_fetched_index();

  // Returns a non-empty prefix of [first_index, last_index] of about `max_bytes`. Returns
  // kOutOfRange if `first_index` is not stored, and kDataLoss if it cannot be read.
  Result<raft::Entries> read_entries(raft::Index first_index, raft::Index last_index,
                                     std::size_t max_bytes);
  // Returns and forgets the entry that most recently failed a read, or 0. If that entry precedes
  // `min_index`, returns the one that the read asked for, which is unreadable too.
  raft::Index take_damaged_index(raft::Index min_index = 0);
  // Whether an entry with a command was scanned or appended.
  bool has_seen_command() const { return has_seen_command_; }
  // The entries after the snapshot that begin a term without naming the previous one, as releases
  // before 0.4.0 wrote them. The last scan could not check the entries that precede them.
  std::vector<raft::Index> list_unchecked_term_starts() const;
  raft::Index get_first_index() const;
  // The first index of the segment that holds `index`, or of the nearest one.
  raft::Index find_segment(raft::Index index) const;
  std::optional<raft::Index> find_next_segment(raft::Index segment) const;
  // Returns kDataLoss if a segment's file was deleted by someone else.
  Status check_files_exist() const;
  std::uint64_t get_total_bytes() const;
  std::uint64_t get_truncation_count() const { return truncation_count_; }

 private:
  struct Location {
    raft::Index index = 0;
    raft::Index segment = 0;
    std::uint64_t offset = 0;
  };

  struct Scan {
    raft::EntryId snapshot_entry;
    raft::wire::LogSummary& summary;
    // Follows the last valid entry.
    Location end;
    std::vector<DamagedRange> damaged_ranges;
    // Only the first is true after a crash between installing a snapshot and removing the log that
    // it replaces.
    bool contradicts_snapshot = false;
    bool reaches_snapshot = false;
    // Of the entry before `end`.
    raft::Term previous_term = 0;
    raft::EntryId last_entry = snapshot_entry;
    bool has_only_torn_ranges = true;
  };

  // Rises whenever a stored entry may change.
  std::uint64_t count_changes() const { return truncation_count_ + fetch_count_; }
  void record_fetched_entries(raft::Index first_index);
  Result<bool> ends_with_entry(raft::Index segment, raft::Index index) const;
  Status scan_segment(raft::Index segment, Scan& scan);
  // Whether [first_offset, end_offset) has zeros from its start, or a sector's, to a sector's end.
  Result<bool> has_unwritten_sector(raft::Index segment, std::uint64_t first_offset,
                                    std::uint64_t end_offset) const;
  // Returns the nearest known location at or before `index`. Requires mutex_ and a stored index.
  Location find_checkpoint(raft::Index index) const;
  // Returns 0 if the term is unknown. Requires mutex_.
  raft::Term find_term(raft::Index index) const;
  void set_terms(const raft::wire::LogSummary& summary);
  // Returns kDataLoss unless `frame` holds this log's entry `index`.
  Result<raft::wire::Entry> parse_expected_entry(const Result<Frame>& frame,
                                                 raft::Index index) const;
  // Reads on to entry `index` of `segment`, across any damage before it.
  Result<raft::wire::Entry> find_entry(FrameReader& reader, raft::Index segment,
                                       raft::Index index) const;
  // Requires mutex_.
  void add_checkpoint(const Location& location);
  Result<Location> locate_entry(raft::Index index);
  // Locates the first of `entries` from a later valid frame, or from the end of their segment.
  Result<Location> locate_from_successor(const raft::Entries& entries) const;
  // Verifies the entries from `location` to just before `index`, which is in the same segment.
  Result<Location> skip_entries(Location location, raft::Index index) const;
  // `location` is that of the first entry.
  Status overwrite_entries_at(Location location, const raft::Entries& entries);
  Result<raft::Entries> read_from_checkpoint(raft::Index first_index, raft::Index last_index,
                                             std::size_t max_bytes, Location& location);
  Result<FrameReader> open_reader(raft::Index segment, std::uint64_t offset) const;
  Status rewrite_segment(const Location& end) const;
  Status create_segment(raft::Index first_index);
  // Returns the end of the entries that fit the active segment, which are then durable.
  Result<raft::Entries::const_iterator> append_to_segment(raft::Entries::const_iterator first_entry,
                                                          raft::Entries::const_iterator end);
  // Returns false if there is no reserve file.
  Result<bool> create_segment_from_reserve();
  Status remove_segment(raft::Index segment);
  // Removes the entries from `end` on. A reserve file that is in use keeps its size.
  Status set_end(const Location& end);
  // Returns the size of active_file_ if it is the reserve file with free space, and otherwise 0.
  Result<std::uint64_t> measure_active_reserve() const;

  const IndexedFiles files_;
  const FrameFormat format_;
  const std::uint64_t segment_bytes_;
  const Path reserve_path_;
  SyncMarker sync_marker_;
  FilePointer active_file_;
  // The initial size of active_file_, if it was the reserve file.
  std::uint64_t reserved_bytes_ = 0;

  mutable std::mutex mutex_;  // Guards the fields below.
  // Each segment's first index and size.
  std::map<raft::Index, std::uint64_t> segments_;
  // Sparse entry offsets, learned from appends and reads.
  std::map<raft::Index, std::uint64_t> checkpoints_;
  // The terms of the log's entries, by their first index. 0 after a gap.
  std::map<raft::Index, raft::Term> terms_;
  std::vector<raft::Index> unchecked_term_starts_;
  Location end_;
  std::atomic<std::uint64_t> truncation_count_ = 0;
  std::atomic<std::uint64_t> fetch_count_ = 0;
  std::optional<raft::Index> first_fetched_index_;
  std::atomic<bool> has_seen_command_ = false;
  raft::Index damaged_index_ = 0;
  raft::Index requested_index_ = 0;  // By the read that failed at damaged_index_.
};

}  // namespace kestrel::replica
