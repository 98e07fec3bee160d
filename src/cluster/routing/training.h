#pragma once

#include <span>

#include "base/status.h"
#include "base/types.h"
#include "base/vector.h"
#include "cluster/proto/routing.pb.h"

namespace kestrel::routing {

// A larger uniform sample does not improve a node.
inline constexpr std::size_t kTrainingSampleSize = 262'144;

// Trains the node that splits `partition_id` into `child_ids` (at least 2) of about equal row
// counts. Children that are adjacent in `child_ids` hold similar vectors. Deterministic. Every
// child receives part of the sample; kFailedPrecondition if it has too few distinct vectors.
// `row_count` is the number of rows that the sample stands for, if that is more than its size.
Result<pb::RoutingNode> train_routing_node(PartitionId partition_id,
                                           std::span<const PartitionId> child_ids,
                                           std::span<const HalfVector> sample,
                                           std::size_t thread_count, std::uint64_t row_count = 0);

}  // namespace kestrel::routing
