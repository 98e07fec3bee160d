#include "cluster/routing/adjacency.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "cluster/routing/centroid.h"

namespace kestrel::routing {

std::vector<std::vector<int>> list_nearest_partitions(const pb::RoutingTree& tree,
                                                      std::span<const PartitionId> partition_ids,
                                                      std::size_t max_count) {
  absl::flat_hash_map<PartitionId, FixedPointVector> centroids_by_id;
  for (const pb::RoutingNode& node : tree.nodes()) {
    if (node.centroids().size() != node.child_ids_size() * sizeof(FixedPointVector)) continue;
    for (int child = 0; child < node.child_ids_size(); ++child) {
      std::memcpy(centroids_by_id[node.child_ids(child)].data(),
                  &node.centroids()[child * sizeof(FixedPointVector)], sizeof(FixedPointVector));
    }
  }
  std::vector<std::pair<int, FixedPointVector>> centroids;
  for (std::size_t index = 0; index < partition_ids.size(); ++index) {
    const auto entry = centroids_by_id.find(partition_ids[index]);
    if (entry != centroids_by_id.end()) centroids.emplace_back(index, entry->second);
  }
  std::vector<std::vector<int>> neighbors(partition_ids.size());
  std::vector<std::pair<std::int32_t, int>> distances;
  for (const auto& [index, centroid] : centroids) {
    distances.clear();
    for (const auto& [other_index, other] : centroids) {
      if (other_index == index) continue;
      distances.emplace_back(compute_squared_distance(centroid, other), other_index);
    }
    const std::size_t count = std::min(max_count, distances.size());
    std::ranges::partial_sort(distances, distances.begin() + count);
    for (std::size_t rank = 0; rank < count; ++rank) {
      neighbors[index].push_back(distances[rank].second);
    }
  }
  return neighbors;
}

}  // namespace kestrel::routing
