#pragma once

#include "base/mutex.h"
#include "cluster/archive/tail.h"
#include "roles/log/archive/archiver.h"

namespace kestrel::log {

// Copies the leader's newest records to the object store, so that the store alone can restore the
// cluster. No write waits for it. See docs/formats/checkpoint.md.
//
// Invariant: the store holds every record of the head's history that a restore needs, in a tail
// object or a chunk that was read back. A tail object is deleted only once such chunks hold its
// positions or those have expired, and the head never is. Only run_step is not thread-safe.
class TailWriter {
 public:
  static constexpr std::chrono::milliseconds kStepInterval{200};

  TailWriter(config::Settings settings, const LogStateMachine& state_machine,
             replica::Replica& replica, std::shared_ptr<store::ObjectStore> store,
             archive::Archive& archive, Archiver& archiver);

  // Blocks on the store. Returns true if the head still lacks more records than one object holds.
  Result<bool> run_step(Clock::time_point now);

  // Permits the deletion of the tail objects up to `position` without a chunk.
  void expire_records(LogPosition position) { expired_position_ = position; }

  // The position of the last head that this replica wrote as the leader of `term`, or 0.
  LogPosition get_stored_position(std::uint64_t term) const;

 private:
  // What the leader of one term knows about one store.
  struct Session {
    std::uint64_t term = 0;
    // The store holds the needed records up to here.
    LogPosition covered_position = 0;
    // A session without an earlier head may begin here, if earlier records are lost.
    LogPosition max_start_position = 0;
    // Up to here, the records that tail objects may hold are also in verified chunks, or expired.
    LogPosition chunked_position = 0;
    std::set<archive::TailKey> keys;       // Includes those of failed writes.
    std::optional<archive::TailKey> head;  // Once this session has written one.
    Deadline next_write_time;
    Deadline next_head_check_time;
    Deadline next_listing_time;
    Deadline next_chunk_read_time;
    Deadline next_compaction_time;
  };

  Result<Session> begin_session(const LogState& state, Clock::time_point now);
  Result<bool> advance_session(Session& session, LogPosition position, Clock::time_point now);
  // Returns kFailedPrecondition if the store was replaced by another copy.
  Status check_store(Session& session, Clock::time_point now);
  // Returns true if the head has not reached `applied_position`.
  Result<bool> write_head(Session& session, LogPosition applied_position);
  // Returns true if it has advanced Session::chunked_position.
  bool verify_next_chunk(Session& session, LogPosition applied_position, Clock::time_point now);
  Status delete_chunked_objects(Session& session, Clock::time_point now);
  void publish_head(archive::TailKey head);

  const config::Settings settings_;
  const LogStateMachine& state_machine_;
  replica::Replica& replica_;
  const std::shared_ptr<store::ObjectStore> store_;
  archive::Archive& archive_;
  Archiver& archiver_;
  const RecordReader reader_;
  std::optional<Session> session_;
  std::atomic<LogPosition> expired_position_ = 0;

  mutable Mutex mutex_;
  archive::TailKey published_head_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
