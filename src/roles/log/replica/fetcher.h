// Copies entries and snapshots from peers, on connections of its own so that bulk data never delays
// heartbeats. Every method blocks. Thread-safe.
#pragma once

#include <atomic>

#include "roles/log/raft/types.h"
#include "roles/log/replica/replica.h"

namespace kestrel::replica {

class Fetcher {
 public:
  // `options` must outlive the fetcher.
  explicit Fetcher(const ReplicaOptions& options) : options_(options) {}

  // Returns the entries from `first_index` through `last_entry` from the first peer that has them.
  Result<raft::Entries> fetch_entries(const std::vector<std::string>& addresses,
                                      raft::Index first_index, raft::EntryId last_entry);
  // Writes the peer's newest snapshot to `path` and syncs it. Returns the peer's term.
  Result<raft::Term> fetch_snapshot(const std::string& address, const Path& path);
  // Makes current and future transfers fail at their next request.
  void cancel_transfers() { is_cancelled_ = true; }

 private:
  Result<raft::Entries> fetch_entries_from_peer(const std::string& address, raft::Index first_index,
                                                raft::EntryId last_entry);

  const ReplicaOptions& options_;
  rpc::EventLoop loop_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace kestrel::replica
