#include "cluster/routing/cell_geometry.h"

#include <algorithm>

namespace kestrel::routing {
namespace {

// Planes against further centroids exclude under 1% more cells.
constexpr std::size_t kNearCentroidCount = 4;
// Rounding errors dominate the intersection of planes that are more parallel.
constexpr float kMinSquaredSine = 0.02F;

// The squared distance to the intersection of two half-spaces, given the signed distance to each
// and the cosine of their normals. `first` is not negative.
float compute_squared_corner_distance(float first, float second, float cosine) {
  const float squared_sine = 1 - cosine * cosine;
  if (second <= cosine * first || first <= cosine * second || squared_sine < kMinSquaredSine)
    return std::max(first, second) * std::max(first, second);
  return (first * first + second * second - 2 * cosine * first * second) / squared_sine;
}

}  // namespace

CellGeometry::CellGeometry(std::span<const FixedPointVector> centroids)
    : centroids_(centroids.begin(), centroids.end()) {
  separations_.reserve(centroids.size() * centroids.size());
  for (const FixedPointVector& left : centroids) {
    for (const FixedPointVector& right : centroids) {
      const auto squared_length = static_cast<float>(compute_squared_distance(left, right));
      separations_.push_back(
          {squared_length, squared_length > 0 ? 1 / std::sqrt(squared_length) : 0});
    }
  }
}

// A cell lies beyond the plane that bisects its centroid and any other. Each bound combines the
// plane against the nearest centroid with that against one of the next nearest.
std::size_t CellGeometry::compute_distances(const FixedPointVector& point,
                                            std::span<CellDistance> distances) const {
  // Ascending (squared distance, index), with one more element for the insertion.
  std::array<std::pair<std::int32_t, std::size_t>, kNearCentroidCount + 1> near;
  near.fill({std::numeric_limits<std::int32_t>::max(), 0});
  for (std::size_t index = 0; index < centroids_.size(); ++index) {
    distances[index].gap = compute_squared_distance(point, centroids_[index]);
    near.back() = {distances[index].gap, index};
    for (std::size_t rank = kNearCentroidCount; rank > 0 && near[rank] < near[rank - 1]; --rank)
      std::swap(near[rank], near[rank - 1]);
  }
  const auto [nearest_distance, nearest_index] = near.front();
  const std::span<const Separation> from_nearest = get_separations(nearest_index);
  const std::size_t near_count = std::min(kNearCentroidCount, centroids_.size());
  for (std::size_t index = 0; index < centroids_.size(); ++index) {
    const std::int32_t distance = distances[index].gap;
    const Separation first_side = from_nearest[index];
    const float first = (distance - nearest_distance) * first_side.inverse_length / 2;
    float squared_bound = first * first;
    for (const auto& [other_distance, other_index] : std::span(near).subspan(1, near_count - 1)) {
      const Separation second_side = get_separations(other_index)[index];
      const float second = (distance - other_distance) * second_side.inverse_length / 2;
      const float cosine = (first_side.squared_length + second_side.squared_length -
                            from_nearest[other_index].squared_length) *
                           first_side.inverse_length * second_side.inverse_length / 2;
      squared_bound =
          std::max(squared_bound, compute_squared_corner_distance(first, second, cosine));
    }
    distances[index] = {distance - nearest_distance, std::sqrt(squared_bound) / kFixedPointScale};
  }
  return nearest_index;
}

}  // namespace kestrel::routing
