// Membership changes, one member at a time.
#include <algorithm>
#include <utility>

#include "roles/log/raft/consensus.h"

namespace kestrel::raft {
namespace {

// A sole voter has no peer that could reveal a rollback of its disk.
constexpr int kMinVotersAfterRemoval = 2;
// A learner is promoted when it lags the commit index by at most this many entries.
constexpr Index kMaxPromotionLag = 256;

}  // namespace

Result<EntryId> Consensus::add_member(const std::string& name, const std::string& address) {
  RETURN_IF_ERROR(check_membership_change());
  if (name.empty() || address.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "a log member needs a name and an address: name={} address={}", name,
                      address);
  }
  wire::Configuration configuration = log_.get_configuration();
  wire::Member* added_member = nullptr;
  for (wire::Member& member : *configuration.mutable_members()) {
    if (member.name() == name) {
      added_member = &member;
    } else if (member.address() == address) {
      return make_error(StatusCode::kInvalidArgument, "address={} belongs to log member {}",
                        address, member.name());
    }
  }
  if (added_member == nullptr) added_member = configuration.add_members();
  added_member->set_name(name);
  added_member->set_address(address);
  return append_configuration(std::move(configuration));
}

Result<EntryId> Consensus::remove_member(const std::string& name) {
  RETURN_IF_ERROR(check_membership_change());
  wire::Configuration configuration;
  int voter_count = 0;
  for (const wire::Member& member : log_.get_configuration().members()) {
    if (member.name() == name) continue;
    *configuration.add_members() = member;
    voter_count += member.is_voter();
  }
  const wire::Member* removed_member = find_member(log_.get_configuration(), name);
  if (removed_member && removed_member->is_voter() && voter_count < kMinVotersAfterRemoval) {
    return make_error(StatusCode::kInvalidArgument,
                      "removing log member {} would leave voter_count={}; the minimum is {}", name,
                      voter_count, kMinVotersAfterRemoval);
  }
  if (name == options_.name) {
    resign_leadership();
    return check_leadership();
  }
  return append_configuration(std::move(configuration));
}

Status Consensus::check_membership_change() const {
  RETURN_IF_ERROR(check_leadership());
  // Without a commit in this term, an earlier leader's uncommitted change could still take effect.
  if (has_commit_in_term() && log_.get_configuration_index() <= commit_index_) return {};
  return absl::AbortedError("another log membership change is in progress");
}

EntryId Consensus::append_configuration(wire::Configuration configuration) {
  wire::Entry entry;
  *entry.mutable_configuration() = std::move(configuration);
  const EntryId id = append_as_leader(std::move(entry));
  update_followers();
  return id;
}

void Consensus::update_followers() {
  const wire::Configuration& configuration = log_.get_configuration();
  std::erase_if(followers_,
                [&](const auto& follower) { return !find_member(configuration, follower.first); });
  for (const wire::Member& member : configuration.members()) {
    if (member.name() == options_.name) continue;
    followers_.try_emplace(member.name(), Progress{.next_index = log_.get_last_index() + 1});
  }
}

void Consensus::advance_membership() {
  if (!check_membership_change().ok()) return;
  const wire::Configuration& current = log_.get_configuration();
  // Recovery polls the members of the last two configurations, because it cannot know whether the
  // last one is committed. Repeating a committed removal ends the wait for the removed member.
  if (log_.get_configuration(1).members_size() > current.members_size()) {
    append_configuration(current);
    return;
  }
  for (int index = 0; index < current.members_size(); ++index) {
    if (current.members(index).is_voter()) continue;
    const Progress& progress = followers_.at(current.members(index).name());
    if (progress.is_recovering || progress.match_index + kMaxPromotionLag < commit_index_ ||
        now_.monotonic_ms - progress.response_time_ms > options_.election_timeout_ms) {
      continue;
    }
    wire::Configuration promoted = current;
    promoted.mutable_members(index)->set_is_voter(true);
    append_configuration(std::move(promoted));
    return;
  }
}

}  // namespace kestrel::raft
