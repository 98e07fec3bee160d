// Keeps the log's commit marker in the object store: a recently committed entry, and the voters.
// It shows a recovery that every polled disk is old. No acknowledgement waits for it, so it is only
// a lower bound. See docs/replicated-log.md. Not thread-safe.
#pragma once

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

 private:
  const std::shared_ptr<store::ObjectStore> store_;
  replica::Replica& replica_;
  Clock::time_point next_read_time_;
  // Consecutive I/O errors of a leader's reads.
  int read_error_count_ = 0;
  // The voters that the last step tried to store, serialized. Empty if it did not lead.
  std::string last_voters_;
};

}  // namespace kestrel::log
