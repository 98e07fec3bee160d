// Takes snapshots, installs those of peers and trims the log. Used only on the loop.
#pragma once

#include "roles/log/replica/applier.h"
#include "roles/log/replica/context.h"

namespace kestrel::replica {

class Snapshotter {
 public:
  // The references must outlive the snapshotter. `snapshot_index` is that of the stored snapshot.
  Snapshotter(Context& context, raft::Consensus& consensus, Applier& applier,
              raft::Index snapshot_index);

  // Starts the jobs that are due. The entries up to `trim_index` are archived.
  void run_jobs(raft::Index trim_index);
  // Takes a snapshot even if the interval has not passed.
  void require_snapshot() { is_snapshot_required_ = true; }
  // Like require_snapshot. Returns the argument of has_taken_snapshot.
  std::uint64_t request_snapshot() {
    require_snapshot();
    return capture_count_ + 1;
  }
  // Whether the only stored snapshot was captured after that request.
  bool has_taken_snapshot(std::uint64_t request) const { return stored_capture_ >= request; }
  // Stops serving the entries that a peer has trimmed, because `damaged_index` is among them and
  // cannot be repaired. Readers then use the archive, and followers the snapshot.
  void abandon_archived_entries(raft::Index damaged_index);
  // See Replica::abandon_prefix.
  void abandon_prefix(raft::Index last_index);
  // Downloads the snapshot of `peer` with the entries that are not archived, and offers it to
  // consensus. Does nothing while an earlier call is in progress.
  void fetch_snapshot(const std::string& peer);
  // Call it when the batch that installs snapshot `index` is durable.
  Status finish_installation(raft::Index index);

  // True while consensus has adopted a snapshot that the files and the state machine have not.
  bool is_installing() const { return is_installing_; }
  // True while a peer's snapshot is being downloaded or installed.
  bool is_fetching() const { return is_installing_ || !context_.jobs.is_due(fetch_job_); }
  raft::Index get_snapshot_index() const { return snapshot_index_; }

 private:
  struct Download {
    raft::wire::LogSummary summary;
    raft::Term source_term = 0;
  };

  bool is_snapshot_due() const;
  void take_snapshot();
  void fetch_unarchived_entries(const std::string& peer, const Download& download);
  void report_fetch_failure(const std::string& peer, const Status& status);
  void advance_first_index(raft::Index first_index);
  void trim_log(raft::Index last_index);
  // `change_files` runs on the write thread, and returns the new first index.
  void shorten_log(std::function<Result<raft::Index>()> change_files);

  Context& context_;
  raft::Consensus& consensus_;
  Applier& applier_;

  raft::Index snapshot_index_;
  std::uint64_t snapshot_bytes_;
  std::uint64_t applied_bytes_at_snapshot_ = 0;
  raft::Index abandoned_index_ = 0;
  bool is_snapshot_required_ = false;
  bool is_installing_ = false;
  // A captured state whose last entry is not yet on the local disk.
  SnapshotWriter captured_snapshot_;
  raft::Index captured_index_ = 0;
  // Numbers the captured states from 1.
  std::uint64_t capture_count_ = 0;
  std::uint64_t stored_capture_ = 0;
  Job snapshot_job_, fetch_job_, trim_job_;
};

}  // namespace kestrel::replica
