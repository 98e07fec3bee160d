#include "cluster/routing/router.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <mutex>
#include <numeric>

#include "base/bytes.h"
#include "cluster/routing/cell_geometry.h"

namespace kestrel::routing {
namespace {

// A partition whose boundary is farther than the last hit holds no better one. That bound selects
// most partitions, so each node's calibrated ratio tightens it. journal/routing.md has the
// measurements behind these constants.
//
// The lower limit covers data that drifts onto a boundary that was empty during training.
constexpr float kMinBoundaryRatio = 0.3F;
constexpr float kUncalibratedBoundaryRatio = 0.4F;
// Losses add up along a path, so every further level raises all ratios on it by this share.
constexpr float kRatioGrowthPerLevel = 0.03F;
// The calibration holds for hits on the scale of the rows around the query, which is at most its
// distance to its centroid. For farther hits the bound applies, less this share of that scale.
constexpr float kBoundDiscount = 0.7F;
// A boundary within this share of the centroid distance is in doubt only if the hits lie in a
// cluster far smaller than a cell. The hits of a query at its center spread wider than those of any
// row, so such a boundary gets a multiple of the ratio.
constexpr float kNearBoundaryShare = 0.1F;
constexpr float kNearBoundaryWidening = 2;
// The first round assumes this distance to the last hit.
constexpr float kHitDistancePerCentroidDistance = 0.6F;

// Trees of up to this many nodes are evaluated without an allocation for scratch space.
constexpr std::size_t kInlineNodeCount = 256;

constexpr float kDistanceScale = 1.0F / (kFixedPointScale * kFixedPointScale);

// What separates a query from the vectors under one node of the tree. All 0 on the query's own
// path.
struct Separation {
  std::int32_t gap = 0;            // The largest along the path.
  float boundary_distance = 0;     // Likewise.
  float squared_hit_distance = 0;  // The sum along the path, as if boundaries were orthogonal.
  float match_distance = 0;        // The largest along the path.

  // A joined child is as near as the nearest of its cells.
  void keep_lower(const Separation& other) {
    gap = std::min(gap, other.gap);
    boundary_distance = std::min(boundary_distance, other.boundary_distance);
    squared_hit_distance = std::min(squared_hit_distance, other.squared_hit_distance);
    match_distance = std::min(match_distance, other.match_distance);
  }
};

constexpr std::uint64_t kSortKeyIndexMask = (1U << 31) - 1;

// The bits of a float that is not negative sort like its value.
std::uint64_t make_sort_key(float min_hit_distance, bool is_own_partition, std::size_t index) {
  return std::uint64_t{std::bit_cast<std::uint32_t>(min_hit_distance)} << 32 |
         (is_own_partition ? 0 : kSortKeyIndexMask + 1) | index;
}

// Returns the lowest distance that the score of a row beyond a boundary can stand for.
float compute_exact_match_distance(float boundary_distance) {
  return std::max(boundary_distance - kMaxDistanceError, 0.0F);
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
    return centroids.empty() ? compute_checksum(view_array_bytes(vector), id) % child_indexes.size()
                             : find_nearest_centroid(point, centroids);
  }

  // Returns the distance to the last hit from which a search needs a child.
  float compute_hit_distance(float boundary_distance) const {
    const float distance = boundary_distance / boundary_ratio;
    return std::clamp(std::sqrt(distance * sample_hit_distance), distance,
                      distance / min_ratio_share);
  }

  PartitionId id = 0;
  // Into nodes_, one per centroid. Joined children repeat. Empty for a partition.
  std::vector<std::size_t> child_indexes;
  std::vector<FixedPointVector> centroids;
  float boundary_ratio = kUncalibratedBoundaryRatio;
  float sample_hit_distance = 0;
  float min_ratio_share = 1;
  float match_ratio = 1;
  int depth = 0;
};

float RankedPartition::get_min_row_distance() const {
  return compute_exact_match_distance(boundary_distance);
}

void Route::widen_for_hidden_rows(float hidden_distance) {
  float next_distance = HUGE_VALF;
  for (auto partition = partitions.rbegin(); partition != partitions.rend(); ++partition) {
    next_distance = partition->min_hit_distance =
        std::min({partition->min_hit_distance, next_distance,
                  partition->boundary_distance + kBoundDiscount * hidden_distance});
    partition->min_match_distance = std::min(partition->min_match_distance, next_distance);
  }
}

std::size_t Route::count_needed_partitions(float hit_distance) const {
  return std::ranges::upper_bound(partitions, hit_distance, {},
                                  &RankedPartition::min_hit_distance) -
         partitions.begin();
}

std::size_t Route::get_widened_count(float lowest_score) const {
  return count_needed_partitions(convert_to_distance(lowest_score));
}

void Route::widen_to_exact_match_bound() {
  for (RankedPartition& partition : partitions)
    partition.min_match_distance = partition.get_min_row_distance();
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
    if (entry.mapped()->has_boundary_ratio()) {
      nodes[index].boundary_ratio = std::max(kMinBoundaryRatio, entry.mapped()->boundary_ratio());
    }
    nodes[index].sample_hit_distance = std::max(0.0F, entry.mapped()->sample_hit_distance());
    if (const float share = entry.mapped()->min_ratio_share(); share > 0 && share < 1)
      nodes[index].min_ratio_share = share;
    if (entry.mapped()->has_match_ratio())
      nodes[index].match_ratio = std::max(kMinBoundaryRatio, entry.mapped()->match_ratio());
    absl::flat_hash_map<PartitionId, std::size_t> child_indexes;
    for (const PartitionId child_id : entry.mapped()->child_ids()) {
      const auto [child, is_new] = child_indexes.emplace(child_id, nodes.size());
      nodes[index].child_indexes.push_back(child->second);
      if (is_new) nodes.push_back({.id = child_id, .depth = nodes[index].depth + 1});
    }
  }
  if (!unvisited.empty()) return make_tree_error(unvisited.begin()->first, "is unreachable");
  return router;
}

