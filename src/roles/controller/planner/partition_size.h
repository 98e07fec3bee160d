// The largest partitions that the search nodes can hold, and restore after the loss of a machine.
// A search costs less in one large partition than in several small ones.
#pragma once

#include "roles/controller/planner/footprint.h"

namespace kestrel::planner {

// True if some hot and cold nodes have one memory pool.
bool is_memory_shared(const pb::MemoryCapacity& capacity);

// `totals` are the footprints of one replica of each tier, and `row` is that of one row of `tier`.
// The result leaves out the limits of builders and settings.
double compute_fitting_partition_rows(const pb::MemoryCapacity& capacity, Tier tier,
                                      const Footprint& row, const PerTier<Footprint>& totals);

}  // namespace kestrel::planner
