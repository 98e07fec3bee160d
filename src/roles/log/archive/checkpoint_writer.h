#pragma once

#include <stop_token>

#include "cluster/archive/checkpoint.h"
#include "roles/log/archive/tail_writer.h"

namespace kestrel::log {

// Keeps a recent checkpoint of the leader's state in the object store.
//
// A checkpoint *counts* once it was read back and the head has reached its position. Only then are
// the earlier ones deleted, and may garbage collection delete the builds that only those need.
// The records up to its manifest's expired_position then leave the store.
// Used by one thread, except for the getters.
class CheckpointWriter {
 public:
  // Runs LogStateMachine::capture_checkpoint on the state machine's thread.
  using Capture = std::function<CapturedCheckpoint()>;

  CheckpointWriter(config::Settings settings, const LogStateMachine& state_machine, Capture capture,
                   const replica::Replica& replica, std::shared_ptr<store::ObjectStore> store,
                   TailWriter& tail_writer, std::size_t part_bytes = archive::kCheckpointPartBytes);

  // Blocks on the store. A stop request ends a long write with kCancelled.
  Status run_step(Clock::time_point now, const std::stop_token& stop_token = {});

  // Both describe the checkpoint that counts, if this replica has written it in its current term.
  std::optional<pb::CheckpointNeeds> get_needs() const;
  LogPosition get_position() const;
  // Returns that checkpoint's key, if it lacks the data of the erasures up to `position`.
  std::optional<std::string> find_redacted_key(LogPosition position) const;

 private:
  struct StoredCheckpoint {
    std::uint64_t term = 0;
    std::string key;
    LogPosition position = 0;
    std::vector<pb::ObjectReference> parts;
    pb::CheckpointNeeds needs;
    Clock::time_point time;
    LogPosition redacted_position = 0;  // ErasureProgress.rebuilt_position
  };

  std::shared_ptr<const StoredCheckpoint> get_counting_checkpoint() const;
  void set_counting_checkpoint(std::shared_ptr<const StoredCheckpoint> checkpoint);
  bool is_outdated(const StoredCheckpoint& checkpoint, Clock::time_point now);
  Status write_candidate(std::uint64_t term, Clock::time_point now,
                         const std::stop_token& stop_token);
  Status promote_candidate();
  // Deletes a limited number, and clears has_expired_objects_ after the last.
  Status delete_expired_objects(const StoredCheckpoint& checkpoint);
  // Reads the checkpoint and one of its parts.
  Status scrub_checkpoint(const StoredCheckpoint& checkpoint);

  const config::Settings settings_;
  const LogStateMachine& state_machine_;
  const Capture capture_;
  const replica::Replica& replica_;
  const std::shared_ptr<store::ObjectStore> store_;
  TailWriter& tail_writer_;
  const std::size_t part_bytes_;

  // Verified, but ahead of the head.
  std::shared_ptr<const StoredCheckpoint> candidate_;
  std::uint64_t next_sequence_ = 0;
  Deadline next_write_time_;
  Status write_status_;  // Of the last write. run_step returns its error until the next one.
  Deadline next_scrub_time_;
  std::size_t scrub_count_ = 0;
  bool has_expired_objects_ = false;
  // The last manifest that was found to have the needs of the checkpoint that counts.
  std::shared_ptr<const pb::Manifest> compared_manifest_;

  mutable Mutex mutex_;
  std::shared_ptr<const StoredCheckpoint> counting_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
