// Hot nodes evict handed-off and deleted rows by themselves. The planner records their progress,
// which raises the upload limit.
#pragma once

#include "cluster/proto/manifest.pb.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Advances evicted_position and evicted_row_count of each hot snapshot to what all its responsive
// replicas have reached. The others reach the same state when they return.
void record_evictions(const ClusterView& view, pb::Manifest& manifest);

// True if a snapshot without the handed-off rows would relieve a replica that is out of memory: it
// cannot load the current one, or holds memory that only this partition's uploads can reuse.
bool needs_snapshot_for_memory(const ClusterView& view, const pb::Manifest& manifest,
                               const pb::Partition& partition);

}  // namespace kestrel::planner
