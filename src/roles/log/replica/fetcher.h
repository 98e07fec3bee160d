// Copies entries and snapshots from peers. Every method blocks. Thread-safe.
#pragma once

#include "roles/log/raft/types.h"
#include "roles/log/replica/environment.h"
#include "roles/log/replica/log_identity.h"
#include "roles/log/replica/segment_store.h"
#include "roles/log/replica/snapshot_store.h"

namespace kestrel::replica {

// Whether a peer's fetch_entries ended with `status` because of what its log holds.
bool is_answer_of_peer(const Status& status);

class Fetcher {
 public:
  // The references must outlive the fetcher.
  Fetcher(std::string cluster_id, const LogIdentity& identity, Environment& environment)
      : cluster_id_(std::move(cluster_id)), identity_(identity), environment_(environment) {}

  // Returns the entries from `first_index` through `last_entry` from the first peer that has them.
  // They must follow an entry of `previous_term`, unless that is 0.
  Result<raft::Entries> fetch_entries(const std::vector<std::string>& addresses,
                                      raft::Index first_index, raft::EntryId last_entry,
                                      raft::Term previous_term = 0) const;
  // Replaces the contents of `target` with the entries [first_index, end_index), which may come
  // from several peers. `summary` must describe them. Returns kUnavailable if no peer sends one.
  Status download_entries(const std::vector<std::string>& addresses,
                          const raft::wire::LogSummary& summary, raft::Index first_index,
                          raft::Index end_index, SegmentStore& target) const;
  // Writes the peer's newest snapshot to `file` and syncs it. Returns the peer's term. Ends after
  // the first part for which `has_enough_bytes` returns true.
  Result<raft::Term> download_snapshot(const std::string& address, FileHandle& file,
                                       const std::function<bool()>& has_enough_bytes = {}) const;
  // Returns the summary of the peer's newest snapshot. Uses the download file of `snapshots`.
  Result<raft::wire::LogSummary> fetch_summary(const std::string& address,
                                               const SnapshotStore& snapshots) const;

 private:
  Result<raft::Entries> fetch_entries_from_peer(const std::string& address, raft::Index first_index,
                                                raft::EntryId last_entry,
                                                raft::Term previous_term) const;
  wire::FetchEntriesRequest make_request(raft::Index first_index, raft::Index last_index) const;

  const std::string cluster_id_;
  const LogIdentity& identity_;
  Environment& environment_;
};

}  // namespace kestrel::replica
