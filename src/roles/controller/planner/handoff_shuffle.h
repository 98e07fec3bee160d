// The first phase of a handoff, which moves its rows from hot partitions to cold ones.
#pragma once

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// Replaces the job's tasks with shuffle tasks for `request`, divided among the builders.
void plan_shuffle(const ClusterView& view, const pb::Manifest& manifest,
                  const pb::HandoffRequest& request, pb::Job& job);

// Makes the transitions of a job in manifest::JobPhase::kShuffling.
void advance_shuffle(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job);

}  // namespace kestrel::planner
