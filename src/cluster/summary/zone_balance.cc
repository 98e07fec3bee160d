#include "cluster/summary/zone_balance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/manifest/layout.h"

namespace kestrel::summary {
namespace {

// Both are keyed by a zone's description.
using ZoneCounts = std::map<std::string, int>;
using ZoneEffects = std::map<std::string, std::vector<std::string>>;
// The description of each node's zone, by node name.
using NodeZones = std::map<std::string, std::string>;

void add_log_effects(const pb::ClusterStatus& cluster, NodeZones& zones, ZoneEffects& effects) {
  ZoneCounts replica_counts;
  int total_count = 0;
  for (const pb::LogMember& member : cluster.members()) {
    if (!member.is_voter() && !member.is_demoted()) continue;
    ++replica_counts[zones[member.name()]];
    ++total_count;
  }
  for (const auto& [zone, count] : replica_counts) {
    if (2 * count < total_count) continue;
    effects[zone].push_back(fmt::format("stop the log ({} of {} replicas)", count, total_count));
  }
}

void add_partition_effects(const pb::Manifest& manifest, Tier tier, NodeZones& zones,
                           ZoneEffects& effects) {
  ZoneCounts partition_counts;
  for (const pb::Partition& partition : manifest::get_layout(manifest, tier).partitions()) {
    if (partition.replicas().empty()) continue;
    const std::string& zone = zones[partition.replicas(0)];
    if (std::ranges::all_of(partition.replicas(), [&](auto& name) { return zones[name] == zone; }))
      ++partition_counts[zone];
  }
  for (const auto& [zone, count] : partition_counts)
    effects[zone].push_back(fmt::format("lose {} {} partitions", count, get_tier_name(tier)));
}

}  // namespace

bool has_zones(std::span<const pb::NodeStatus> nodes) {
  return std::ranges::any_of(nodes, [](const auto& node) { return !node.zone().empty(); });
}

std::vector<std::string> list_zone_risks(std::span<const pb::NodeStatus> nodes,
                                         const pb::ClusterStatus& cluster,
                                         const pb::Manifest& manifest) {
  if (!has_zones(nodes)) return {};
  NodeZones zones;
  std::map<std::string, ZoneCounts> node_counts;  // By role.
  for (const pb::NodeStatus& node : nodes) {
    const std::string& zone = zones[node.name()] =
        node.zone().empty() ? "node " + node.name() : "zone " + node.zone();
    if (!manifest::contains_name(manifest.draining_nodes(), node.name()))
      ++node_counts[node.role()][zone];
  }
  ZoneEffects effects;
  add_log_effects(cluster, zones, effects);
  for (const Tier tier : kTiers) add_partition_effects(manifest, tier, zones, effects);
  for (const std::string role : {"gateway", "controller"}) {
    if (node_counts[role].size() == 1)
      effects[node_counts[role].begin()->first].push_back("leave no " + role);
  }
  std::vector<std::string> messages;
  messages.reserve(effects.size());
  for (const auto& [zone, zone_effects] : effects)
    messages.push_back(fmt::format("the loss of {} would {}", zone, fmt::join(zone_effects, ", ")));
  return messages;
}

}  // namespace kestrel::summary
