#include "roles/gateway/query/topology.h"

#include <algorithm>

namespace kestrel::query {
namespace {

void add_partition(const pb::Partition& source, Tier tier, Topology& topology) {
  Topology::Partition& partition = topology.layouts[tier].partitions[source.id()];
  for (const pb::Segment& segment : source.segments()) {
    partition.segment_ids.push_back(segment.id());
    topology.layouts[tier].row_count += segment.row_count();
    topology.min_read_position = std::max(topology.min_read_position, segment.reflected_position());
  }
  for (const std::string& name : source.replicas()) {
    const auto node = std::ranges::find(topology.nodes, name, &Topology::Node::name);
    if (node == topology.nodes.end()) continue;
    partition.node_indexes.push_back(node - topology.nodes.begin());
    std::ranges::copy(partition.segment_ids, std::back_inserter(node->segment_ids));
  }
}

bool are_trees_equal(const pb::RoutingTree& left, const pb::RoutingTree& right) {
  return &left == &right || left.SerializeAsString() == right.SerializeAsString();
}

Status add_layout(Tier tier, const Topology* previous, Topology& topology) {
  const pb::TierLayout& source = topology.get_manifest_layout(tier);
  Topology::Layout& layout = topology.layouts[tier];
  if (previous != nullptr &&
      are_trees_equal(previous->get_manifest_layout(tier).routing(), source.routing())) {
    layout.router = previous->layouts[tier].router;
  } else {
    ASSIGN_OR_RETURN(layout.router, routing::Router::create(source.routing()));
  }
  for (const pb::Partition& partition : source.partitions()) {
    add_partition(partition, tier, topology);
  }
  const bool needs_segments = tier == kHot || topology.manifest.watermark() > 0;
  for (const PartitionId partition_id : layout.router->get_partition_ids()) {
    const auto entry = layout.partitions.find(partition_id);
    if (entry == layout.partitions.end() || (needs_segments && entry->second.segment_ids.empty())) {
      return make_error(StatusCode::kInvalidArgument,
                        "partition is absent or has no segment: tier={} partition_id={}",
                        get_tier_name(tier), partition_id);
    }
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const Topology>> Topology::create(
    std::shared_ptr<const pb::Manifest> manifest, const Topology* previous) {
  const std::shared_ptr<Topology> topology(new Topology{std::move(manifest)});
  // Imported rows must not be read with the rules that precede their commit.
  topology->min_read_position =
      std::max(topology->manifest.watermark(), topology->manifest.import_commit_position());
  absl::flat_hash_map<std::string, std::string> zones;
  for (const pb::Member& member : topology->manifest.members())
    zones[member.name()] = member.zone();
  for (const pb::SearchNode& node : topology->manifest.nodes()) {
    topology->nodes.push_back({node.name(), node.address(), zones[node.name()]});
  }
  for (const Tier tier : kTiers) RETURN_IF_ERROR(add_layout(tier, previous, *topology));
  return topology;
}

}  // namespace kestrel::query
