#include "roles/log/replica/process_fence.h"

#include <algorithm>

namespace kestrel::replica {

void ProcessFence::add_claims(wire::DeliverRequest& request) const {
  for (const auto& [name, rank] : ranks_) {
    wire::ProcessClaim& claim = *request.add_claims();
    claim.set_name(name);
    claim.set_generation(rank.first);
    claim.set_id(rank.second);
  }
}

bool ProcessFence::observe_claims(const wire::DeliverRequest& request) {
  // Releases before 0.4.0 send no claims.
  bool is_sender_current = true;
  for (const wire::ProcessClaim& claim : request.claims()) {
    const Rank rank(claim.generation(), claim.id());
    Rank& highest_rank = ranks_[claim.name()];
    highest_rank = std::max(highest_rank, rank);
    if (claim.name() == request.message().sender()) is_sender_current = rank == highest_rank;
  }
  return is_sender_current;
}

bool ProcessFence::renew_claim() {
  // Late messages of a process that has ended can carry its first claim and a renewed one.
  constexpr int kMaxSupersessionCount = 3;
  const auto [generation, id] = ranks_.at(name_);
  if (++supersession_counts_[id] > kMaxSupersessionCount) return false;
  own_rank_.first = generation + 1;
  ranks_[name_] = own_rank_;
  return true;
}

}  // namespace kestrel::replica
