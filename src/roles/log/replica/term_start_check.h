// Checks with peers what entry_chain.h cannot check locally. Before release 0.4.0, the first entry
// of a term did not name the previous term, so valid frames of a truncated suffix can precede it.
#pragma once

#include <set>

#include "roles/log/replica/fetcher.h"

namespace kestrel::replica {

struct TermStartCheck {
  // Returns the first of `term_starts` before which the local log, described by `summary`, has a
  // stale entry. Returns kUnavailable while the peers' answers do not
  // decide, and kDataLoss if several peers have an earlier term there. Blocks.
  Result<std::optional<raft::Index>> find_invalid_term_start(
      const Fetcher& fetcher, const SnapshotStore& snapshots, const raft::wire::LogSummary& summary,
      const std::vector<raft::Index>& term_starts) const;

  // The peers to ask, in this order.
  std::vector<std::string> addresses;
  std::set<std::string> member_addresses;
  bool has_peer_with_committed_entries = false;
  bool is_forced = false;
};

}  // namespace kestrel::replica
