#include "cluster/routing/calibration.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/cell_geometry.h"
#include "cluster/routing/match_calibration.h"

namespace kestrel::routing {
namespace {

constexpr std::size_t kQueryCount = 1024;
constexpr std::size_t kNeighborCount = 10;
// Losses add up along a path, so a tree of 8 partitions loses under 1% whatever its shape is.
constexpr double kLostNeighborSharePerBisection = 0.0025;
constexpr double kMaxLostNeighborShare = 0.0075;
// The best match may be missing from 1% of the answers, and the indexes need most of that.
constexpr double kLostMatchFactor = 0.5;
// The trend with density is measured between the sample and one in this many of its points. It
// flattens, so only a part of it is extrapolated. journal/routing.md has the measurements.
constexpr std::size_t kThinningFactor = 16;
constexpr std::size_t kMinThinnedCount = 1024;
constexpr double kExtrapolatedShare = 0.75;
constexpr double kMinRatioShare = 0.8;
// Rows within this share of the median distance to the last neighbor show one product.
constexpr float kProductRadiusShare = 0.5F;

// The nearest points at a positive distance, nearest first, as (squared distance, index).
using Neighbors = std::vector<std::pair<std::int32_t, std::uint32_t>>;

void offer_neighbor(Neighbors::value_type neighbor, Neighbors& neighbors) {
  if (neighbors.size() == kNeighborCount && neighbor > neighbors.back()) return;
  neighbors.insert(std::ranges::upper_bound(neighbors, neighbor), neighbor);
  if (neighbors.size() > kNeighborCount) neighbors.pop_back();
}

struct QueryMeasurement {
  float hit_distance = 0;
  std::array<float, kNeighborCount> ratios = {};  // The boundary ratio that each neighbor needs.
  // See compute_alignment: among all points, and among the thinned ones.
  double alignment = 0;
  double thinned_alignment = 0;
};

// Returns the sum of the squared offsets to `neighbors` along the line between two centroids, per
// squared distance to the last neighbor. It varies like the squared ratios, with far less noise.
double compute_alignment(const FixedPointVector& query, const Neighbors& neighbors,
                         std::span<const FixedPointVector> sample, const FixedPointVector& own,
                         const FixedPointVector& other) {
  const auto get_gap = [&](const FixedPointVector& point) {
    return static_cast<double>(compute_squared_distance(point, other) -
                               compute_squared_distance(point, own));
  };
  double sum = 0;
  for (const auto& [distance, index] : neighbors)
    sum += std::pow(get_gap(sample[index]) - get_gap(query), 2) / neighbors.back().first;
  return sum / std::max(compute_squared_distance(own, other), 1);
}

QueryMeasurement measure_query(const FixedPointVector& query,
                               std::span<const FixedPointVector> sample,
                               std::span<const FixedPointVector> centroids,
                               const CellGeometry& geometry) {
  const FixedPointVector query_copy = query;  // See compute_squared_distance.
  Neighbors neighbors;
  Neighbors thinned_neighbors;
  for (std::uint32_t index = 0; index < sample.size(); ++index) {
    const FixedPointVector point = sample[index];
    const std::int32_t distance = compute_squared_distance(query_copy, point);
    if (distance == 0) continue;
    offer_neighbor({distance, index}, neighbors);
    if (mix_bits(index) % kThinningFactor == 0)
      offer_neighbor({distance, index}, thinned_neighbors);
  }
  if (neighbors.size() < kNeighborCount) return {};

  QueryMeasurement measurement{std::sqrt(static_cast<float>(neighbors.back().first)) /
                               kFixedPointScale};
  std::vector<CellDistance> cells(centroids.size());
  const std::size_t own_index = geometry.compute_distances(query, cells);
  for (std::size_t rank = 0; rank < kNeighborCount; ++rank) {
    const std::size_t cell = find_nearest_centroid(sample[neighbors[rank].second], centroids);
    measurement.ratios[rank] = cells[cell].boundary_distance / measurement.hit_distance;
  }
  cells[own_index].gap = std::numeric_limits<std::int32_t>::max();
  const FixedPointVector& own = centroids[own_index];
  const FixedPointVector& other =
      centroids[std::ranges::min_element(cells, {}, &CellDistance::gap) - cells.begin()];
  measurement.alignment = compute_alignment(query, neighbors, sample, own, other);
  measurement.thinned_alignment = compute_alignment(query, thinned_neighbors, sample, own, other);
  return measurement;
}

}  // namespace

void calibrate_node(std::span<const FixedPointVector> sample, std::uint64_t row_count,
                    std::span<const FixedPointVector> centroids, std::size_t thread_count,
                    pb::RoutingNode& node) {
  const CellGeometry geometry(centroids);
  std::vector<QueryMeasurement> measurements(kQueryCount);
  run_in_parallel(thread_count, kQueryCount, 1, [&](std::size_t index, auto, auto) {
    measurements[index] =
        measure_query(sample[index * sample.size() / kQueryCount], sample, centroids, geometry);
  });
  std::vector<float> ratios;
  double alignment = 0;
  double thinned_alignment = 0;
  for (const QueryMeasurement& measurement : measurements) {
    ratios.insert(ratios.end(), measurement.ratios.begin(), measurement.ratios.end());
    alignment += measurement.alignment;
    thinned_alignment += measurement.thinned_alignment;
  }
  const double lost_share =
      std::min(kLostNeighborSharePerBisection * std::log2(centroids.size()), kMaxLostNeighborShare);
  const auto quantile = ratios.begin() + static_cast<std::ptrdiff_t>(lost_share * ratios.size());
  std::ranges::nth_element(ratios, quantile, std::greater());
  node.set_boundary_ratio(*quantile);
  const auto median = measurements.begin() + kQueryCount / 2;
  std::ranges::nth_element(measurements, median, {}, &QueryMeasurement::hit_distance);
  node.set_sample_hit_distance(median->hit_distance);
  // The best match of a query without a planted one is an ordinary neighbor.
  node.set_match_ratio(std::max(
      node.boundary_ratio(),
      calibrate_match_ratio(sample, centroids, kProductRadiusShare * node.sample_hit_distance(),
                            kLostMatchFactor * lost_share, thread_count)));

  if (sample.size() < kThinningFactor * kMinThinnedCount || row_count <= sample.size() ||
      alignment >= thinned_alignment) {
    return;
  }
  const double step_count =
      std::log(static_cast<double>(row_count) / sample.size()) / std::log(kThinningFactor);
  node.set_min_ratio_share(std::max(kMinRatioShare, std::pow(alignment / thinned_alignment,
                                                             kExtrapolatedShare * step_count / 2)));
}

}  // namespace kestrel::routing
