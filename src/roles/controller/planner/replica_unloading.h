// Makes room for a staged hot segment on nodes that cannot hold it beside the one that it replaces.
// Up to half of the replicas unload the old segment while the others serve it until the commit.
#pragma once

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Sets and clears the unloaded_replicas of each hot partition.
void update_unloaded_replicas(const ClusterView& view, pb::Manifest& manifest);

// True if the only replica of a partition lacks the memory for a rewrite that omits all handed-off
// rows. It must keep serving, so only a further handoff lets the rewrite fit.
bool needs_handoff_for_swap(const ClusterView& view, const pb::Manifest& manifest);

}  // namespace kestrel::planner
