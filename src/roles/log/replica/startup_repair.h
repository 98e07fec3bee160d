// Completes a log that lacks entries at start, from peers, before the replica takes part in
// consensus. Used only on the loop.
#pragma once

#include <set>

#include "roles/log/replica/context.h"

namespace kestrel::replica {

class StartupRepair {
 public:
  // `context` must outlive the repair.
  explicit StartupRepair(Context& context) : context_(context) {}

  // Begins to repair `loaded`, which is not complete, in a cluster of `voter_count` voters.
  void begin_repair(LoadedState loaded, int voter_count);
  // Starts the next attempt if one is due. `done` gets the state after a successful one, which may
  // need another repair.
  void run_job(bool is_forced, std::function<void(LoadedState)> done);
  void observe_request(const wire::DeliverRequest& request);

 private:
  Status fill_gap(const LoadedState& loaded, const std::vector<std::string>& addresses,
                  bool may_discard);
  Status fill_prefix(const LoadedState& loaded, const std::vector<std::string>& addresses,
                     raft::Index first_index, bool may_give_up);

  Context& context_;
  std::shared_ptr<const LoadedState> loaded_;
  // The peers whose logs are complete.
  std::set<std::string> intact_peers_;
  // The lowest count here or on a peer: the local configuration may be lost with the entries.
  std::size_t voter_count_ = SIZE_MAX;
  // The last entry of the most up-to-date one of those logs.
  raft::EntryId peer_entry_;
  std::string leader_name_;
  int forced_failure_count_ = 0;
  Job job_;
};

}  // namespace kestrel::replica
