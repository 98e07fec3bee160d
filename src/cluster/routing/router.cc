#include "cluster/routing/router.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/bytes.h"
#include "cluster/routing/centroid.h"

namespace kestrel::routing {
namespace {

// These keep about 99% of the 10 nearest products; see journal/routing.md.
// The lower bound covers data that drifts onto a boundary that was empty during training.
constexpr float kMinGapRatio = 0.55F;
// A corpus is denser than its training sample, which lowers the ratio.
constexpr float kCorpusGapFactor = 0.85F;
// The first round assumes this distance to the last hit.
constexpr float kHitDistancePerCentroidDistance = 0.8F;
constexpr std::size_t kMaxWidenedCount = 32;

constexpr float kDistanceScale = 1.0F / (kFixedPointScale * kFixedPointScale);

std::size_t count_partitions_within(const std::vector<RankedPartition>& partitions, float max_gap) {
  return std::ranges::upper_bound(partitions, max_gap, {}, &RankedPartition::gap) -
         partitions.begin();
}

Status make_tree_error(std::uint64_t id, std::string_view problem) {
  return make_error(StatusCode::kInvalidArgument, "routing tree: id={} {}", id, problem);
}

Result<std::vector<FixedPointVector>> decode_centroids(const pb::RoutingNode& node) {
  if (node.child_ids_size() < 2) return make_tree_error(node.id(), "has fewer than 2 children");
  if (node.centroids().empty()) return std::vector<FixedPointVector>();
  std::vector<FixedPointVector> centroids(node.child_ids_size());
  if (node.centroids().size() != view_array_bytes(centroids).size()) {
    return make_tree_error(node.id(), "does not have one centroid per child");
  }
  std::memcpy(centroids.data(), node.centroids().data(), node.centroids().size());
  for (const FixedPointVector& centroid : centroids) {
    const std::int64_t squared_norm =
        std::inner_product(centroid.begin(), centroid.end(), centroid.begin(), std::int64_t{0});
    if (squared_norm * kDistanceScale > 2) {
      return make_tree_error(node.id(), "has a centroid outside the unit ball");
    }
  }
  return centroids;
}

}  // namespace

struct Router::Node {
  std::size_t select_child(const HalfVector& vector, const FixedPointVector& point) const {
    return centroids.empty() ? compute_checksum(view_array_bytes(vector), id) % child_count
                             : find_nearest_centroid(point, centroids);
  }

  PartitionId id = 0;
  std::size_t first_child_index = 0;
  std::size_t child_count = 0;  // 0 for a partition.
  std::vector<FixedPointVector> centroids;
  float gap_ratio = 0;
};

std::size_t Route::get_widened_count(float lowest_score) const {
  const float max_gap = gap_per_hit_distance * std::sqrt(std::max(0.0F, 2 - 2 * lowest_score));
  return std::max(initial_count,
                  std::min(count_partitions_within(partitions, max_gap), kMaxWidenedCount));
}

Router::Router() = default;
Router::~Router() = default;

Result<std::shared_ptr<const Router>> Router::create(const pb::RoutingTree& tree) {
  absl::flat_hash_map<PartitionId, const pb::RoutingNode*> unvisited;
  for (const pb::RoutingNode& node : tree.nodes()) {
    if (!unvisited.emplace(node.id(), &node).second) return make_tree_error(node.id(), "repeats");
  }
  std::shared_ptr<Router> router(new Router());
  std::vector<Node>& nodes = router->nodes_;
  absl::flat_hash_set<PartitionId> visited_ids;
  nodes.push_back({tree.root_id()});
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const PartitionId id = nodes[index].id;
    if (!visited_ids.insert(id).second) return make_tree_error(id, "repeats");
    const auto entry = unvisited.extract(id);
    if (!entry) {
      router->partition_ids_.push_back(id);
      continue;
    }
    ASSIGN_OR_RETURN(nodes[index].centroids, decode_centroids(*entry.mapped()));
    nodes[index].gap_ratio = entry.mapped()->gap_ratio();
    nodes[index].first_child_index = nodes.size();
    nodes[index].child_count = entry.mapped()->child_ids_size();
    for (const PartitionId child_id : entry.mapped()->child_ids()) nodes.push_back({child_id});
  }
  if (!unvisited.empty()) return make_tree_error(unvisited.begin()->first, "is unreachable");
  return router;
}

PartitionId Router::assign_partition(const HalfVector& vector) const {
  const FixedPointVector point = convert_to_fixed_point(vector);
  const Node* node = &nodes_.front();
  while (node->child_count > 0) {
    node = &nodes_[node->first_child_index + node->select_child(vector, point)];
  }
  return node->id;
}

Route Router::route_query(const HalfVector& vector) const {
  const FixedPointVector point = convert_to_fixed_point(vector);
  Route route;
  route.partitions.reserve(partition_ids_.size());
  // A node's gap is the largest along its path. Only the query's own path has gap 0.
  std::vector<std::int32_t> gaps(nodes_.size());
  std::int32_t own_distance = 0;
  float gap_ratio = kMinGapRatio;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (node.child_count == 0) {
      route.partitions.push_back({node.id, gaps[index] * kDistanceScale});
      continue;
    }
    const auto compute_distance = [&](std::size_t child) {
      return node.centroids.empty() ? 0 : compute_squared_distance(point, node.centroids[child]);
    };
    const std::size_t nearest_child = node.select_child(vector, point);
    const std::int32_t nearest_distance = compute_distance(nearest_child);
    if (gaps[index] == 0) {
      own_distance = nearest_distance;
      gap_ratio = std::max(gap_ratio, node.gap_ratio);
    }
    for (std::size_t child = 0; child < node.child_count; ++child) {
      const std::int32_t gap =
          child == nearest_child ? 0 : std::max(1, compute_distance(child) - nearest_distance);
      gaps[node.first_child_index + child] = std::max(gaps[index], gap);
    }
  }
  std::ranges::sort(route.partitions, {}, &RankedPartition::gap);
  const float centroid_distance = std::sqrt(own_distance * kDistanceScale);
  route.gap_per_hit_distance = kCorpusGapFactor * gap_ratio * centroid_distance;
  const float max_gap =
      route.gap_per_hit_distance * kHitDistancePerCentroidDistance * centroid_distance;
  route.initial_count = count_partitions_within(route.partitions, max_gap + kDistanceScale);
  return route;
}

}  // namespace kestrel::routing
