#include "roles/gateway/isolation_detector.h"

#include "cluster/proto/search_methods.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::gateway {
namespace {

using std::chrono::milliseconds;

// With the peer's heartbeat interval and kProbeInterval, isolation takes at most 1.9 s.
constexpr milliseconds kMissedSilence{1200};
// A longer silence makes a node unsteady for kUnsteadyDuration.
constexpr milliseconds kMaxSteadySilence{700};
constexpr milliseconds kUnsteadyDuration{3000};
// To become isolated, and to remain so.
constexpr milliseconds kMaxPeerHeartbeatAge{800};
constexpr milliseconds kMaxPeerHeartbeatAgeWhileIsolated{2000};
// A gateway reports itself steady only within this time of a confirmation.
constexpr milliseconds kMaxSteadyConfirmationAge{400};
// The gateways ask for confirmations this often, so one's last can follow another's by this time.
constexpr milliseconds kConfirmationSkew{100};
// After an election, the gateways find the new leader within this time of each other.
constexpr milliseconds kMinPeerAdvantage{500};
constexpr milliseconds kPeerReportLifetime{1000};

}  // namespace

void IsolationDetector::Contact::record_response(Clock::time_point time) {
  if (time - silent_since > kMaxSteadySilence) last_gap_end = time;
  silent_since = time;
  has_responded = true;
}

bool IsolationDetector::Contact::is_steady(Clock::time_point now) const {
  return has_responded && now - silent_since <= kMaxSteadySilence &&
         last_gap_end <= now - kUnsteadyDuration;
}

void IsolationDetector::record_tick(std::shared_ptr<const query::Topology> topology,
                                    Clock::time_point confirmed_at, Clock::time_point now) {
  stalls_.record_tick(now);
  update_log_contact(confirmed_at, now);
  if (topology == topology_) return;
  topology_ = std::move(topology);
  auto previous_contacts = std::exchange(contacts_, {});
  for (const query::Topology::Node& node : topology_->nodes)
    contacts_[node.name] = previous_contacts.try_emplace(node.name, Contact{now}).first->second;
}

void IsolationDetector::update_log_contact(Clock::time_point confirmed_at, Clock::time_point now) {
  const bool is_confirmed = confirmed_at != log_contact_.silent_since;
  if (is_confirmed) log_contact_.record_response(confirmed_at);
  if (!steady_peer_times_) return;
  const auto [first_time, last_time] = *steady_peer_times_;
  const bool has_log_returned = is_cut_off_from_log_ ? log_contact_.is_steady(now) : is_confirmed;
  if (has_log_returned || now - last_time > kPeerReportLifetime) steady_peer_times_.reset();
  is_cut_off_from_log_ = steady_peer_times_ && last_time - first_time >= kMinPeerAdvantage;
}

void IsolationDetector::record_response(const std::string& node_name, bool has_steady_gateway,
                                        Clock::time_point sent_at, Clock::time_point now) {
  const auto entry = contacts_.find(node_name);
  if (entry == contacts_.end()) return;
  Contact& contact = entry->second;
  // If the log is silent for all gateways, they send no steady probe after this time. A node may
  // read such a probe as late as its first response that follows.
  const Clock::time_point last_steady_probe_at =
      log_contact_.silent_since + kMaxSteadyConfirmationAge + kConfirmationSkew;
  if (!contact.has_responded || contact.silent_since <= last_steady_probe_at)
    contact.old_reports_end = now + kSteadyGatewayLifetime;
  contact.record_response(now);
  if (has_steady_gateway && (is_cut_off_from_log_ || sent_at >= contact.old_reports_end))
    steady_peer_times_ = {steady_peer_times_ ? steady_peer_times_->first : now, now};
}

bool IsolationDetector::is_steady(Clock::time_point now) const {
  return !is_isolated() && now - log_contact_.silent_since <= kMaxSteadyConfirmationAge &&
         measure_reach(now).unsteady_partition_count() == 0;
}

template <typename Predicate>
std::uint32_t IsolationDetector::count_unreached_partitions(Predicate is_reached) const {
  std::vector<bool> is_node_reached;
  is_node_reached.reserve(topology_->nodes.size());
  for (const query::Topology::Node& node : topology_->nodes)
    is_node_reached.push_back(is_reached(contacts_.at(node.name)));
  std::uint32_t partition_count = 0;
  for (const query::Topology::Layout& layout : topology_->layouts) {
    for (const auto& [partition_id, partition] : layout.partitions) {
      partition_count +=
          !partition.node_indexes.empty() &&
          std::ranges::none_of(partition.node_indexes,
                               [&](std::size_t index) -> bool { return is_node_reached[index]; });
    }
  }
  return partition_count;
}

pb::GatewayReach IsolationDetector::measure_reach(Clock::time_point now) const {
  const bool is_running_steadily = stalls_.is_running_steadily(now);
  pb::GatewayReach reach;
  reach.set_manifest_version(topology_->manifest.version());
  reach.set_unsteady_partition_count(count_unreached_partitions(
      [&](const Contact& contact) { return is_running_steadily && contact.is_steady(now); }));
  return reach;
}

std::uint32_t IsolationDetector::count_missed_partitions(Clock::time_point time,
                                                         Clock::time_point now) const {
  // A response may have arrived during a stall, and still be unread.
  const Clock::time_point last_stall_end = stalls_.get_last_stall_end(now);
  const bool is_stalling = stalls_.is_stalling_repeatedly(now);
  return count_unreached_partitions([&](const Contact& contact) {
    return !is_stalling && time - std::max(contact.silent_since, last_stall_end) < kMissedSilence;
  });
}

bool IsolationDetector::needs_peer_statuses(Clock::time_point now) const {
  return is_isolated_ || count_missed_partitions(now, now) > 0;
}

void IsolationDetector::compare_with_peers(const Result<pb::ClusterStatus>& status,
                                           Clock::time_point requested_at, Clock::time_point now) {
  // A new leader lacks some heartbeats.
  if (status.ok() && is_isolated_ &&
      milliseconds(status->leader_age_ms()) < kMaxPeerHeartbeatAgeWhileIsolated)
    return;
  const pb::GatewayReach reach = measure_reach(now);
  is_isolated_ =
      status.ok() && std::ranges::any_of(status->nodes(), [&](const pb::NodeStatus& peer) {
        if (peer.name() == gateway_name_ || !peer.has_reach() || !summary::is_node_ready(peer) ||
            peer.is_draining()) {
          return false;
        }
        const milliseconds age(peer.age_ms());
        const std::uint32_t peer_count = peer.reach().unsteady_partition_count();
        if (is_isolated_) {
          return age <= kMaxPeerHeartbeatAgeWhileIsolated &&
                 peer_count < reach.unsteady_partition_count();
        }
        // A later manifest may have replaced the replicas that neither gateway reaches.
        return age <= kMaxPeerHeartbeatAge &&
               peer.reach().manifest_version() <= reach.manifest_version() &&
               peer_count < count_missed_partitions(requested_at - age, now);
      });
}

}  // namespace kestrel::gateway
