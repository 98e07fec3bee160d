// Estimates from a routing tree which partitions searches visit together.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "cluster/proto/routing.pb.h"

namespace kestrel::routing {

// For each of `partition_ids`, returns the indexes of up to `max_count` others, by ascending
// distance between their centroids. A partition without a centroid has no neighbors, and is none.
std::vector<std::vector<int>> list_nearest_partitions(const pb::RoutingTree& tree,
                                                      std::span<const PartitionId> partition_ids,
                                                      std::size_t max_count);

}  // namespace kestrel::routing
