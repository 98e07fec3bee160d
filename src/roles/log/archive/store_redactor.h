#pragma once

#include "roles/log/archive/checkpoint_writer.h"

namespace kestrel::log {

// The leader's part of an erasure: removes the data from the objects under log/.
//
// It rewrites a chunk only where its records are this log's, and has the writers of tail objects
// and checkpoints replace theirs. Whatever else may hold the data is reported and stays. A new
// leader begins anew. Used by the archiver's thread, except for get_report.
class StoreRedactor {
 public:
  // `store` is that of `archive`.
  StoreRedactor(const LogStateMachine& state_machine, replica::Replica& replica,
                std::shared_ptr<store::ObjectStore> store, archive::Archive& archive,
                Archiver& archiver, const CheckpointWriter& checkpoint_writer)
      : state_machine_(state_machine),
        replica_(replica),
        store_(std::move(store)),
        archive_(archive),
        archiver_(archiver),
        checkpoint_writer_(checkpoint_writer) {}

  // Blocks on the store for about one full chunk.
  void run_step(Clock::time_point now);
  pb::ErasureReport get_report() const;

 private:
  // One examination of every object, for one term and one pb::ErasureProgress.
  struct Sweep {
    std::uint64_t term = 0;
    record::ErasureSet erasures;
    LogPosition purged_position = 0;
    std::set<archive::ChunkRange> clean_chunks;
    // The last chunk of the current round, in which the unclean objects are tried again.
    std::optional<archive::ChunkRange> cursor;
    Status round_status;
    bool is_finished = false;
  };

  // Returns true if the round has ended.
  Result<bool> advance_round(Sweep& sweep);
  // The restore of a lost site copies the older records, unredacted, while the cluster runs.
  Status check_restore_finished();
  // Adds the chunk's size to `size_bytes`.
  Status redact_chunk(const Sweep& sweep, archive::ChunkRange range, std::size_t& size_bytes);
  // Returns kFailedPrecondition if a record of another history has erased data.
  Result<bool> redact_records(const Sweep& sweep, const std::string& key,
                              archive::Records& records) const;
  Status check_tail_objects(const Sweep& sweep);
  // Returns the key of the checkpoint that remains.
  Result<std::string> remove_checkpoints(const Sweep& sweep);
  Status remove_remnants(const Sweep& sweep, const std::string& checkpoint_key);
  // Whether the archive and this replica both lack a record of `range` that has not expired.
  bool is_only_copy(archive::ChunkRange range) const;
  // Fails unless this replica may change the store.
  Status check_authority();
  void publish_report(LogPosition position, std::string remaining);

  const LogStateMachine& state_machine_;
  replica::Replica& replica_;
  const std::shared_ptr<store::ObjectStore> store_;
  archive::Archive& archive_;
  Archiver& archiver_;
  const CheckpointWriter& checkpoint_writer_;

  std::optional<Sweep> sweep_;
  Deadline next_step_time_;

  mutable Mutex mutex_;
  pb::ErasureReport report_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log
