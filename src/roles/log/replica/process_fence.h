// Decides which of the processes that run under one replica's name counts. Consensus counts by
// name, so two that both counted could form two majorities.
//
// The process that recovered last wins. Every message carries all claims that its sender knows.
// Each quorum includes a replica that took part in that recovery, or that has recovered from one
// since, and so spreads the claim. The driver stores the claims. Not thread-safe.
#pragma once

#include <map>

#include "cluster/proto/replica.pb.h"

namespace kestrel::replica {

class ProcessFence {
 public:
  // `generation` should exceed that of earlier processes, as the wall time does. `id` is random.
  ProcessFence(std::string name, std::uint64_t generation, std::uint64_t id)
      : name_(std::move(name)), own_rank_(generation, id), ranks_{{name_, own_rank_}} {}

  // Adopts an earlier result of encode_claims, and supersedes the process that stored it. Call it
  // before the other methods.
  void restore_claims(const std::string& bytes);
  std::string encode_claims() const;
  // Starts at 0, and increases whenever a request or a renewal changes a claim.
  std::uint64_t get_version() const { return version_; }

  void add_claims(wire::DeliverRequest& request) const;
  // Merges the claims of `request`. Returns false if another process has superseded its sender.
  bool observe_claims(const wire::DeliverRequest& request);
  bool is_superseded() const { return ranks_.at(name_) != own_rank_; }
  // Supersedes every known process with this one's name. Its recovery must then begin anew.
  // Returns false instead if the other process keeps doing the same, and so still runs. Of two such
  // processes, one that `has_lost_log` gives up first.
  bool renew_claim(bool has_lost_log);

 private:
  // A claim's generation and ID.
  using Rank = std::pair<std::uint64_t, std::uint64_t>;

  const std::string name_;
  Rank own_rank_;
  std::map<std::string, Rank> ranks_;
  std::uint64_t version_ = 0;
  // How often each other process has superseded this one, by its ID.
  std::map<std::uint64_t, int> supersession_counts_;
};

}  // namespace kestrel::replica
