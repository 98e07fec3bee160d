// Assigns partitions to search nodes.
//
// Replicas of a partition are on different machines, and only where they fit (resource_pools.h).
// Within these limits, bytes and searches are balanced (host_balance.h), and the remaining choice
// goes to saving messages and spreading a failure (replica_graph.h). A new replica is pending until
// it is ready, and a dead, stalled, draining or leaving replica is removed only after that.
#pragma once

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Updates the replicas of committed and staged partitions, and the list of search nodes.
void update_placement(const ClusterView& view, pb::Manifest& manifest);

}  // namespace kestrel::planner
