// Pre-votes and votes.
#include "roles/log/raft/consensus.h"
#include "roles/log/raft/quorum.h"

namespace kestrel::raft {
namespace {

bool includes_majority(const std::set<std::string>& names,
                       const wire::Configuration& configuration) {
  return get_majority_value(configuration,
                            [&](const std::string& name) { return names.contains(name); });
}

}  // namespace

void Consensus::reset_election_deadline(TimeMs timeout_ms) {
  const auto jitter_ms = static_cast<TimeMs>(random_() % options_.election_jitter_ms);
  election_deadline_ms_ = now_.monotonic_ms + timeout_ms + jitter_ms;
}

void Consensus::begin_pre_vote() {
  // A pre-vote disturbs nobody, so a failed one is repeated sooner than an election.
  reset_election_deadline(2 * options_.heartbeat_interval_ms);
  const wire::Configuration configuration = get_election_configuration();
  const wire::Member* self = find_member(configuration, options_.name);
  if (is_recovering_ || self == nullptr || !self->is_voter() || write_start_time_ms_) return;
  pre_votes_ = {options_.name};
  request_votes(/*is_pre_vote=*/true);
}

void Consensus::request_votes(bool is_pre_vote) {
  const wire::Configuration configuration = get_election_configuration();
  for (const wire::Member& member : configuration.members()) {
    if (!member.is_voter() || member.name() == options_.name) continue;
    wire::VoteRequest& request = *add_message(member.name()).mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    *request.mutable_last_entry() = encode_entry_id(log_.get_last_id());
  }
}

void Consensus::handle_vote_request(const wire::Message& message) {
  const wire::VoteRequest& request = message.vote_request();
  if (is_recovering_) return record_peer_log(message.sender(), request.last_entry());
  if (get_entry_id(request.last_entry()) < log_.get_last_id()) return;
  if (request.is_pre_vote()) {
    if (has_recent_leader() || durable_term_ != term_) return;
    // Of two replicas whose pre-votes cross, one withdraws, which avoids a split vote.
    if (message.sender() < options_.name) pre_votes_.clear();
    add_message(message.sender()).mutable_vote_response()->set_is_pre_vote(true);
  } else if (voted_for_.empty() || voted_for_ == message.sender()) {
    voted_for_ = message.sender();
    is_vote_response_due_ = true;
    pre_votes_.clear();
    reset_election_deadline(options_.election_timeout_ms);
  }
}

void Consensus::handle_vote_response(const wire::Message& message) {
  std::set<std::string>& voters = message.vote_response().is_pre_vote() ? pre_votes_ : votes_;
  if (!voters.empty()) voters.insert(message.sender());
}

void Consensus::advance_election() {
  const auto is_majority = [this](const std::set<std::string>& names) {
    return !names.empty() && includes_majority(names, get_election_configuration());
  };
  // A vote, including a candidate's own, counts only once its term is durable.
  if (durable_term_ != term_) return;
  if (is_vote_response_due_) {
    is_vote_response_due_ = false;
    add_message(voted_for_).mutable_vote_response();
  }
  // The time of entry 1 is the log's ID. Votes may be too old to show a majority's clocks.
  if (is_majority(votes_) && (log_.get_last_index() > 0 || get_majority_time_ms() > 0)) {
    const bool needs_demoted_replica =
        !includes_majority(votes_, log_.get_configuration()) ||
        !find_replica(log_.get_configuration(), options_.name)->is_voter();
    become_leader();
    if (needs_demoted_replica) append_configuration(get_election_configuration());
  } else if (is_majority(pre_votes_)) {
    observe_term(term_ + 1);
    role_ = Role::kCandidate;
    voted_for_ = options_.name;
    votes_ = {options_.name};
    reset_election_deadline(options_.election_timeout_ms);
    request_votes(/*is_pre_vote=*/false);
  }
}

}  // namespace kestrel::raft
