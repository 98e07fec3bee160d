// The leader's side of replication, commitment and read confirmation.
#include <algorithm>
#include <utility>

#include "base/version.h"
#include "roles/log/raft/consensus.h"
#include "roles/log/raft/quorum.h"

namespace kestrel::raft {
namespace {

// A record without a term differs from one that a forced recovery lost only by its time, which may
// stand still. The step is as random as the term, so another recovery takes another one.
TimeMs add_forced_time_step(TimeMs time_ms, Term term) {
  constexpr Term kMaxStepMs = 1000;
  return time_ms + 1 + static_cast<TimeMs>(term % kMaxStepMs);
}

}  // namespace

// Returns the highest value of `field` that a majority has reached, without recovering replicas.
template <typename Value>
Value Consensus::get_acknowledged_value(Value own_value, Value Progress::*field) const {
  return get_majority_value(log_.get_configuration(), [&](const std::string& name) {
    if (name == options_.name) return own_value;
    const Progress& progress = followers_.at(name);
    return progress.is_recovering ? Value() : progress.*field;
  });
}

Result<EntryId> Consensus::propose_command(std::string command, TimeMs identifying_time_ms) {
  RETURN_IF_ERROR(check_leadership());
  wire::Entry entry;
  entry.set_command(std::move(command));
  // Restored records can be ahead of the log's time. After the forced recovery of an earlier
  // release, which names no leader, a step would come too late.
  if (log_.get_leader_incarnation(forced_term_start_) != 0 &&
      identifying_time_ms > get_entry_time_ms()) {
    entry.set_time_ms(add_forced_time_step(identifying_time_ms, term_));
  }
  return append_as_leader(std::move(entry));
}

Result<EntryId> Consensus::accept_time() {
  RETURN_IF_ERROR(check_leadership());
  wire::Entry entry;
  entry.set_time_ms(get_majority_time_ms());
  return append_as_leader(std::move(entry));
}

Status Consensus::begin_read(std::uint64_t read_id, bool may_wait) {
  RETURN_IF_ERROR(check_leadership());
  pending_reads_.push_back({read_id, next_sequence_});
  if (!may_wait) schedule_heartbeats();
  return {};
}

TimeMs Consensus::get_contact_time_ms() const {
  return is_leader() ? get_acknowledged_value(now_.monotonic_ms, &Progress::response_time_ms)
                     : session_.caught_up_time_ms;
}

Status Consensus::check_leadership() const {
  if (is_leader()) return {};
  return make_error(StatusCode::kFailedPrecondition, "not the log leader: name={} leader={}",
                    options_.name, leader_name_);
}

void Consensus::become_leader() {
  role_ = Role::kLeader;
  leader_name_ = options_.name;
  leadership_start_time_ms_ = now_.monotonic_ms;
  pre_votes_.clear();
  votes_.clear();
  ++marker_request_id_;
  update_followers();
  if (log_.get_last_index() == 0) {
    append_configuration(log_.get_configuration());
  } else {
    wire::Entry entry;
    entry.set_previous_term(log_.get_last_id().term);
    append_as_leader(std::move(entry));
  }
  forced_term_start_ = log_.find_forced_term_start();
}

void Consensus::resign_leadership() {
  for (const auto& [name, progress] : followers_) add_message(name).mutable_resignation();
  become_follower();
}

bool Consensus::has_serving_successor() const {
  return std::ranges::any_of(followers_, [this](const auto& follower) {
    const Progress& progress = follower.second;
    return progress.can_serve && progress.match_index == log_.get_last_index() &&
           has_caught_up(follower.first) &&
           find_replica(log_.get_configuration(), follower.first)->is_voter();
  });
}

void Consensus::check_leader_timeouts() {
  const TimeMs now_ms = now_.monotonic_ms;
  if (now_ms < heartbeat_deadline_ms_) return;
  heartbeat_deadline_ms_ = now_ms + options_.heartbeat_interval_ms;
  schedule_heartbeats();

  const TimeMs quorum_time_ms = std::max(
      leadership_start_time_ms_, get_acknowledged_value(now_ms, &Progress::response_time_ms));
  const bool is_disk_stalled =
      now_ms - write_start_time_ms_.value_or(now_ms) > options_.write_timeout_ms &&
      commit_index_ > log_.get_durable_index();
  // A replay that ends sooner than an election does not justify one.
  const bool should_hand_over = !can_serve_ && has_commit_in_term() &&
                                now_ms - leadership_start_time_ms_ > options_.election_jitter_ms &&
                                has_serving_successor();
  if (now_ms - quorum_time_ms > options_.quorum_timeout_ms || is_disk_stalled || should_hand_over)
    resign_leadership();
}

EntryId Consensus::append_as_leader(wire::Entry entry) {
  entry.set_index(log_.get_last_index() + 1);
  entry.set_term(term_);
  if (entry.index() == 1) entry.set_creator_feature_level(kFeatureLevel);
  entry.set_time_ms(std::max(entry.time_ms(), get_entry_time_ms()));
  if (ordered_marker_entry_ > log_.get_recorded_marker_entry())
    *entry.mutable_marked_entry() = encode_entry_id(ordered_marker_entry_);
  const Term previous_term = log_.get_last_id().term;
  if (previous_term != term_) entry.set_leader_incarnation(options_.incarnation);
  if (has_forced_recovery_between(previous_term, term_) && entry.time_ms() == log_.get_time_ms())
    entry.set_time_ms(add_forced_time_step(entry.time_ms(), term_));
  log_.append_entry(std::make_shared<const wire::Entry>(std::move(entry)));
  return log_.get_last_id();
}

void Consensus::handle_append_response(const wire::Message& message) {
  const auto follower = followers_.find(message.sender());
  if (follower == followers_.end()) return;
  Progress& progress = follower->second;
  const wire::AppendResponse& response = message.append_response();
  if (response.sequence() < progress.min_sequence) return;

  if (message.incarnation() != progress.incarnation) {
    // Earlier incarnations ended before request next_sequence_, so they cannot answer it.
    progress = {.incarnation = message.incarnation(),
                .next_index = progress.next_index,
                .min_sequence = next_sequence_};
  }
  if (!response.is_recovering()) progress.is_recovering = false;
  progress.response_time_ms = now_.monotonic_ms;
  progress.acknowledged_sequence = std::max(progress.acknowledged_sequence, response.sequence());
  progress.can_serve = response.can_serve();
  progress.blocked_since_ms = progress.blocked_since_ms.value_or(now_.monotonic_ms);
  if (!response.is_disk_blocked()) progress.blocked_since_ms.reset();
  if (response.match_index() > progress.match_index || response.match_index() >= commit_index_) {
    progress.storage_time_ms = now_.monotonic_ms;
  }
  update_replication(progress, response);

  if (progress.is_recovering && progress.rejoin_index == 0) {
    wire::Entry entry;
    entry.set_rejoin_incarnation(progress.incarnation);
    progress.rejoin_index = append_as_leader(std::move(entry)).index;
  }
}

void Consensus::update_replication(Progress& progress, const wire::AppendResponse& response) {
  progress.is_probing = response.has_rejection_hint();
  if (progress.is_probing) {
    const EntryId hint = get_entry_id(response.rejection_hint());
    progress.next_index = log_.find_possible_match(hint).index + 1;
    progress.match_index = std::min(progress.match_index, progress.next_index - 1);
    progress.min_sequence = next_sequence_;
    progress.is_request_due = true;
    progress.in_flight.clear();
    progress.in_flight_bytes = 0;
    return;
  }
  progress.match_index = std::max(progress.match_index, response.match_index());
  // Installing a snapshot moves the follower's commit index past the entries sent to it.
  progress.next_index =
      std::max(progress.next_index, std::min(response.commit_index(), log_.get_last_index()) + 1);
  while (!progress.in_flight.empty() && progress.in_flight.front().first <= progress.match_index) {
    progress.in_flight_bytes -= progress.in_flight.front().second;
    progress.in_flight.pop_front();
  }
}

void Consensus::schedule_heartbeats() {
  for (auto& [name, progress] : followers_)
    progress.is_request_due = progress.needs_response = true;
}

void Consensus::advance_leader() {
  const Index majority_index =
      get_acknowledged_value(log_.get_durable_index(), &Progress::match_index);
  if (majority_index > commit_index_ && log_.get_id(majority_index).term == term_) {
    const Index configuration_index = log_.get_configuration_index();
    if (commit_index_ < configuration_index && configuration_index <= majority_index)
      ++marker_request_id_;
    commit_index_ = majority_index;
    for (auto& [name, progress] : followers_) progress.is_request_due = true;
  }
  if (!pending_reads_.empty() && has_commit_in_term()) {
    const std::uint64_t sequence =
        get_acknowledged_value(next_sequence_, &Progress::acknowledged_sequence);
    while (!pending_reads_.empty() && pending_reads_.front().min_sequence <= sequence) {
      output_.confirmed_reads.push_back({pending_reads_.front().read_id, commit_index_});
      pending_reads_.pop_front();
    }
  }
  advance_membership();
  for (auto& [name, progress] : followers_) replicate_entries(name, progress);
}

void Consensus::replicate_entries(const std::string& peer, Progress& progress) {
  while (!progress.is_probing && progress.next_index <= log_.get_last_index() &&
         progress.in_flight_bytes < options_.max_in_flight_bytes) {
    const Entries entries = get_or_load_entries({peer, progress.next_index});
    if (entries.empty()) break;
    send_append_request(peer, progress, entries);
  }
  if (progress.is_request_due) send_append_request(peer, progress, {});
}

// A request without entries follows the last entry sent, so its rejection reveals a lost request.
void Consensus::send_append_request(const std::string& peer, Progress& progress,
                                    const Entries& entries) {
  wire::AppendRequest& request = *add_message(peer).mutable_append_request();
  request.set_sequence(next_sequence_++);
  request.set_commit_index(commit_index_);
  fill_slice(progress.next_index - 1, entries, *request.mutable_slice());
  if (progress.is_recovering) {
    request.set_rejoin_index(progress.rejoin_index);
    request.set_rejoin_incarnation(progress.incarnation);
  }
  request.set_is_response_optional(!std::exchange(progress.needs_response, false) &&
                                   !progress.is_recovering && !progress.is_probing);
  progress.is_request_due = false;
  if (entries.empty()) return;

  std::size_t request_bytes = 0;
  for (const EntryPointer& entry : entries) request_bytes += get_entry_bytes(*entry);
  progress.next_index += entries.size();
  progress.in_flight.emplace_back(progress.next_index - 1, request_bytes);
  progress.in_flight_bytes += request_bytes;
}

}  // namespace kestrel::raft
