// Hot nodes evict handed-off and deleted rows by themselves. The planner records their progress,
// which raises the upload limit, and falls back to a snapshot where a node cannot evict.
#pragma once

#include "cluster/proto/manifest.pb.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Advances evicted_position and evicted_row_count of each hot snapshot to what all its responsive
// replicas have reached. The others reach the same state when they return.
void record_evictions(const ClusterView& view, pb::Manifest& manifest);

// True if a replica of the hot partition needs a snapshot without the handed-off rows, because it
// lacks the memory to load or to compact the current one. A few such rows stay until the next
// snapshot, unless `is_memory_short`.
bool needs_snapshot_for_eviction(const ClusterView& view, const pb::Manifest& manifest,
                                 const pb::Partition& partition, bool is_memory_short);

}  // namespace kestrel::planner
