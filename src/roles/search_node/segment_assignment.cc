#include "roles/search_node/segment_assignment.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cluster/manifest/layout.h"

namespace kestrel::search_node {

std::vector<SegmentAssignment> list_assignments(const std::shared_ptr<const pb::Manifest>& manifest,
                                                Tier tier, std::string_view node_name) {
  const pb::TierLayout& live_layout = manifest::get_layout(*manifest, tier);
  std::vector<SegmentAssignment> assignments;
  absl::flat_hash_set<SegmentId> segment_ids;
  const auto add_layout = [&](const pb::TierLayout& layout) {
    const pb::RoutingTree& tree = layout.has_routing() ? layout.routing() : live_layout.routing();
    for (const pb::Partition& partition : layout.partitions()) {
      const bool is_replica = std::ranges::count(partition.replicas(), node_name) > 0;
      if (!is_replica && std::ranges::count(partition.pending_replicas(), node_name) == 0) continue;
      const bool is_live = is_replica && &layout == &live_layout;
      const bool is_superseded =
          is_live && manifest::find_superseding_job(*manifest, partition.id()) != nullptr;
      for (const pb::Segment& segment : partition.segments()) {
        if (!segment_ids.insert(segment.id()).second) continue;
        assignments.push_back(
            {.segment = segment,
             .partition_id = partition.id(),
             .is_live = is_live,
             .is_superseded = is_superseded,
             .is_unloaded =
                 is_superseded && std::ranges::count(partition.unloaded_replicas(), node_name) > 0,
             .routing = {manifest, &tree}});
      }
    }
  };
  add_layout(live_layout);
  for (const pb::Job& job : manifest->jobs()) {
    add_layout(manifest::get_staged_layout(job, tier));
  }
  return assignments;
}

}  // namespace kestrel::search_node
