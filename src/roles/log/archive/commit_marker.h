// Keeps the log's commit marker in the object store: a recently committed entry, and the voters.
// It shows a recovery that every polled disk is old. No acknowledgement waits for it, so it is only
// a lower bound. See docs/replicated-log.md. Used by one thread, except for get_problem.
#pragma once

#include <mutex>

#include "io/store/object_store.h"
#include "roles/log/replica/replica.h"

namespace kestrel::log {

std::string format_commit_marker_key(std::int64_t log_id);
// Returns an empty marker if the object is missing or corrupt.
Result<raft::wire::CommitMarker> read_commit_marker(store::ObjectStore& store, std::int64_t log_id);

class CommitMarkerUpdater {
 public:
  static constexpr std::chrono::milliseconds kStepInterval{50};

  // `replica` must outlive the updater.
  CommitMarkerUpdater(std::shared_ptr<store::ObjectStore> store, replica::Replica& replica)
      : store_(std::move(store)), replica_(replica) {}

  // When that is due, passes the stored marker to a replica that recovers or leads, and advances
  // it for a leader whose log `is_open`. Blocks on the store.
  Status run_step(Clock::time_point now, bool is_open);
  // Empty unless this replica leads, and its updates have failed or blocked for 10 s.
  std::string get_problem(Clock::time_point now) const;

 private:
  // Stores `marker`, which has only its voters, if the replica `may_write` and has a later entry.
  Status update_marker(const replica::ReplicaStatus& status, bool may_write,
                       raft::wire::CommitMarker marker, Clock::time_point now);

  const std::shared_ptr<store::ObjectStore> store_;
  replica::Replica& replica_;
  Clock::time_point next_read_time_;
  // Consecutive I/O errors of a leader's reads.
  int read_error_count_ = 0;
  // The voters that the last step tried to store, serialized. Empty if it did not lead.
  std::string last_voters_;
  mutable std::mutex mutex_;  // Guards the fields below.
  // The start of a leader's first update since the last one that succeeded.
  std::optional<Clock::time_point> pending_since_;
  Status last_error_;
};

}  // namespace kestrel::log
