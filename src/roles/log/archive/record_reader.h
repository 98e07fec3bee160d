#pragma once

#include "cluster/archive/archive.h"
#include "roles/log/replica/replica.h"
#include "roles/log/state/record_index.h"

namespace kestrel::log {

// Reads applied records from the replica's files or the archive. Blocking and thread-safe.
class RecordReader {
 public:
  RecordReader(const RecordIndex& index, replica::Replica& replica, archive::Archive& archive)
      : index_(index), replica_(replica), archive_(archive) {}

  // Returns about 1 MiB of consecutive records, from the one that contains after_position + 1.
  // Uses the archive if the local entries are trimmed or corrupt. Returns kDataLoss if it has no
  // intact copy either, or two that differ.
  Result<std::vector<pb::Record>> read_records(LogPosition after_position) const;
  Result<std::vector<pb::Record>> read_local_records(LogPosition after_position) const;
  Result<std::vector<pb::Record>> read_archived_records(LogPosition after_position) const;
  // Returns the remaining records of the index block within which the local entries begin, if any.
  // After a forced recovery, the archive may lack them. Reads the archive only if a release before
  // 0.4.0 began the block.
  Result<std::vector<pb::Record>> read_partial_block() const;

  // Whether the archive holds the records of the local entries in that block, even unreadable ones.
  bool is_partial_block_archived() const;
  // Like read_local_records, but a corrupt entry only ends the result, which may then be empty.
  Result<std::vector<pb::Record>> read_records_before_damage(LogPosition after_position) const;

  // Returns the last position of the last record before `time_ms`, or the nearer bound of
  // `retained`, which are the applied positions that have not expired.
  Result<LogPosition> find_position_before(TimeMs time_ms, archive::ChunkRange retained) const;

  // See Archive::find_conflict. Only records without a term can conflict.
  Result<std::optional<archive::RecordConflict>> find_conflict(const pb::RecordList& chunk,
                                                               archive::ChunkRange range) const;

 private:
  // Returns the time to which a restore has advanced the first of `records`, which have their
  // entries' times, or 0 if no archived record shows it.
  Result<TimeMs> find_archived_min_time_ms(std::span<const pb::Record> records) const;
  // Adds the entries of `block` from `index` on to `entries`, up to the first error. Omits a
  // corrupt entry whose command produced no record.
  Status append_entries(const pb::IndexBlock& block, replica::EntryIndex index,
                        std::vector<replica::CommittedEntry>& entries) const;
  Result<std::vector<replica::CommittedEntry>> read_entries(const pb::IndexBlock& block,
                                                            replica::EntryIndex index) const;

  const RecordIndex& index_;
  replica::Replica& replica_;
  archive::Archive& archive_;
};

}  // namespace kestrel::log
