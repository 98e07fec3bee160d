#include "roles/gateway/reach_monitor.h"

#include <spdlog/spdlog.h>

#include "cluster/proto/search_methods.h"
#include "roles/gateway/drain.h"

namespace kestrel::gateway {
namespace {

constexpr auto kReachProbeTimeout = std::chrono::seconds(5);
// Outlasts an election.
constexpr auto kPeerStatusTimeout = std::chrono::seconds(2);

}  // namespace

ReachMonitor::ReachMonitor(const config::NodeContext& context, log_client::LogClient& log,
                           const ClusterState& cluster)
    : context_(context), log_(log), cluster_(cluster) {
  loop_->post_task([this] { run_tick(); });
}

bool ReachMonitor::is_isolated() const {
  const MutexLock lock(mutex_);
  return detector_ && detector_->is_isolated();
}

void ReachMonitor::fill_status(pb::NodeStatus& status) const {
  for (const std::string& name : cluster_.reachability->list_unreachable_nodes(Clock::now()))
    status.add_unreachable_nodes(name);
  const MutexLock lock(mutex_);
  if (!detector_) return;
  *status.mutable_reach() = detector_->measure_reach(Clock::now());
  status.set_is_isolated(detector_->is_isolated());
}

void ReachMonitor::run_tick() {
  loop_->post_after(StallHistory::kTickInterval, [this] { run_tick(); });
  const auto topology = cluster_.get_topology();
  if (!topology) return;
  const Clock::time_point now = Clock::now();
  const bool is_probe_due = now >= next_probe_at_;
  pb::ProbeRequest request;
  {
    const MutexLock lock(mutex_);
    if (!detector_) detector_.emplace(context_.node.name);
    detector_->record_tick(topology, cluster_.get_confirmation_time(), now);
    if (is_probe_due) {
      request.set_is_gateway_steady(detector_->is_steady(now) && cluster_.is_ready() &&
                                    !is_draining(topology.get(), context_.node.name));
      if (!is_requesting_statuses_ && detector_->needs_peer_statuses(now)) request_peer_statuses();
    }
  }
  report_change();
  if (!is_probe_due) return;
  next_probe_at_ = now + IsolationDetector::kProbeInterval;
  update_targets(topology->manifest);
  for (auto& [name, target] : targets_) {
    if (!target.is_probing) send_probe(name, target, request);
  }
}

// Logging can block, so it holds no lock that /readyz needs.
void ReachMonitor::report_change() {
  if (is_isolated() == was_isolated_) return;
  was_isolated_ = !was_isolated_;
  if (!was_isolated_) return spdlog::info("no longer isolated");
  spdlog::warn("isolated: another gateway reaches more nodes in time, so /readyz fails");
}

// An unreachable node that has lost its replicas is still a target, or it would get them back.
void ReachMonitor::update_targets(const pb::Manifest& manifest) {
  if (std::exchange(manifest_version_, manifest.version()) == manifest.version()) return;
  std::map<std::string, std::string> addresses;
  for (const pb::Member& member : manifest.members()) {
    if (!member.is_removed() && (member.role() == "hot" || member.role() == "cold"))
      addresses[member.name()] = member.address();
  }
  for (const pb::SearchNode& node : manifest.nodes()) addresses[node.name()] = node.address();
  std::erase_if(targets_, [&](const auto& entry) {
    const auto address = addresses.find(entry.first);
    return address == addresses.end() || address->second != entry.second.channel->get_address();
  });
  for (const auto& [name, address] : addresses) {
    std::unique_ptr<rpc::Channel>& channel = targets_[name].channel;
    if (!channel)
      channel = std::make_unique<rpc::Channel>(*loop_, context_.credentials, address, name);
  }
}

void ReachMonitor::send_probe(const std::string& name, Target& target,
                              const pb::ProbeRequest& request) {
  const Deadline deadline = make_deadline(kReachProbeTimeout);
  cluster_.reachability->start_probe(name, Clock::now(), deadline);
  target.is_probing = true;
  target.channel->call(
      kProbeMethod, request, deadline,
      [this, &name, &target, sent_at = Clock::now()](const Result<pb::ProbeResponse>& response) {
        target.is_probing = false;
        cluster_.reachability->finish_probe(name, response.ok(), Clock::now());
        const MutexLock lock(mutex_);
        if (response.ok() && detector_)
          detector_->record_response(name, response->has_steady_gateway(), sent_at, Clock::now());
      });
}

void ReachMonitor::request_peer_statuses() {
  is_requesting_statuses_ = true;
  log_.get_role_status(
      config::Role::kGateway, make_deadline(kPeerStatusTimeout),
      [this, loop = loop_, requested_at = Clock::now()](const Result<pb::ClusterStatus>& status) {
        loop->post_task(
            [this, requested_at, status] { handle_peer_statuses(status, requested_at); });
      });
}

void ReachMonitor::handle_peer_statuses(const Result<pb::ClusterStatus>& status,
                                        Clock::time_point requested_at) {
  is_requesting_statuses_ = false;
  const MutexLock lock(mutex_);
  if (detector_) detector_->compare_with_peers(status, requested_at, Clock::now());
}

}  // namespace kestrel::gateway
