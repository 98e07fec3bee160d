// A model of `kestrel import --append`. It makes each step from the manifest alone, as a repeated
// command does, and sometimes aborts.
#pragma once

#include "simulation/simulated_node.h"

namespace kestrel::simulation {

// Without `may_start`, it only finishes the import in progress.
void advance_append(SimulatedCluster& cluster, bool may_start);

}  // namespace kestrel::simulation
