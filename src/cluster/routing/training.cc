#include "cluster/routing/training.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/balancing.h"
#include "cluster/routing/calibration.h"

namespace kestrel::routing {
namespace {

using Points = std::vector<FixedPointVector>;

constexpr int kMaxIterationCount = 40;
constexpr std::size_t kChunkSize = 8192;
// A cell with more of the points than this is a dense cluster among outliers.
constexpr double kDominantCellShare = 0.75;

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

// k-means. Returns fewer than `count` centroids if `points` has fewer distinct values.
Points cluster_points(const Points& points, std::size_t count, std::size_t thread_count) {
  Points candidates = seed_centroids(points, count);
  if (candidates.size() < count) return candidates;
  // Keeps the last centroids that were verified to leave no cluster empty. The seeds never do.
  Points centroids;
  for (int iteration = 0; iteration < kMaxIterationCount && candidates != centroids; ++iteration) {
    Points means = compute_cluster_means(points, candidates, thread_count);
    if (means.empty()) break;
    centroids = std::exchange(candidates, std::move(means));
  }
  return centroids;
}

// k-means spends its centroids on the outliers around a dense cluster, and no boundary then passes
// through that cluster for balancing to move. So this clusters the half of the points nearest to
// it.
Points divide_dominant_cell(Points points, Points centroids, std::size_t thread_count) {
  std::vector<std::size_t> counts(centroids.size());
  for (const FixedPointVector& point : points) ++counts[find_nearest_centroid(point, centroids)];
  const auto largest = std::ranges::max_element(counts);
  if (*largest <= points.size() * kDominantCellShare) return centroids;
  const FixedPointVector& center = centroids[largest - counts.begin()];
  std::ranges::stable_sort(points, {},
                           [&](auto& point) { return compute_squared_distance(point, center); });
  const Points core(points.begin(), points.begin() + std::ssize(points) / 2);
  Points core_centroids = cluster_points(core, centroids.size(), thread_count);
  if (core_centroids.size() < centroids.size()) return centroids;
  return balance_centroids(points, std::move(core_centroids), thread_count);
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

}  // namespace

Result<pb::RoutingNode> train_routing_node(PartitionId partition_id,
                                           std::span<const PartitionId> child_ids,
                                           std::span<const HalfVector> sample,
                                           std::size_t thread_count, std::uint64_t row_count) {
  Points points(sample.size());
  std::ranges::transform(sample, points.begin(), convert_to_fixed_point);
  Points centroids = cluster_points(points, child_ids.size(), thread_count);
  if (centroids.size() < child_ids.size()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "partition_id={}: {} distinct vectors cannot fill {} partitions",
                      partition_id, centroids.size(), child_ids.size());
  }
  centroids = balance_centroids(points, std::move(centroids), thread_count);
  centroids = divide_dominant_cell(points, std::move(centroids), thread_count);
  order_by_similarity(centroids);

  pb::RoutingNode node;
  node.set_id(partition_id);
  node.mutable_child_ids()->Add(child_ids.begin(), child_ids.end());
  node.set_centroids(std::string(view_array_bytes(centroids)));
  calibrate_node(points, row_count, centroids, thread_count, node);
  return node;
}

}  // namespace kestrel::routing
