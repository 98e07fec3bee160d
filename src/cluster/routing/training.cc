#include "cluster/routing/training.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/centroid.h"

namespace kestrel::routing {
namespace {

using Points = std::vector<FixedPointVector>;

constexpr int kMaxIterationCount = 40;
constexpr std::size_t kChunkSize = 8192;
constexpr std::size_t kCalibrationQueryCount = 1024;
constexpr std::size_t kCalibrationNeighborCount = 10;
// Losses add up along a path, so a tree of 8 partitions loses under 1% whatever its shape is.
constexpr double kLostNeighborSharePerBisection = 0.0025;
constexpr double kMaxLostNeighborShare = 0.0075;

// k-means++ seeding. Returns fewer than `count` centroids if `points` has fewer distinct values.
Points seed_centroids(const Points& points, std::size_t count) {
  Points centroids;
  if (points.empty()) return centroids;
  std::mt19937_64 random(points.size());
  std::vector<std::int32_t> weights(points.size(), std::numeric_limits<std::int32_t>::max());
  while (centroids.size() < count && std::ranges::max(weights) > 0) {
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    centroids.push_back(points[distribution(random)]);
    for (std::size_t index = 0; index < points.size(); ++index) {
      weights[index] =
          std::min(weights[index], compute_squared_distance(points[index], centroids.back()));
    }
  }
  return centroids;
}

// One Lloyd iteration. Returns no centroids if a cluster is empty.
Points compute_cluster_means(const Points& points, const Points& centroids,
                             std::size_t thread_count) {
  std::vector<std::size_t> clusters(points.size());
  run_in_parallel(thread_count, points.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      clusters[index] = find_nearest_centroid(points[index], centroids);
    }
  });
  std::vector<std::array<std::int64_t, kDimension>> sums(centroids.size());
  std::vector<std::int64_t> counts(centroids.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    auto& sum = sums[clusters[index]];
    std::ranges::transform(sum, points[index], sum.begin(), std::plus());
    ++counts[clusters[index]];
  }
  Points means(centroids.size());
  for (std::size_t cluster = 0; cluster < means.size(); ++cluster) {
    if (counts[cluster] == 0) return {};
    std::ranges::transform(sums[cluster], means[cluster].begin(),
                           [&](std::int64_t sum) { return sum / counts[cluster]; });
  }
  return means;
}

// Recursive bisection along the direction between two distant centroids, so that every contiguous
// range is a compact group.
void order_by_similarity(std::span<FixedPointVector> centroids) {
  if (centroids.size() <= 2) return;
  const auto find_farthest = [&](const FixedPointVector& origin) {
    return std::ranges::max(centroids, {},
                            [&](auto& other) { return compute_squared_distance(origin, other); });
  };
  const FixedPointVector last = find_farthest(centroids.front());
  const FixedPointVector first = find_farthest(last);
  std::ranges::sort(centroids, {}, [&](const FixedPointVector& centroid) {
    return compute_squared_distance(centroid, first) - compute_squared_distance(centroid, last);
  });
  order_by_similarity(centroids.first(centroids.size() / 2));
  order_by_similarity(centroids.subspan(centroids.size() / 2));
}

// Writes the boundary ratio (see RoutingNode) that each of the query's nearest neighbors needs.
void compute_neighbor_ratios(const FixedPointVector& query, const Points& points,
                             const Points& centroids, std::span<float> ratios) {
  std::vector<std::pair<std::int32_t, std::uint32_t>> neighbors;
  neighbors.reserve(points.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    const std::int32_t distance = compute_squared_distance(query, points[index]);
    if (distance > 0) neighbors.emplace_back(distance, index);
  }
  if (neighbors.size() < ratios.size()) return;
  std::ranges::partial_sort(neighbors, neighbors.begin() + ratios.size());

  const float hit_distance = std::sqrt(neighbors[ratios.size() - 1].first) / kFixedPointScale;
  const FixedPointVector& nearest = centroids[find_nearest_centroid(query, centroids)];
  for (std::size_t rank = 0; rank < ratios.size(); ++rank) {
    const FixedPointVector& other =
        centroids[find_nearest_centroid(points[neighbors[rank].second], centroids)];
    const std::int32_t gap =
        compute_squared_distance(query, other) - compute_squared_distance(query, nearest);
    ratios[rank] = compute_boundary_distance(gap, nearest, other) / hit_distance;
  }
}

float calibrate_boundary_ratio(const Points& points, const Points& centroids,
                               std::size_t thread_count) {
  std::vector<float> ratios(kCalibrationQueryCount * kCalibrationNeighborCount);
  run_in_parallel(thread_count, kCalibrationQueryCount, 1, [&](std::size_t index, auto, auto) {
    compute_neighbor_ratios(
        points[index * points.size() / kCalibrationQueryCount], points, centroids,
        std::span(ratios).subspan(index * kCalibrationNeighborCount, kCalibrationNeighborCount));
  });
  const double lost_share =
      std::min(kLostNeighborSharePerBisection * std::log2(centroids.size()), kMaxLostNeighborShare);
  const auto quantile = ratios.begin() + static_cast<std::ptrdiff_t>(lost_share * ratios.size());
  std::ranges::nth_element(ratios, quantile, std::greater());
  return *quantile;
}

}  // namespace

Result<pb::RoutingNode> train_routing_node(PartitionId partition_id,
                                           std::span<const PartitionId> child_ids,
                                           std::span<const HalfVector> sample,
                                           std::size_t thread_count) {
  Points points(sample.size());
  std::ranges::transform(sample, points.begin(), convert_to_fixed_point);
  Points candidates = seed_centroids(points, child_ids.size());
  if (candidates.size() < child_ids.size()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "partition_id={}: {} distinct vectors cannot fill {} partitions",
                      partition_id, candidates.size(), child_ids.size());
  }
  // Keeps the last centroids that were verified to leave no cluster empty. The seeds never do.
  Points centroids;
  for (int iteration = 0; iteration < kMaxIterationCount && candidates != centroids; ++iteration) {
    Points means = compute_cluster_means(points, candidates, thread_count);
    if (means.empty()) break;
    centroids = std::exchange(candidates, std::move(means));
  }
  order_by_similarity(centroids);

  pb::RoutingNode node;
  node.set_id(partition_id);
  node.mutable_child_ids()->Add(child_ids.begin(), child_ids.end());
  node.set_centroids(std::string(view_array_bytes(centroids)));
  node.set_boundary_ratio(calibrate_boundary_ratio(points, centroids, thread_count));
  return node;
}

}  // namespace kestrel::routing
