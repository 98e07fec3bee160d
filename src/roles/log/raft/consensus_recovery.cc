// Recovery after a start: polling the other members, copying the most up-to-date log when there is
// no leader, and the conditions that end recovery.
#include <algorithm>
#include <utility>

#include "roles/log/raft/consensus.h"

namespace kestrel::raft {
namespace {

constexpr Term kForcedTermIncrement = 1'000'000;
constexpr TimeMs kCopyTimeoutMs = 500;
// A peer that has not reported its log for this long is neither copied from nor, in a forced
// recovery, waited for.
constexpr TimeMs kReportTimeoutMs = 2000;

}  // namespace

void Consensus::force_recovery() {
  if (!is_recovering_ || std::exchange(recovery_.is_forced, true)) return;
  // The silent members may have used later terms. Reusing one could give two different entries the
  // same ID, and a member that returns would then not notice that it has diverged.
  observe_term(term_ + kForcedTermIncrement + random_() % kForcedTermIncrement);
}

// Includes learners, which may have been promoted by an entry that only they hold, and the members
// of the previous configuration, which can still be elected if the last one is not committed.
std::set<std::string> Consensus::get_recovery_peers() const {
  std::set<std::string> peers;
  for (const int age : {0, 1}) {
    for (const auto& member : log_.get_configuration(age).members()) peers.insert(member.name());
  }
  peers.erase(options_.name);
  return peers;
}

std::set<std::string> Consensus::get_awaited_peers() const {
  if (!is_recovering_ || !find_member(log_.get_configuration(), options_.name)) return {};
  std::set<std::string> peers = get_recovery_peers();
  std::erase_if(peers, [this](const std::string& peer) {
    const auto report = recovery_.peer_logs.find(peer);
    const TimeMs contact_time_ms = report == recovery_.peer_logs.end()
                                       ? recovery_.start_time_ms
                                       : report->second.report_time_ms;
    return now_.monotonic_ms - contact_time_ms <= kReportTimeoutMs;
  });
  return peers;
}

// Requests count as well as answers, because their sender may belong to a configuration that the
// local log does not reach, and then is never polled.
void Consensus::record_peer_log(const std::string& peer, const wire::EntryId& last_entry) {
  recovery_.peer_logs[peer] = {get_entry_id(last_entry), now_.monotonic_ms};
}

void Consensus::handle_poll_request(const wire::Message& message) {
  wire::RecoveryPoll& response = *add_message(message.sender()).mutable_poll_response();
  response = message.poll_request();
  *response.mutable_last_entry() = encode_entry_id(log_.get_last_id());
  record_peer_log(message.sender(), message.poll_request().last_entry());
}

void Consensus::handle_poll_response(const wire::Message& message) {
  const wire::RecoveryPoll& response = message.poll_response();
  if (response.poller_incarnation() != options_.incarnation) return;
  record_peer_log(message.sender(), response.last_entry());
  recovery_.poll.record_answer(message.sender(), message.incarnation(), response.round(),
                               get_entry_id(response.last_entry()));
}

void Consensus::handle_copy_request(const wire::Message& message) {
  const EntryId hint = get_entry_id(message.copy_request());
  const Index previous_index = log_.find_possible_match(hint).index;
  const Entries entries =
      get_or_load_entries({message.sender(), previous_index + 1, /*is_recovery_copy=*/true});
  if (!loading_peers_.contains(message.sender())) {
    send_copy_response(message.sender(), previous_index, entries);
  }
}

void Consensus::send_copy_response(const std::string& peer, Index previous_index,
                                   const Entries& entries) {
  wire::CopyResponse& response = *add_message(peer).mutable_copy_response();
  fill_slice(previous_index, entries, *response.mutable_slice());
  *response.mutable_last_entry() = encode_entry_id(log_.get_last_id());
}

void Consensus::handle_copy_response(const std::string& sender, wire::CopyResponse& response) {
  const EntryId last_entry = log_.get_last_id();
  // Only a more up-to-date log is certain to hold every entry that this replica helped to commit.
  if (!is_recovering_ || get_entry_id(response.last_entry()) <= last_entry) return;
  if (has_recent_leader() || contradicts_committed_entry(response.slice())) return;

  const EntryId previous = get_entry_id(response.slice().previous());
  std::optional<EntryId> hint;
  if (log_.contains(previous)) {
    store_slice(sender, *response.mutable_slice());
    session_.verified_index = 0;
  } else {
    hint = log_.find_possible_match(previous);
  }
  // Only progress triggers the next request, so a duplicated response does not multiply them.
  if (log_.get_last_id() != last_entry || (hint && hint != recovery_.copy_hint)) {
    recovery_.copy_deadline_ms = 0;
  }
  recovery_.copy_hint = hint;
}

void Consensus::send_poll_requests() {
  recovery_.poll_deadline_ms = now_.monotonic_ms + options_.heartbeat_interval_ms;
  for (const std::string& peer : get_recovery_peers()) {
    wire::RecoveryPoll& request = *add_message(peer).mutable_poll_request();
    request.set_poller_incarnation(options_.incarnation);
    request.set_round(recovery_.poll.get_round());
    *request.mutable_last_entry() = encode_entry_id(log_.get_last_id());
  }
}

void Consensus::send_copy_request() {
  const std::string* source = nullptr;
  EntryId latest_entry = log_.get_last_id();
  for (const auto& [peer, report] : recovery_.peer_logs) {
    if (report.last_entry > latest_entry &&
        now_.monotonic_ms - report.report_time_ms <= kReportTimeoutMs) {
      source = &peer;
      latest_entry = report.last_entry;
    }
  }
  if (source == nullptr) return;
  recovery_.copy_deadline_ms = now_.monotonic_ms + kCopyTimeoutMs;
  *add_message(*source).mutable_copy_request() =
      encode_entry_id(recovery_.copy_hint.value_or(log_.get_last_id()));
}

bool Consensus::holds_required_log() const {
  const std::optional<EntryId> required_entry = recovery_.poll.get_required_entry();
  if (!required_entry || log_.get_id(log_.get_durable_index()) < *required_entry) return false;
  return log_.get_durable_index() > 0 || may_create_cluster_ || recovery_.is_forced;
}

void Consensus::advance_recovery() {
  std::set<std::string> peers = get_recovery_peers();
  if (recovery_.is_forced) {
    for (const std::string& peer : get_awaited_peers()) peers.erase(peer);
  }
  recovery_.poll.set_peers(std::move(peers));

  const bool is_member = find_member(log_.get_configuration(), options_.name) != nullptr;
  const Index rejoin_index = recovery_.committed_rejoin_index;
  const bool has_rejoined = rejoin_index > 0 && rejoin_index <= log_.get_durable_index();
  if (durable_term_ == term_ && (has_rejoined || (is_member && holds_required_log()))) {
    is_recovering_ = false;
    voted_for_ = options_.name;
    session_.is_response_due = true;
    if (leader_name_.empty()) reset_election_deadline(0);
    return;
  }

  if (is_member && now_.monotonic_ms >= recovery_.poll_deadline_ms) send_poll_requests();
  // Waiting for the previous slice to be written bounds the memory that a copy takes.
  if (!has_recent_leader() && now_.monotonic_ms >= recovery_.copy_deadline_ms &&
      !write_start_time_ms_) {
    send_copy_request();
  }
}

}  // namespace kestrel::raft
