#include "roles/log/raft/recovery_poll.h"

#include <algorithm>
#include <utility>

namespace kestrel::raft {

void RecoveryPoll::set_peers(std::set<std::string> peers) {
  if (peers == peers_) return;
  peers_ = std::move(peers);
  required_entry_.reset();
  incarnations_.clear();
  begin_round();
}

void RecoveryPoll::record_answer(const std::string& peer, Incarnation incarnation,
                                 std::uint64_t round, EntryId last_entry) {
  if (round != round_ || !peers_.contains(peer)) return;
  if (!incarnations_.emplace(peer, incarnation).second) return;
  latest_entry_ = std::max(latest_entry_, last_entry);
  if (incarnations_.size() < peers_.size()) return;
  if (incarnations_ == previous_incarnations_) required_entry_ = latest_entry_;
  begin_round();
}

std::optional<EntryId> RecoveryPoll::get_required_entry() const {
  return peers_.empty() ? EntryId() : required_entry_;
}

void RecoveryPoll::begin_round() {
  previous_incarnations_ = std::exchange(incarnations_, {});
  latest_entry_ = {};
  ++round_;
}

}  // namespace kestrel::raft
