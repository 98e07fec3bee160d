// Applies committed entries to the state machine and completes the operations that wait for them.
// read_entries and get_applied_index are thread-safe; the rest runs on the replica's loop.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "roles/log/raft/consensus.h"
#include "roles/log/replica/environment.h"
#include "roles/log/replica/replica.h"
#include "roles/log/replica/storage.h"

namespace kestrel::replica {

class Applier {
 public:
  // The first three arguments must outlive the applier.
  Applier(StateMachine& state_machine, Storage& storage, const Environment& environment,
          std::size_t cached_entry_bytes)
      : state_machine_(state_machine),
        storage_(storage),
        environment_(environment),
        cached_entry_bytes_(cached_entry_bytes) {}

  Status restore_snapshot(raft::Index index);
  SnapshotWriter capture_snapshot() { return state_machine_.capture_snapshot(); }
  // Applies entries for a few milliseconds. Returns true if it should be called again at once.
  bool apply_entries(const raft::Consensus& consensus);

  void add_proposal(raft::EntryId id, rpc::Callback<std::string> done);
  void add_read(std::uint64_t read_id, rpc::Callback<ReadConfirmation> done);
  void confirm_read(const raft::ConfirmedRead& read);
  void complete_reads(TimeMs time_ms);
  // Fails the reads, and the proposals after `commit_index`, with kUnavailable.
  void abandon_operations(raft::Index commit_index);

  Result<std::vector<CommittedEntry>> read_entries(raft::Index first_index, std::size_t max_bytes);
  raft::Index get_applied_index() const { return applied_index_; }
  // The total size of the commands that this process has applied.
  std::uint64_t get_applied_bytes() const { return applied_bytes_; }
  std::size_t get_read_count() const { return reads_.size(); }

 private:
  struct Proposal {
    raft::EntryId id;
    rpc::Callback<std::string> done;
  };
  struct Read {
    rpc::Callback<ReadConfirmation> done;
    std::optional<raft::Index> commit_index;
  };

  void apply_entry(const raft::EntryPointer& entry, raft::Index durable_index);

  StateMachine& state_machine_;
  Storage& storage_;
  const Environment& environment_;
  const std::size_t cached_entry_bytes_;
  std::deque<raft::EntryPointer> unapplied_entries_;
  std::deque<Proposal> proposals_;
  std::map<std::uint64_t, Read> reads_;
  std::uint64_t applied_bytes_ = 0;

  std::mutex mutex_;  // Guards writes of the fields below, and reads of recent_entries_.
  std::atomic<raft::Index> applied_index_ = 0;
  // Ends at applied_index_. Shares its entries with the consensus log.
  std::deque<raft::EntryPointer> recent_entries_;
  std::size_t recent_bytes_ = 0;
};

}  // namespace kestrel::replica
