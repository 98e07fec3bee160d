// The safety properties of the replicated log. Each method throws Violation.
#pragma once

#include <map>

#include "roles/log/raft/consensus.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

class LogChecker {
 public:
  // Call it after every step of a replica.
  void check_replica(const raft::Consensus& consensus, raft::Incarnation incarnation);
  // A replica that ends recovery holds every entry that was committed before it started.
  void check_recovery(const raft::Consensus& consensus, raft::Index commit_index_at_start) const;
  void check_applied_entry(const raft::EntryPointer& entry, TimeMs true_wall_time_ms);

  // The highest commit index that any replica has had.
  raft::Index get_commit_index() const { return commits_.size(); }

 private:
  struct Commit {
    raft::EntryId entry;
    // The term of the first replica that committed the entry.
    raft::Term commit_term;
  };

  std::map<raft::Term, raft::Incarnation> leaders_;
  std::vector<Commit> commits_;
  raft::Entries applied_entries_;
};

}  // namespace kestrel::simulation
