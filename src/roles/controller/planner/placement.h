// Assigns partitions to search nodes.
//
// Replicas of a partition are on different machines. Each node receives rows in proportion to its
// memory, as runs of adjacent partitions, so a search touches few nodes. A new replica is pending
// until it is ready, and a dead, stalled, draining or leaving replica is removed only after that.
#pragma once

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Updates the replicas of committed and staged partitions, and the list of search nodes.
void update_placement(const ClusterView& view, pb::Manifest& manifest);

}  // namespace kestrel::planner
