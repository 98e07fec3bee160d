#include "roles/controller/planner/placement.h"

#include <map>

#include "cluster/manifest/append.h"
#include "roles/controller/planner/layout_placer.h"

namespace kestrel::planner {
namespace {

// A staged partition is loaded where the partition that it replaces is served.
void copy_replicas_to_staged(const pb::TierLayout& committed, PartitionId job_partition_id,
                             pb::TierLayout& staged) {
  for (pb::Partition& partition : *staged.mutable_partitions()) {
    const pb::Partition& source = *manifest::find_by_id(
        committed.partitions(), job_partition_id != 0 ? job_partition_id : partition.id());
    *partition.mutable_replicas() = source.replicas();
    *partition.mutable_pending_replicas() = source.pending_replicas();
  }
}

void update_search_nodes(const ClusterView& view, pb::Manifest& manifest) {
  std::map<std::string, pb::SearchNode> nodes;
  for (const pb::SearchNode& node : manifest.nodes()) {
    const bool is_alive =
        view.nodes.find_status(node.name()) != nullptr && !view.is_node_dead(node.name());
    if (is_alive || manifest::count_assigned_partitions(manifest, node.name()) > 0) {
      nodes[node.name()] = node;
    }
  }
  for (const Tier tier : kTiers) {
    for (const auto* status :
         view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms())) {
      nodes[status->name()].set_address(status->address());
    }
  }
  manifest.clear_nodes();
  for (auto& [name, node] : nodes) {
    node.set_name(name);
    *manifest.add_nodes() = std::move(node);
  }
}

}  // namespace

void update_placement(const ClusterView& view, pb::Manifest& manifest) {
  ResourcePools pools(view, manifest);
  // Hot partitions are the larger ones, so they choose first.
  for (const Tier tier : kTiers) {
    place_layout(view, manifest, tier, nullptr, pools);
    for (pb::Job& job : *manifest.mutable_jobs()) {
      if (manifest::get_staged_layout(job, tier).partitions().empty()) continue;
      if (manifest::stages_layouts(job)) {
        place_layout(view, manifest, tier, &job, pools);
      } else {
        copy_replicas_to_staged(manifest::get_layout(manifest, tier),
                                manifest::get_source_partition_id(job),
                                manifest::get_mutable_staged_layout(job, tier));
      }
    }
  }
  update_search_nodes(view, manifest);
}

}  // namespace kestrel::planner
