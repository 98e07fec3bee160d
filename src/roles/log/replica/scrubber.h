// Finds corrupt entries and snapshots of a running replica, and replaces them. Used only on the
// loop.
#pragma once

#include "roles/log/replica/snapshotter.h"

namespace kestrel::replica {

class Scrubber {
 public:
  // The references must outlive the scrubber.
  Scrubber(Context& context, const raft::Log& log, Snapshotter& snapshotter)
      : context_(context), log_(log), snapshotter_(snapshotter) {}

  // Starts the jobs that are due.
  void run_jobs();
  // Sets UnreadableEntry::is_loss_accepted for the entries that are found within a minute.
  void accept_losses();
  UnreadableEntry get_unreadable_entry() const;

 private:
  void check_files();
  void scrub_entries();
  void scrub_snapshot();
  void repair_damaged_entries();
  std::set<std::string> list_voter_addresses() const;
  void report_unreadable_entry(UnreadableEntry entry, const Status& fetch_status);
  void overwrite_entries(const raft::Entries& entries);
  void finish_repair(const Status& status);

  Context& context_;
  const raft::Log& log_;
  Snapshotter& snapshotter_;
  raft::Index scrub_index_ = 0;
  raft::Index damaged_index_ = 0;
  raft::Index extra_entry_count_ = 0;  // For the next repair to fetch.
  UnreadableEntry unreadable_entry_;
  Job loss_acceptance_expiry_;  // Never runs. Losses are accepted until it is due.
  Job file_job_, scrub_job_, repair_job_;
};

}  // namespace kestrel::replica
