#include "cluster/routing/joining.h"

#include <algorithm>

#include "base/status.h"

namespace kestrel::routing {

std::vector<PartitionId> list_distinct_children(const pb::RoutingNode& node) {
  std::vector<PartitionId> child_ids;
  for (const PartitionId id : node.child_ids()) {
    if (std::ranges::find(child_ids, id) == child_ids.end()) child_ids.push_back(id);
  }
  return child_ids;
}

bool can_join_some_children(const pb::RoutingTree& tree) {
  return std::ranges::none_of(tree.nodes(),
                              [](const auto& node) { return node.centroids().empty(); });
}

void join_leaves(std::span<const PartitionId> leaf_ids, PartitionId joined_id,
                 const std::function<std::uint64_t()>& allocate_id, pb::RoutingTree& tree) {
  auto& nodes = *tree.mutable_nodes();
  const auto emptied = std::ranges::find(nodes, joined_id, &pb::RoutingNode::id);
  if (emptied != nodes.end()) {
    nodes.erase(emptied);
    return;
  }
  std::vector<std::uint64_t> old_ids(leaf_ids.begin(), leaf_ids.end());
  std::uint64_t new_id = joined_id;
  const auto is_replaced = [&](std::uint64_t id) { return std::ranges::count(old_ids, id) > 0; };
  while (!is_replaced(tree.root_id())) {
    const auto parent = std::ranges::find_if(nodes, [&](const auto& node) {
      return std::ranges::any_of(node.child_ids(), is_replaced);
    });
    KESTREL_CHECK(parent != nodes.end(), "id={} has no parent", old_ids[0]);
    std::ranges::replace_if(*parent->mutable_child_ids(), is_replaced, new_id);
    old_ids = {parent->id()};
    new_id = allocate_id();
    parent->set_id(new_id);
  }
  tree.set_root_id(new_id);
}

}  // namespace kestrel::routing
