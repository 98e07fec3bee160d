// A replica's directory: its identity and term, log segments, snapshots and reserved disk space.
// Every method blocks. One thread at a time may call load_state, discard_gap and write_batch.
#pragma once

#include "roles/log/raft/consensus.h"
#include "roles/log/replica/replica.h"
#include "roles/log/replica/segment_store.h"
#include "roles/log/replica/snapshot_store.h"

namespace kestrel::replica {

struct LoadedState {
  // Ends before `gap`, and must not be used for consensus while there is one.
  raft::StoredState state;
  std::optional<LogGap> gap;
};

class Storage {
 public:
  explicit Storage(const ReplicaOptions& options);

  // Creates missing files. Returns kFailedPrecondition for the directory of another cluster.
  Result<LoadedState> load_state();
  // Gives up the entries from `gap` on. Call load_state afterwards.
  Status discard_gap(const LogGap& gap, raft::Index snapshot_index);
  // After kResourceExhausted, the caller may retry the same batch.
  Status write_batch(const raft::WriteBatch& batch);
  // Returns the free disk space. With more than `low_disk_bytes`, it also allocates the reserve
  // file that write_batch deletes when the disk is full. Fails if the directory was removed, since
  // writes to its open files would still succeed.
  Result<std::uint64_t> check_disk_space(std::uint64_t low_disk_bytes) const;

  SegmentStore& get_segments() { return segments_; }
  const SnapshotStore& get_snapshots() const { return snapshots_; }

 private:
  Status load_term();
  Status write_term(raft::Term term);
  Status write_batch_once(const raft::WriteBatch& batch);

  const Path directory_;
  const std::string cluster_id_;
  SegmentStore segments_;
  const SnapshotStore snapshots_;
  File term_file_;
  raft::Term term_ = 0;
  raft::Index installed_snapshot_index_ = 0;
};

}  // namespace kestrel::replica
