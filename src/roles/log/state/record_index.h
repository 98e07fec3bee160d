// Maps positions to replicated entries.
//
// Replicas store commands, and a command's record depends on the state that it met. The index
// keeps the exceptions (rejected commands, images of delisted products, removed items) for each
// block of about 1 MiB, so any block's records can be derived again without a second copy of the
// log.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cluster/record/erasure_set.h"
#include "roles/log/replica/state_machine.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// What a record's header depends on.
struct RecordCursor {
  LogPosition position = 0;
  TimeMs time_ms = 0;
  std::uint64_t uploaded_image_count = 0;
};

// 0 for a write without items.
std::uint64_t count_positions(const pb::Write& write);
// Returns the record that `write` becomes after `previous`.
pb::Record make_record(pb::Write write, const RecordCursor& previous, TimeMs entry_time_ms);

// Whether the command at `entry_index` produced no record, for example because it was rejected.
bool is_skipped_entry(const pb::IndexBlock& block, replica::EntryIndex entry_index);

// Derives the records of `entries`, which are all the entries of `block`.
Result<std::vector<pb::Record>> derive_records(const pb::IndexBlock& block,
                                               std::span<const replica::CommittedEntry> entries);

// Likewise, if `entries` are only the first ones.
std::vector<pb::Record> derive_first_records(const pb::IndexBlock& block,
                                             std::span<const replica::CommittedEntry> entries);

// Likewise, if `entries` are only the last ones. `last_image_count` is the uploaded_image_count of
// the block's last record. No record that is not restored gets a time below `min_time_ms`.
Result<std::vector<pb::Record>> derive_last_records(
    const pb::IndexBlock& block, std::span<const replica::CommittedEntry> entries,
    std::uint64_t last_image_count, TimeMs min_time_ms);

// Deterministic and thread-safe.
class RecordIndex {
 public:
  using Block = std::shared_ptr<const pb::IndexBlock>;

  static constexpr std::uint64_t kMaxBlockEntryCount = 4096;

  explicit RecordIndex(std::uint64_t max_block_entry_count = kMaxBlockEntryCount)
      : max_block_entry_count_(max_block_entry_count) {}

  // Must be called for each entry that has a command, with the records that it produced. `edit`
  // says how its record differs from its command, apart from delisted_indexes.
  void add_entry(const replica::CommittedEntry& entry, const RecordCursor& previous,
                 std::span<const pb::Record> records, pb::EntryEdit edit = {});

  // Removes the blocks that end at or before `position`, which must precede the last record's end.
  // Their records are then known only by their terms, like those of a restored checkpoint.
  void expire_blocks(LogPosition position);

  // Each returns the first block that ends at or after the argument, or nullptr.
  Block find_block_by_position(LogPosition position) const;
  Block find_block_by_time(TimeMs time_ms) const;
  Block find_block_by_entry(replica::EntryIndex entry_index) const;
  // Returns find_block_by_entry(entry_index), and the uploaded_image_count of its last record.
  std::pair<Block, std::uint64_t> find_block_and_image_count(replica::EntryIndex entry_index) const;

  // Whether the position, time and term of `record` can be those of an applied one. This rejects
  // the archived records that a forced recovery gave up. A record without a term is identified by
  // its checksum, unless a release before 0.4.0 indexed it.
  bool matches_record(const pb::Record& record) const;
  // Requires that `last_position` is applied.
  pb::RecordHistory get_history(LogPosition last_position) const;
  // Returns the last position, the time and the term of the record that ends a block at `position`.
  std::optional<pb::Record> find_block_end(LogPosition position) const;
  // Returns the first entry from which the records after `position` are derived, future ones
  // included. Every entry before `next_index` must have been applied.
  replica::EntryIndex find_first_required_entry(LogPosition position,
                                                replica::EntryIndex next_index) const;

  // Whoever derives a record, or reads it from the archive, must redact it with these.
  record::ErasureSet get_erasures() const;
  void set_erasures(record::ErasureSet erasures);

  SnapshotPart capture_snapshot() const;
  // `restored_history` has the records before the first block: those of the checkpoint that the
  // log began with, and expired ones.
  void replace_blocks(std::vector<pb::IndexBlock> blocks, std::uint64_t uploaded_image_count,
                      pb::RecordHistory restored_history = {});

 private:
  template <typename Value>
  Block find_block(Value (pb::IndexBlock::*get_end)() const, Value value) const;

  // Requires mutex_.
  bool fits_last_block(replica::EntryIndex entry_index) const;

  const std::uint64_t max_block_entry_count_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<pb::IndexBlock>> blocks_;  // Only the last one changes.
  std::uint64_t uploaded_image_count_ = 0;               // Of the last record.
  pb::RecordHistory restored_history_;
  pb::RecordHistory history_;  // Of all records. Has no last_position.
  record::ErasureSet erasures_;
};

}  // namespace kestrel::log
