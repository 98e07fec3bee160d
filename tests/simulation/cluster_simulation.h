#pragma once

#include "simulation/scheduler.h"

namespace kestrel::simulation {

// Runs a whole cluster under writes, handoffs, splits and random faults of every role, and checks
// every answer. Then heals it, and checks that all builds finish and that answers are complete.
// Raft, the log's state machine, the manifest, the planner and the gateway's read path are the
// production code. Builders and search nodes are models. Throws Violation.
Counters simulate_cluster(std::uint64_t seed);

// The same with the log's tail and checkpoints. Checks throughout what the object store alone would
// restore, while garbage is collected as early as the checkpoint permits.
Counters simulate_site(std::uint64_t seed);

}  // namespace kestrel::simulation
