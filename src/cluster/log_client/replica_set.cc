#include "cluster/log_client/replica_set.h"

#include <algorithm>
#include <random>

#include "cluster/config/cluster_config.h"

namespace kestrel::log_client {
namespace {

using namespace std::chrono_literals;

constexpr auto kDiscoveryInterval = 40ms;
// An attempt that is unanswered for this long starts a search for a newer leader.
constexpr auto kSlowAttemptThreshold = 150ms;
constexpr auto kProbeTimeout = 1s;
constexpr auto kMemberRefreshInterval = 3s;
constexpr auto kSpareProbeDelay = 300ms;
// Exceeds an election timeout, so that a leader's stall causes no election that it would not
// anyway.
constexpr auto kLeaderSilenceTimeout = 900ms;
constexpr auto kSeedReloadInterval = 2s;

bool is_retryable(const Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsUnavailable(status) ||
         absl::IsAborted(status) || absl::IsResourceExhausted(status) ||
         absl::IsDeadlineExceeded(status);
}

}  // namespace

ReplicaSet::ReplicaSet(rpc::Credentials credentials, std::vector<std::string> seed_addresses,
                       rpc::EventLoop* loop, Path config_path)
    : loop_(loop != nullptr ? *loop : own_loop_.emplace()),
      credentials_(std::move(credentials)),
      config_path_(std::move(config_path)),
      seed_addresses_(std::move(seed_addresses)),
      read_addresses_(seed_addresses_),
      read_index_(std::random_device()()) {
  KESTREL_CHECK(!seed_addresses_.empty(), "the configuration has no node with role=log");
  loop_.post_task([this] { run_discovery_tick(); });
}

ReplicaSet::~ReplicaSet() { loop_.stop(); }

std::string ReplicaSet::get_read_address() {
  const std::lock_guard lock(mutex_);
  return read_addresses_[read_index_ % read_addresses_.size()];
}

std::vector<std::string> ReplicaSet::list_read_addresses() {
  const std::lock_guard lock(mutex_);
  return read_addresses_;
}

void ReplicaSet::select_read_address(const std::string& address) {
  const std::lock_guard lock(mutex_);
  const auto match = std::ranges::find(read_addresses_, address);
  if (match != read_addresses_.end()) read_index_ = match - read_addresses_.begin();
}

void ReplicaSet::skip_read_address(const std::string& address) {
  const std::lock_guard lock(mutex_);
  if (read_addresses_[read_index_ % read_addresses_.size()] == address) ++read_index_;
}

ReplicaSet::Peer& ReplicaSet::get_peer(const std::string& address) {
  return peers_.try_emplace(address, loop_, credentials_, address).first->second;
}

void ReplicaSet::start_call(const std::shared_ptr<LeaderCall>& call, Deadline deadline) {
  const std::uint64_t call_id = next_call_id_++;
  calls_[call_id] = call;
  call->deadline_timer = std::make_unique<rpc::Timer>(loop_);
  call->deadline_timer->schedule(deadline, [this, call_id] { expire_call(call_id); });
  if (!leader_address_.empty()) send_to_leader(call_id, *call);
  schedule_discovery(make_deadline(kDiscoveryInterval));
}

void ReplicaSet::send_to_leader(std::uint64_t call_id, LeaderCall& call) {
  call.address = leader_address_;
  call.sent_at = Clock::now();
  call.send(get_peer(leader_address_).channel, {call_id, ++call.attempt_count});
}

void ReplicaSet::expire_call(std::uint64_t call_id) {
  const std::shared_ptr<LeaderCall> call = calls_.extract(call_id).mapped();
  probed_at_ = {};  // Calls with short deadlines must not keep a silent leader selected.
  call->fail(make_error(StatusCode::kUnavailable, "the log did not answer before the deadline: {}",
                        get_message(call->last_error)));
}

bool ReplicaSet::finish_attempt(AttemptId attempt, const Status& status) {
  const auto iterator = calls_.find(attempt.call_id);
  if (iterator == calls_.end()) return false;
  if (!is_retryable(status)) {
    calls_.erase(iterator);
    return true;
  }
  LeaderCall& call = *iterator->second;
  if (attempt.attempt_number != call.attempt_count) return false;
  call.last_error = status;
  // A timeout may only mean a short deadline. Discovery replaces a leader that stays silent.
  if (absl::IsDeadlineExceeded(status)) return false;
  if (call.address == leader_address_) leader_address_.clear();
  call.address.clear();
  return false;
}

void ReplicaSet::run_discovery_tick() {
  const auto now = Clock::now();
  const bool has_waiting_call = std::any_of(calls_.begin(), calls_.end(), [&](const auto& entry) {
    return entry.second->address.empty() || now - entry.second->sent_at > kSlowAttemptThreshold;
  });
  // The leader may answer probes at a new IP address while the calls wait at a dead one.
  if (has_waiting_call && !leader_address_.empty())
    get_peer(leader_address_).channel.fail_draining_calls();
  const bool is_leaderless = leaderless_since_ <= now - kProbeTimeout;
  if (has_waiting_call ||
      now - probed_at_ >= (is_leaderless ? kProbeTimeout : kMemberRefreshInterval))
    probe_replicas(has_waiting_call);
  discovery_time_ = Deadline::max();
  schedule_discovery(calls_.empty() ? make_deadline(kProbeTimeout) : now + kDiscoveryInterval);
}

void ReplicaSet::schedule_discovery(Deadline time) {
  if (time >= discovery_time_) return;
  discovery_time_ = time;
  discovery_timer_.schedule(time, [this] { run_discovery_tick(); });
}

void ReplicaSet::probe_replicas(bool has_waiting_call) {
  pb::DescribeRequest request;
  request.set_is_waiting(has_waiting_call);
  probed_at_ = Clock::now();
  leaderless_since_ = std::min(leaderless_since_, probed_at_);
  if (probed_at_ - leaderless_since_ > kLeaderSilenceTimeout) {
    request.set_is_leader_unreachable(has_waiting_call);
    reload_seed_addresses();
  }
  member_addresses_.insert(seed_addresses_.begin(), seed_addresses_.end());
  for (const std::string& address : member_addresses_) {
    Peer& peer = get_peer(address);
    if (address == leader_address_ && probed_at_ - leaderless_since_ > kSpareProbeDelay) {
      send_spare_probe(peer, request);
    }
    if (std::exchange(peer.is_probe_pending, true)) continue;
    peer.channel.call(log_methods::kDescribe, request, make_deadline(kProbeTimeout),
                      [this, &peer](const Result<pb::ReplicaDescription>& description) {
                        peer.is_probe_pending = false;
                        if (!description.ok()) return skip_read_address(peer.channel.get_address());
                        handle_description(peer.channel.get_address(), *description);
                      });
  }
}

void ReplicaSet::send_spare_probe(Peer& peer, const pb::DescribeRequest& request) {
  if (std::exchange(peer.is_spare_probe_pending, true)) return;
  peer.spare_channel.call(log_methods::kDescribe, request, make_deadline(kProbeTimeout),
                          [this, &peer](const Result<pb::ReplicaDescription>& description) {
                            peer.is_spare_probe_pending = false;
                            if (description.ok() && description->is_leader()) {
                              leaderless_since_ = Clock::time_point::max();
                            }
                          });
}

// Every replica may have been replaced while this process was paused or cut off.
void ReplicaSet::reload_seed_addresses() {
  if (reloaded_addresses_.valid()) {
    if (reloaded_addresses_.wait_for(0s) != std::future_status::ready) return;
    if (auto addresses = reloaded_addresses_.get(); !addresses.empty()) {
      seed_addresses_ = std::move(addresses);
    }
  }
  if (config_path_.empty() || probed_at_ - reloaded_at_ < kSeedReloadInterval) return;
  reloaded_at_ = probed_at_;
  reloaded_addresses_ = std::async(std::launch::async, [path = config_path_] {
    const Result<config::ClusterConfig> cluster = config::load_cluster_config(path);
    return cluster.ok() ? cluster->get_addresses(config::Role::kLog) : std::vector<std::string>();
  });
}

void ReplicaSet::handle_description(const std::string& address,
                                    const pb::ReplicaDescription& description) {
  const bool is_newest_leader =
      description.is_leader() && (leader_address_.empty() || description.term() >= leader_term_);
  if (is_newest_leader) member_addresses_.clear();
  std::vector<std::string> voter_addresses;
  for (const pb::LogMember& member : description.members()) {
    member_addresses_.insert(member.address());
    // Seeds have no names, and a replica's list may be outdated, so this never refuses a peer.
    if (member.address() == address && member.name() != description.name()) {
      get_peer(address).channel.skip_address(
          fmt::format("the peer is node {}, expected {}", description.name(), member.name()));
    }
    if (member.is_voter()) voter_addresses.push_back(member.address());
  }
  if (!is_newest_leader) return;

  leaderless_since_ = Clock::time_point::max();
  leader_address_ = address;
  leader_term_ = description.term();
  if (!voter_addresses.empty()) {
    const std::lock_guard lock(mutex_);
    read_addresses_ = std::move(voter_addresses);
  }
  for (const auto& [call_id, call] : calls_) {
    if (call->address != leader_address_) send_to_leader(call_id, *call);
  }
}

}  // namespace kestrel::log_client
