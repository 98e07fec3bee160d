#include "roles/log/service/node_table.h"

#include "base/version.h"
#include "cluster/manifest/layout.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::log {
namespace {

constexpr std::chrono::hours kHeartbeatRetention{1};

std::uint64_t get_age_ms(Clock::time_point time, Clock::time_point now) {
  return std::chrono::floor<std::chrono::milliseconds>(now - std::min(time, now)).count();
}

}  // namespace

void mark_unreachable_nodes(pb::ClusterStatus& status) {
  std::map<std::string, int> report_counts;
  int gateway_count = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.role() != "gateway" || !summary::is_node_ready(node)) continue;
    ++gateway_count;
    for (const std::string& name : node.unreachable_nodes()) ++report_counts[name];
  }
  for (pb::NodeStatus& node : *status.mutable_nodes()) {
    const bool is_search_node = node.role() == "hot" || node.role() == "cold";
    if (!is_search_node || report_counts[node.name()] < std::max(gateway_count, 1)) continue;
    node.set_is_unreachable(true);
    node.set_is_ready(false);
    for (pb::SegmentStatus& segment : *node.mutable_segments()) segment.set_is_ready(false);
  }
}

void mark_replica_refused(const pb::LogMember& member, pb::ClusterStatus& status) {
  const auto is_member = [&](const pb::NodeStatus& node) { return node.name() == member.name(); };
  if (std::ranges::any_of(status.refused_nodes(), is_member)) return;
  manifest::erase_matching(*status.mutable_nodes(), is_member);
  pb::NodeStatus& node = *status.add_refused_nodes();
  node.set_name(member.name());
  node.set_role("log");
  node.set_address(member.address());
  node.set_version(fmt::format("<{}", get_version()));
  node.set_is_refused(true);
}

// Heartbeats from an earlier term would make nodes look silent that reported to another leader.
void NodeTable::enter_term(std::uint64_t term, Clock::time_point now) {
  if (term <= term_) return;
  term_ = term;
  term_started_at_ = now;
  heartbeats_.clear();
}

Clock::time_point NodeTable::get_term_start(std::uint64_t term, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  enter_term(term, now);
  return term_started_at_;
}

void NodeTable::record_heartbeat(std::uint64_t term, pb::NodeStatus status,
                                 rpc::ConnectionHandle connection, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  enter_term(term, now);
  Heartbeat& heartbeat = heartbeats_[status.name()];
  const Clock::time_point received_at =
      status.stalled_component().empty() ? now : std::max(heartbeat.received_at, term_started_at_);
  heartbeat = {std::move(status), std::move(connection), received_at};
}

void NodeTable::fill_status(std::uint64_t term, Clock::time_point now, pb::ClusterStatus& status) {
  const std::lock_guard lock(mutex_);
  enter_term(term, now);
  std::erase_if(heartbeats_, [&](const auto& entry) {
    return now - entry.second.received_at > kHeartbeatRetention;
  });
  status.set_leader_age_ms(get_age_ms(term_started_at_, now));
  for (const auto& [name, heartbeat] : heartbeats_) {
    pb::NodeStatus& node =
        heartbeat.status.is_refused() ? *status.add_refused_nodes() : *status.add_nodes();
    node = heartbeat.make_status(now);
  }
  mark_unreachable_nodes(status);
}

pb::ClusterStatus NodeTable::get_role_status(std::uint64_t term, const std::string& role,
                                             Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  enter_term(term, now);
  pb::ClusterStatus status;
  status.set_leader_age_ms(get_age_ms(term_started_at_, now));
  for (const auto& [name, heartbeat] : heartbeats_) {
    if (heartbeat.status.role() == role) *status.add_nodes() = heartbeat.make_status(now);
  }
  return status;
}

pb::NodeStatus NodeTable::Heartbeat::make_status(Clock::time_point now) const {
  pb::NodeStatus node = status;
  node.set_age_ms(get_age_ms(received_at, now));
  node.set_is_disconnected(connection.expired());
  // Early in a term, a stalled node's age_ms is still low.
  if (node.is_disconnected() || node.is_refused() || !node.stalled_component().empty()) {
    node.set_is_ready(false);
  }
  return node;
}

}  // namespace kestrel::log
