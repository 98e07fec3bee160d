// Removes erased data from a replica's files. Used only on the loop.
//
// A *pass* takes a snapshot, and then replaces each segment in which the state machine changes a
// command by a verified copy. Nothing records its progress: every start repeats the pass, because a
// replica cannot tell that its disk was rolled back.
#pragma once

#include "roles/log/replica/snapshotter.h"

namespace kestrel::replica {

class Redactor {
 public:
  // The references must outlive the redactor.
  Redactor(Context& context, raft::Consensus& consensus, const StateMachine& state_machine,
           const Applier& applier, Snapshotter& snapshotter)
      : context_(context),
        consensus_(consensus),
        state_machine_(state_machine),
        applier_(applier),
        snapshotter_(snapshotter) {}

  // Starts the job that is due.
  void run_jobs();
  const RedactionStatus& get_status() const { return status_; }

 private:
  struct Pass {
    Redaction redaction;
    // The snapshot that the pass waits for. See Snapshotter::request_snapshot.
    std::uint64_t snapshot_request = 0;
    // The entries [next_index, last_index] remain.
    raft::Index next_index = 1;
    raft::Index last_index = 0;
    // The first segment that has failed, which the next pass begins with.
    std::optional<raft::Index> failed_index;
  };

  void advance_pass(Pass& pass);
  void copy_segment(raft::Index segment);
  // `change_files` runs on the write thread. Unless it succeeds, the segment is tried again.
  void change_segment(std::function<Status()> change_files, std::function<void()> on_success);
  void finish_segment(const SegmentCopy& copy);
  void skip_segment(raft::Index segment, const Status& error);
  void finish_pass();

  Context& context_;
  raft::Consensus& consensus_;
  const StateMachine& state_machine_;
  const Applier& applier_;
  Snapshotter& snapshotter_;

  std::optional<Pass> pass_;
  RedactionStatus status_;
  Job job_;
};

}  // namespace kestrel::replica
