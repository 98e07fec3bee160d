#include "cluster/summary/health.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/summary/cluster_summary.h"
#include "cluster/summary/zone_balance.h"

namespace kestrel::summary {
namespace {

using enum ProblemKind;

// Heartbeat metrics that are positive while stored data is damaged.
constexpr const char* kCorruptionMetrics[] = {"log_damaged_archive_chunks", "log_missing_positions",
                                              "log_unreadable_entry_index", "incomplete_segments"};

std::string find_search_role(const pb::Manifest& manifest, const std::string& node_name) {
  for (const Tier tier : kTiers) {
    for (const pb::Partition& partition : manifest::get_layout(manifest, tier).partitions()) {
      if (manifest::contains_name(partition.replicas(), node_name)) return get_tier_name(tier);
    }
  }
  return "unknown";
}

std::vector<pb::NodeStatus> list_nodes(const pb::ClusterStatus& cluster,
                                       const pb::Manifest& manifest,
                                       const config::ClusterConfig& config) {
  std::map<std::string, pb::NodeStatus> nodes_by_name;
  for (const auto* nodes : {&cluster.nodes(), &cluster.refused_nodes()}) {
    for (const pb::NodeStatus& node : *nodes) {
      pb::NodeStatus& copy = nodes_by_name[node.name()] = node;
      copy.set_is_ready(is_node_ready(node));
      if (copy.version().empty()) copy.set_version("0.1.0");
    }
  }
  const auto add_if_absent = [&](const std::string& name, std::string_view role,
                                 const std::string& address) {
    if (nodes_by_name.contains(name)) return;
    pb::NodeStatus& node = nodes_by_name[name];
    node.set_name(name);
    node.set_role(std::string(role));
    node.set_address(address);
    node.set_age_ms(cluster.leader_age_ms());
    const auto member = std::ranges::find(manifest.members(), name, &pb::Member::name);
    if (member != manifest.members().end()) {
      node.set_zone(member->zone());
    } else if (const auto configured = config.find_node(name); configured.ok()) {
      node.set_zone(configured->settings.node_zone);
    }
  };
  for (const pb::Member& member : manifest.members()) {
    add_if_absent(member.name(), member.role(), member.address());
  }
  for (const config::NodeConfig& node : config.nodes) {
    // Release 0.1.0 recorded a removal only by draining the node, or in the log's membership.
    if (node.role == config::Role::kLog ||
        manifest::contains_name(manifest.draining_nodes(), node.name)) {
      continue;
    }
    add_if_absent(node.name, config::get_role_name(node.role), node.address);
  }
  for (const pb::SearchNode& node : manifest.nodes()) {
    add_if_absent(node.name(), find_search_role(manifest, node.name()), node.address());
  }
  for (const pb::Member& member : manifest.members()) {
    if (member.is_removed()) nodes_by_name.erase(member.name());
  }
  for (const pb::LogMember& member : cluster.members()) {
    add_if_absent(member.name(), "log", member.address());
  }
  std::vector<pb::NodeStatus> nodes;
  nodes.reserve(nodes_by_name.size());
  for (auto& [name, node] : nodes_by_name) nodes.push_back(std::move(node));
  return nodes;
}

void add_corruption_problems(const pb::NodeStatus& node, std::vector<Problem>& problems) {
  for (const pb::SegmentStatus& segment : node.segments()) {
    if (!segment.is_object_corrupt()) continue;
    problems.push_back({kCorruption, fmt::format("{}: the stored file of segment_id={} is missing "
                                                 "or corrupt",
                                                 node.name(), segment.segment_id())});
  }
  for (const char* name : kCorruptionMetrics) {
    const auto metric = node.metrics().find(name);
    if (metric == node.metrics().end() || metric->second <= 0) continue;
    problems.push_back(
        {kCorruption, fmt::format("{}: {}={}: the object store is damaged, or is an outdated copy",
                                  node.name(), name, metric->second)});
  }
}

std::string describe_unready_node(const pb::NodeStatus& node) {
  if (!node.stalled_component().empty() && !node.is_disconnected()) {
    return fmt::format("stalled, because its {} is blocked; unblock it or restart the node",
                       node.stalled_component());
  }
  if (is_node_silent(node)) return "silent";
  if (node.is_unreachable()) {
    return fmt::format("unreachable from every gateway; check the firewall and route to {}",
                       node.address());
  }
  if (node.is_isolated())
    return "isolated: another gateway reaches more nodes in time; check its network and CPU";
  if (!node.is_refused()) return "not ready";
  return fmt::format("refused, because release {} is too old for this cluster", node.version());
}

void add_node_problems(const std::vector<pb::NodeStatus>& nodes, std::vector<Problem>& problems) {
  std::map<std::string, std::vector<std::string>> node_names_by_store_error;
  for (const pb::NodeStatus& node : nodes) {
    if (!is_node_ready(node)) {
      problems.push_back({kNodeNotReady, fmt::format("{} node {} is {}", node.role(), node.name(),
                                                     describe_unready_node(node))});
    }
    if (is_node_silent(node)) continue;
    if (!node.store_error().empty()) {
      node_names_by_store_error[node.store_error()].push_back(node.name());
    }
    if (node.exhausted_descriptor_limit() > 0) {
      problems.push_back(
          {kDescriptorLimit, fmt::format("{} refuses connections: raise its limit of {} open files",
                                         node.name(), node.exhausted_descriptor_limit())});
    }
    add_corruption_problems(node, problems);
    for (const std::string& message : node.blocked_jobs()) {
      problems.push_back({kBuildFailing, message});
    }
  }
  for (const auto& [error, names] : node_names_by_store_error) {
    problems.push_back({kStoreError, fmt::format("{}: {}", fmt::join(names, ", "), error)});
  }
}

// A drain or an unfinished replacement leaves a running replica without its vote.
void add_vote_problems(const pb::ClusterStatus& cluster, ClusterHealth& health) {
  for (const pb::NodeStatus& node : health.nodes) {
    if (node.role() != config::get_role_name(config::Role::kLog) || !is_node_ready(node)) continue;
    const auto member = std::ranges::find(cluster.members(), node.name(), &pb::LogMember::name);
    if (member != cluster.members().end() && member->is_voter()) continue;
    health.problems.push_back(
        {kNodeNotReady, fmt::format("log node {0} does not vote; if that lasts, run `kestrel node "
                                    "drain {0} --cancel` or remove it",
                                    node.name())});
  }
}

void add_tier_problems(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                       std::uint64_t replica_count, std::vector<Problem>& problems) {
  for (const Tier tier : kTiers) {
    const TierSummary summary =
        summarize_tier(manifest::get_layout(manifest, tier), cluster, replica_count);
    if (summary.unavailable_partition_count > 0) {
      problems.push_back({kPartitionUnavailable,
                          fmt::format("{} partitions without a ready replica: {}",
                                      get_tier_name(tier), summary.unavailable_partition_count)});
    }
    if (summary.missing_replica_count > 0) {
      problems.push_back(
          {kReplicasMissing, fmt::format("{} replicas that are not ready: {}", get_tier_name(tier),
                                         summary.missing_replica_count)});
    }
  }
}

}  // namespace

std::size_t ClusterHealth::count_ready_nodes(std::string_view role) const {
  return std::ranges::count_if(nodes, [&](const pb::NodeStatus& node) {
    return node.role() == role && is_node_ready(node);
  });
}

ClusterHealth assess_health(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                            const config::ClusterConfig& config) {
  ClusterHealth health{.nodes = list_nodes(cluster, manifest, config)};
  for (const std::string_view role : config::kRoleNames) {
    if (health.count_ready_nodes(role) > 0) continue;
    health.problems.push_back({kRoleUnavailable, fmt::format("no {} node is ready", role)});
  }
  add_node_problems(health.nodes, health.problems);
  add_vote_problems(cluster, health);
  if (cluster.withheld_time_ms() > 0) {
    health.problems.push_back(
        {kClockStep, fmt::format("the log nodes' clocks are {:.1f} days ahead of log time, which "
                                 "uploads get; correct them, or run `kestrel accept-time` if they "
                                 "are right",
                                 cluster.withheld_time_ms() / 86'400'000.0)});
  }
  add_tier_problems(cluster, manifest, config.settings.partition_replicas, health.problems);
  for (const pb::Job& job : manifest.jobs()) {
    const std::string error = find_task_error(job);
    if (error.empty()) continue;
    health.problems.push_back(
        {kBuildFailing, fmt::format("{} job_id={}: {}", manifest::get_job_kind_name(job.kind()),
                                    job.id(), error)});
  }
  for (std::string& message : list_zone_risks(health.nodes, cluster, manifest))
    health.problems.push_back({kZoneImbalance, std::move(message)});
  std::ranges::stable_sort(health.problems, {}, &Problem::kind);
  return health;
}

std::optional<MemberList> list_updated_members(const pb::ClusterStatus& cluster,
                                               const pb::Manifest& manifest) {
  bool has_changed = false;
  MemberList members = manifest.members();
  for (const pb::NodeStatus& node : cluster.nodes()) {
    if (is_node_silent(node)) continue;
    const auto known = std::ranges::find(members, node.name(), &pb::Member::name);
    const std::uint64_t serial = node.certificate_serial();
    const bool is_serial_new =
        serial != 0 &&
        (known == members.end() || std::ranges::count(known->certificate_serials(), serial) == 0);
    const std::uint64_t memory_bytes = node.role() == "builder" ? node.memory_capacity_bytes() : 0;
    if (known != members.end() && !is_serial_new &&
        (known->is_removed() ||
         (known->address() == node.address() && known->zone() == node.zone() &&
          known->builder_memory_bytes() == memory_bytes))) {
      continue;
    }
    pb::Member& member = known != members.end() ? *known : *members.Add();
    member.set_name(node.name());
    member.set_role(node.role());
    member.set_address(node.address());
    member.set_zone(node.zone());
    member.set_builder_memory_bytes(memory_bytes);
    if (is_serial_new) member.add_certificate_serials(serial);
    has_changed = true;
  }
  if (has_changed) return members;
  return std::nullopt;
}

}  // namespace kestrel::summary
