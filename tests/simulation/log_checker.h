// The safety properties of the replicated log. Each check throws Violation.
#pragma once

#include <map>

#include "cluster/proto/record.pb.h"
#include "roles/log/raft/consensus.h"
#include "roles/log/replica/state_machine.h"
#include "simulation/catalog_writes.h"
#include "simulation/erasures.h"
#include "simulation/late_deletions.h"
#include "simulation/simulated_file_system.h"
#include "simulation/versioned_writes.h"

namespace kestrel::simulation {

// Reads the durable segments without the production code.
bool has_corrupt_entry(const SimulatedFileSystem& disk, std::string_view cluster_id);
// Whether the durable segments hold each entry of [first_index, last_index] with a valid checksum.
bool has_intact_entries(const SimulatedFileSystem& disk, std::string_view cluster_id,
                        raft::Index first_index, raft::Index last_index);

class LogChecker {
 public:
  // Returns nullptr for a replica that has lost state and not yet recovered.
  using DiskLookup = std::function<const SimulatedFileSystem*(const std::string& name)>;

  // Call it after every step of a replica. `process_id` differs for each start.
  void check_replica(const raft::Consensus& consensus, std::uint64_t process_id);
  // A replica that ends recovery holds every entry that was committed before it started.
  void check_recovery(const raft::Consensus& consensus, raft::Index commit_index_at_start) const;
  void check_applied_entry(const replica::CommittedEntry& entry, TimeMs true_wall_time_ms);
  // For the records that the last applied entry produced.
  void check_applied_record(const pb::Record& record);
  // For the response to an entry, after its records.
  void check_response(raft::Index index, const std::string& response, Counters& counters);
  // For records that were read back, from the one that holds after_position + 1.
  void check_stored_records(const std::vector<pb::Record>& records,
                            LogPosition after_position) const;
  // Every committed entry from the first record after `archived_position` on is durable on a
  // majority of the voters. Those that have lost state are excused until they recover.
  void check_retention(LogPosition archived_position, const DiskLookup& find_disk) const;

  const DeletionChecker& get_deletion_checker() const { return deletion_checker_; }
  // Call it before the first entry.
  CatalogChecker& add_catalog_checker() { return catalog_checker_.emplace(); }
  // The highest commit index that any replica has had.
  raft::Index get_commit_index() const { return commits_.size(); }
  // The highest term that has had a leader.
  raft::Term get_leader_term() const { return leaders_.empty() ? 0 : leaders_.rbegin()->first; }
  LogPosition get_last_position() const { return records_.empty() ? 0 : records_.rbegin()->first; }

  // If set, entries and records may be redacted, and it replaces the checks of versions.
  std::optional<ErasureChecker> erasure_checker;

 private:
  bool matches_original(std::string_view original, std::string_view actual) const {
    return original == actual ||
           (erasure_checker && erasure_checker->is_redaction(original, actual));
  }

  struct Commit {
    raft::EntryId entry;
    // The term of the first replica that committed the entry.
    raft::Term commit_term;
  };
  struct Record {
    std::string bytes;
    raft::Index entry_index;
  };

  std::map<raft::Term, std::uint64_t> leaders_;
  // Of each leader, after its previous step.
  std::map<raft::Term, raft::Index> last_indexes_;
  std::vector<Commit> commits_;
  // Those of the leader that committed the last entry.
  std::vector<std::string> voters_;
  std::vector<replica::CommittedEntry> applied_entries_;
  std::map<LogPosition, Record> records_;  // By last position.
  std::vector<std::string> responses_;
  std::vector<pb::Record> new_records_;  // Since the last of responses_.
  VersionChecker version_checker_;
  DeletionChecker deletion_checker_;
  std::optional<CatalogChecker> catalog_checker_;
};

}  // namespace kestrel::simulation
