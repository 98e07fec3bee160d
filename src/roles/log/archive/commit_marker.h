// Keeps the log's commit marker in the object store: a recently committed entry, and the voters.
// It shows a recovery that every polled disk is old. No acknowledgement waits for it, so it is only
// a lower bound. See docs/replicated-log.md.
//
// Each leader writes its own keys, which sort by term and sequence, and the last key holds the
// marker. A late write therefore never lowers it, and no key collects many versions in a bucket.
// Release 0.4.0 knows only one fixed key, which counts while no ordered key exists.
#pragma once

#include "io/store/object_store.h"
#include "roles/log/archive/failure_timer.h"
#include "roles/log/replica/replica.h"

namespace kestrel::log {

inline constexpr const char* kOrderedMarkerKeyPrefix = "log/commit-markers/";
// Each ordered marker is written again here, to tell a damaged marker from an outdated store.
inline constexpr const char* kDuplicateMarkerKeyPrefix = "log/marker-duplicates/";

// Returns an empty marker if the store has none, kDataLoss if it is corrupt, and kUnknown after an
// I/O error.
Result<raft::wire::CommitMarker> read_commit_marker(store::ObjectStore& store, std::int64_t log_id);

// Returns kFailedPrecondition if `store` is an outdated copy, as its marker shows. Take `status`
// before the call. Whatever trims or deletes on the word of the store must check this first.
Status check_store_is_current(store::ObjectStore& store, const replica::ReplicaStatus& status);

// Used by one thread, except for get_problem.
class CommitMarkerUpdater {
 public:
  static constexpr std::chrono::milliseconds kStepInterval{50};
  // 30 minutes of updates. Some S3 servers refuse more than 1,000 versions of an object.
  static constexpr int kMaxWritesPerKey = 900;

  // `replica` must outlive the updater.
  CommitMarkerUpdater(std::shared_ptr<store::ObjectStore> store, replica::Replica& replica)
      : store_(std::move(store)), replica_(replica) {}

  // When that is due, passes the stored marker to a replica that recovers or leads, and advances
  // it for a leader whose log `is_open`. Blocks on the store.
  Status run_step(Clock::time_point now, bool is_open);
  // Empty unless this replica leads, and its updates have failed or blocked for 10 s.
  std::string get_problem(Clock::time_point now) const;

 private:
  // Stores the committed entry, if the replica `may_write` and the stored marker precedes it.
  Status update_marker(const replica::ReplicaStatus& status, bool may_write, Clock::time_point now);
  // `stored_keys` are the ordered ones, which need to be listed only if there is no own_key_.
  Status write_marker(const replica::ReplicaStatus& status, std::vector<std::string> stored_keys);

  const std::shared_ptr<store::ObjectStore> store_;
  replica::Replica& replica_;
  Clock::time_point next_read_time_;
  // The marker_request_id of the last update, and whether it was allowed to write.
  std::pair<std::uint64_t, bool> last_request_;
  // Consecutive I/O errors of a leader's reads.
  int read_error_count_ = 0;
  // The entry of the last write, unless that failed.
  raft::EntryId written_entry_;
  // The last ordered key that was written, or empty if the next write needs a new one.
  std::string own_key_;
  int own_key_write_count_ = 0;
  std::uint64_t next_key_sequence_ = 0;
  FailureTimer failure_timer_{std::chrono::seconds(10)};  // Of a leader's updates.
};

}  // namespace kestrel::log
