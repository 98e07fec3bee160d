#include "roles/log/replica/term_start_check.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace kestrel::replica {

Result<std::optional<raft::Index>> TermStartCheck::find_invalid_term_start(
    const Fetcher& fetcher, const SnapshotStore& snapshots, const raft::wire::LogSummary& summary,
    const std::vector<raft::Index>& term_starts) const {
  std::set<std::string> silent_addresses;
  // The snapshots of the peers that lack an entry. Empty if there is none.
  std::map<std::string, raft::wire::LogSummary> peer_summaries;
  for (const raft::Index index : term_starts) {
    const raft::Term local_term = raft::find_term(summary, index - 1);
    // The term that precedes the entry, for each peer that holds it.
    std::multiset<raft::Term> peer_terms;
    for (const std::string& address : addresses) {
      if (silent_addresses.contains(address) || peer_terms.contains(local_term)) continue;
      const raft::EntryId start{raft::find_term(summary, index), index};
      const auto entries = fetcher.fetch_entries({address}, index - 1, start);
      if (entries.ok()) peer_terms.insert(entries->front()->term());
      if (!is_answer_of_peer(entries.status())) silent_addresses.insert(address);
      if (!absl::IsOutOfRange(entries.status())) continue;
      const auto [peer, is_new] = peer_summaries.try_emplace(address);
      raft::wire::LogSummary& peer_summary = peer->second;
      if (is_new) peer_summary = fetcher.fetch_summary(address, snapshots).value_or(peer_summary);
      if (index <= peer_summary.last_index() && raft::find_term(peer_summary, index) == start.term)
        peer_terms.insert(raft::find_term(peer_summary, index - 1));
    }
    if (peer_terms.contains(local_term)) continue;
    if (peer_terms.empty()) {
      const bool is_member_silent = std::ranges::any_of(member_addresses, [&](const auto& address) {
        return silent_addresses.contains(address);
      });
      // The entry is uncommitted, or the peers have lost it.
      if (!is_member_silent || has_peer_with_committed_entries || is_forced) continue;
    } else if ((peer_terms.size() > 1 && has_peer_with_committed_entries) || is_forced) {
      // Of two copies, either can be the stale one. Usually the later term replaced the earlier.
      if (peer_terms.size() == 1 && *peer_terms.begin() < local_term) continue;
      // One peer may have copied the other's stale entries.
      if (*peer_terms.rbegin() < local_term) {
        return make_error(
            StatusCode::kDataLoss,
            "the log replicas hold different entries after a lost disk write: "
            "index={} term={} peer_terms=[{}]; the earlier term is usually the stale "
            "one, so keep this replica's data directory, which may hold the only copy "
            "of acknowledged writes",
            index - 1, local_term, fmt::join(peer_terms, ", "));
      }
      spdlog::error("the log has a stale entry: index={} term={} peer_terms=[{}]", index - 1,
                    local_term, fmt::join(peer_terms, ", "));
      return index;
    }
    spdlog::warn(
        "log recovery is waiting for a peer that confirms entry index={} term={}: peer_terms=[{}] "
        "silent_addresses=[{}]",
        index - 1, local_term, fmt::join(peer_terms, ", "), fmt::join(silent_addresses, ", "));
    return make_error(StatusCode::kUnavailable, "log entry index={} is not confirmed", index - 1);
  }
  return std::nullopt;
}

}  // namespace kestrel::replica
