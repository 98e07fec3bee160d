#include "roles/log/service/slow_leader_monitor.h"

#include <spdlog/spdlog.h>

#include "cluster/proto/log_methods.h"

namespace kestrel::log {
namespace {

constexpr auto kPingTimeout = std::chrono::seconds(3);
constexpr auto kSteadinessLifetime = std::chrono::milliseconds(300);

}  // namespace

SlowLeaderMonitor::SlowLeaderMonitor(std::string name, rpc::Credentials credentials,
                                     replica::Replica& replica)
    : name_(std::move(name)), credentials_(std::move(credentials)), replica_(replica) {
  loop_.post_task([this] { run_tick(); });
}

void SlowLeaderMonitor::run_tick() {
  loop_.post_after(StallHistory::kTickInterval, [this] { run_tick(); });
  replica::ReplicaStatus status = replica_.get_status();
  std::erase_if(status.members, [this](const replica::Member& member) {
    return !member.is_voter || member.name == name_;
  });
  std::set<std::string> peer_names;
  for (const replica::Member& peer : status.members) peer_names.insert(peer.name);
  std::erase_if(channels_, [&](const auto& entry) { return !peer_names.contains(entry.first); });

  const Clock::time_point now = Clock::now();
  detector_.record_tick(peer_names, status.is_leader ? status.term : 0, now);
  steady_until_ = detector_.is_steady(now) ? now + kSteadinessLifetime : now;
  for (const replica::Member& peer : status.members) send_ping(peer);
  if (!detector_.should_resign(now)) return;
  replica_.resign_leadership(status.term);
  spdlog::warn("resigning in term={}: this leader stalls or has a slow link, unlike its followers",
               status.term);
}

void SlowLeaderMonitor::send_ping(const replica::Member& peer) {
  if (!detector_.start_ping(peer.name, Clock::now())) return;
  std::unique_ptr<rpc::Channel>& channel = channels_[peer.name];
  if (!channel || channel->get_address() != peer.address)
    channel = std::make_unique<rpc::Channel>(loop_, credentials_, peer.address, peer.name);
  channel->call(log_methods::kDescribe, {}, make_deadline(kPingTimeout),
                [this, name = peer.name](const Result<pb::ReplicaDescription>& response) {
                  detector_.finish_ping(name, response.ok() ? &*response : nullptr, Clock::now());
                });
}

}  // namespace kestrel::log
