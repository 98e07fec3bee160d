// Places the partitions of one layout, by the rules in placement.h.
#pragma once

#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {

// `import_job` is the job of `manifest` whose staged layout is placed, or nullptr for the committed
// layout. The replicas of a staged layout change without waiting for loads. Updates `pools`.
void place_layout(const ClusterView& view, pb::Manifest& manifest, Tier tier, pb::Job* import_job,
                  ResourcePools& pools);

}  // namespace kestrel::planner
