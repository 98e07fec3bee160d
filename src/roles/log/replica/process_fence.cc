#include "roles/log/replica/process_fence.h"

#include <algorithm>

namespace kestrel::replica {

void ProcessFence::restore_claims(const std::string& bytes) {
  wire::StoredClaims stored;
  stored.ParseFromString(bytes);
  for (const wire::ProcessClaim& claim : stored.claims()) {
    if (claim.name() == name_) own_rank_.first = std::max(own_rank_.first, claim.generation() + 1);
    ranks_[claim.name()] = {claim.generation(), claim.id()};
  }
  ranks_[name_] = own_rank_;
}

std::string ProcessFence::encode_claims() const {
  wire::DeliverRequest request;
  add_claims(request);
  wire::StoredClaims stored;
  stored.mutable_claims()->Swap(request.mutable_claims());
  return stored.SerializeAsString();
}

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
    version_ += rank > highest_rank;
    highest_rank = std::max(highest_rank, rank);
    if (claim.name() == request.message().sender()) is_sender_current = rank == highest_rank;
  }
  return is_sender_current;
}

bool ProcessFence::renew_claim(bool has_lost_log) {
  // Late messages of a process that has ended can carry its first claim and a renewed one.
  const int max_supersession_count = has_lost_log ? 3 : 5;
  const auto [generation, id] = ranks_.at(name_);
  if (++supersession_counts_[id] > max_supersession_count) return false;
  ++version_;
  own_rank_.first = generation + 1;
  ranks_[name_] = own_rank_;
  return true;
}

}  // namespace kestrel::replica
