// Joins leaves of a routing tree. No vector changes its partition, except from a joined leaf to the
// leaf that replaces them all.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/types.h"
#include "cluster/proto/routing.pb.h"

namespace kestrel::routing {

// In the order of their first centroids.
std::vector<PartitionId> list_distinct_children(const pb::RoutingNode& node);

// Joining some of a node's children gives it and its ancestors new IDs, which would change what a
// node without centroids selects. Joining all of them is always possible.
bool can_join_some_children(const pb::RoutingTree& tree);

// Replaces `leaf_ids`, which are children of one node, with `joined_id`. If they are all its
// children, `joined_id` must be the node's ID, and the node is removed. Otherwise their centroids
// all lead to `joined_id`, and each changed node gets its ID from `allocate_id`, because nodes are
// immutable.
void join_leaves(std::span<const PartitionId> leaf_ids, PartitionId joined_id,
                 const std::function<std::uint64_t()>& allocate_id, pb::RoutingTree& tree);

}  // namespace kestrel::routing