PartitionId Router::assign_partition(const HalfVector& vector) const {
  const FixedPointVector point = convert_to_fixed_point(vector);
  const Node* node = &nodes_.front();
  while (!node->child_indexes.empty()) {
    node = &nodes_[node->child_indexes[node->select_child(vector, point)]];
  }
  return node->id;
}

Route Router::route_query(const HalfVector& vector, float widening) const {
  std::call_once(geometries_flag_, [this] {
    for (const Node& node : nodes_) geometries_.emplace_back(node.centroids);
  });
  const FixedPointVector point = convert_to_fixed_point(vector);
  absl::InlinedVector<Separation, kInlineNodeCount> separations(
      nodes_.size(), {INT32_MAX, HUGE_VALF, HUGE_VALF, HUGE_VALF});
  separations[0] = {};
  absl::InlinedVector<CellDistance, kInlineNodeCount> cells;
  std::int32_t own_distance = 0;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (node.child_indexes.empty()) continue;
    const Separation parent = separations[index];
    const bool has_centroids = !node.centroids.empty();
    cells.assign(node.child_indexes.size(), {});
    const std::size_t nearest_child =
        has_centroids ? geometries_[index].compute_distances(point, {cells.data(), cells.size()})
                      : node.select_child(vector, point);
    if (parent.gap == 0) {
      own_distance =
          has_centroids ? compute_squared_distance(point, node.centroids[nearest_child]) : 0;
    }
    const float match_ratio = std::min(node.match_ratio * widening, 1.0F);
    for (std::size_t child = 0; child < node.child_indexes.size(); ++child) {
      const CellDistance& cell = cells[child];
      const float hit_distance = node.compute_hit_distance(cell.boundary_distance);
      separations[node.child_indexes[child]].keep_lower(
          {std::max({parent.gap, cell.gap, child == nearest_child ? 0 : 1}),
           std::max(parent.boundary_distance, cell.boundary_distance),
           parent.squared_hit_distance + hit_distance * hit_distance,
           std::max(parent.match_distance,
                    compute_exact_match_distance(cell.boundary_distance) / match_ratio)});
    }
  }

  const float centroid_distance = std::sqrt(own_distance * kDistanceScale);
  absl::InlinedVector<std::uint64_t, kInlineNodeCount> sort_keys;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (!node.child_indexes.empty()) continue;
    const Separation& separation = separations[index];
    const float calibrated =
        std::sqrt(separation.squared_hit_distance) / (1 + kRatioGrowthPerLevel * (node.depth - 1));
    const float bounded = separation.boundary_distance + kBoundDiscount * centroid_distance;
    const bool is_near = separation.boundary_distance < kNearBoundaryShare * centroid_distance;
    const float min_hit_distance =
        std::clamp(calibrated / (is_near ? kNearBoundaryWidening * widening : widening),
                   separation.boundary_distance, bounded);
    sort_keys.push_back(make_sort_key(min_hit_distance, separation.gap == 0, index));
  }
  std::ranges::sort(sort_keys);
  Route route{.expected_hit_distance = kHitDistancePerCentroidDistance * centroid_distance};
  route.partitions.reserve(sort_keys.size());
  for (const std::uint64_t key : sort_keys) {
    const std::size_t index = key & kSortKeyIndexMask;
    const Separation& separation = separations[index];
    const auto min_hit_distance = std::bit_cast<float>(static_cast<std::uint32_t>(key >> 32));
    route.partitions.push_back({nodes_[index].id, separation.gap * kDistanceScale, min_hit_distance,
                                separation.boundary_distance,
                                std::min(separation.match_distance, min_hit_distance)});
  }
  route.initial_count = route.count_needed_partitions(route.expected_hit_distance);
  return route;
}

}  // namespace kestrel::routing
