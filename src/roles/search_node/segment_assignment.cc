#include "roles/search_node/segment_assignment.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace kestrel::search_node {

std::vector<SegmentAssignment> list_assignments(const std::shared_ptr<const pb::Manifest>& manifest,
                                                Tier tier, std::string_view node_name) {
  const pb::TierLayout& live_layout = tier == Tier::kHot ? manifest->hot() : manifest->cold();
  std::vector<SegmentAssignment> assignments;
  absl::flat_hash_set<SegmentId> segment_ids;
  const auto add_layout = [&](const pb::TierLayout& layout, const pb::Job& job) {
    const pb::RoutingTree& tree = layout.has_routing() ? layout.routing() : live_layout.routing();
    for (const pb::Partition& partition : layout.partitions()) {
      const bool is_replica = std::ranges::count(partition.replicas(), node_name) > 0;
      if (!is_replica && std::ranges::count(partition.pending_replicas(), node_name) == 0) continue;
      for (const pb::Segment& segment : partition.segments()) {
        if (!segment_ids.insert(segment.id()).second) continue;
        assignments.push_back(
            {.segment = segment,
             .partition_id = partition.id(),
             .replaced_partition_id = job.partition_id() != 0 ? job.partition_id() : partition.id(),
             .replaces_tier = job.kind() == pb::JOB_KIND_IMPORT,
             .is_live = is_replica && &layout == &live_layout,
             .routing = {manifest, &tree}});
      }
    }
  };
  add_layout(live_layout, pb::Job::default_instance());
  for (const pb::Job& job : manifest->jobs()) {
    add_layout(tier == Tier::kHot ? job.staged_hot() : job.staged_cold(), job);
  }
  return assignments;
}

}  // namespace kestrel::search_node
