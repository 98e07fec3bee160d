// Makes room for a staged segment on nodes that cannot hold it beside the one that it replaces.
// Up to half of the replicas unload the old segment while the others serve it until the commit.
#pragma once

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Sets and clears the unloaded_replicas of each partition.
void update_unloaded_replicas(const ClusterView& view, pb::Manifest& manifest);

}  // namespace kestrel::planner
