#include "cluster/routing/match_calibration.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/cell_geometry.h"

namespace kestrel::routing {
namespace {

constexpr std::size_t kPlantedRowCount = 1024;
// A region is this many of the planted rows, so about a twelfth of the sample.
constexpr std::size_t kRegionRowCount = kPlantedRowCount / 12;
// The longest offset, as a multiple of the difference between the two regions.
constexpr double kMaxOffsetScale = 1.3;

// Inlined for the same reason as compute_squared_distance.
[[gnu::always_inline]] inline std::int32_t multiply_points(const FixedPointVector& left,
                                                           const FixedPointVector& right) {
  std::int32_t sum = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) sum += left[axis] * right[axis];
  return sum;
}

FixedPointVector compute_region_mean(std::vector<FixedPointVector> rows,
                                     const FixedPointVector& center) {
  std::ranges::nth_element(rows, rows.begin() + kRegionRowCount, {},
                           [&](const auto& row) { return compute_squared_distance(row, center); });
  std::array<std::int32_t, kDimension> sum = {};
  for (const FixedPointVector& row : std::span(rows).first(kRegionRowCount))
    std::ranges::transform(sum, row, sum.begin(), std::plus());
  FixedPointVector mean;
  std::ranges::transform(sum, mean.begin(),
                         [](std::int32_t value) { return value / std::int32_t{kRegionRowCount}; });
  return mean;
}

// Returns the scale up to which `row` has the highest cosine with row + scale * offset.
double find_max_offset_scale(const FixedPointVector row, const FixedPointVector offset,
                             std::span<const FixedPointVector> sample, float product_radius) {
  const double min_squared_distance = std::pow(product_radius * kFixedPointScale, 2);
  const std::int32_t own_projection = multiply_points(offset, row);
  double scale = kMaxOffsetScale;
  for (const FixedPointVector& stored : sample) {
    const FixedPointVector other = stored;
    // The lead of `row` starts at half of their squared distance, and falls by `gain` per unit.
    const double gain = multiply_points(offset, other) - own_projection;
    if (gain <= 0) continue;
    const double squared_distance = compute_squared_distance(row, other);
    if (squared_distance > min_squared_distance && squared_distance / 2 < scale * gain)
      scale = squared_distance / 2 / gain;
  }
  return scale;
}

FixedPointVector move_point(const FixedPointVector& point, const FixedPointVector& offset,
                            double scale) {
  std::array<double, kDimension> components;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    components[axis] = point[axis] + scale * offset[axis];
  const Result<Vector> moved = normalize_vector(components);
  return moved.ok() ? convert_to_fixed_point(encode_half_vector(*moved)) : point;
}

}  // namespace

float calibrate_match_ratio(std::span<const FixedPointVector> sample,
                            std::span<const FixedPointVector> centroids, float product_radius,
                            double lost_share, std::size_t thread_count) {
  std::vector<FixedPointVector> rows(kPlantedRowCount);
  for (std::size_t index = 0; index < rows.size(); ++index)
    rows[index] = sample[mix_bits(index) % sample.size()];
  std::vector<FixedPointVector> means(rows.size());
  run_in_parallel(thread_count, rows.size(), 1, [&](std::size_t index, auto, auto) {
    means[index] = compute_region_mean(rows, rows[index]);
  });

  const CellGeometry geometry(centroids);
  std::vector<float> ratios(rows.size());
  run_in_parallel(thread_count, rows.size(), 1, [&](std::size_t index, auto, auto) {
    const FixedPointVector& row = rows[index];
    FixedPointVector offset;
    std::ranges::transform(means[(index + 1) % means.size()], means[index], offset.begin(),
                           std::minus());
    const FixedPointVector query =
        move_point(row, offset, find_max_offset_scale(row, offset, sample, product_radius));
    std::vector<CellDistance> cells(centroids.size());
    geometry.compute_distances(query, cells);
    const float distance =
        std::sqrt(std::max(compute_squared_distance(query, row), 1)) / kFixedPointScale;
    ratios[index] = cells[find_nearest_centroid(row, centroids)].boundary_distance / distance;
  });
  const auto quantile = ratios.begin() + static_cast<std::ptrdiff_t>(lost_share * ratios.size());
  std::ranges::nth_element(ratios, quantile, std::greater());
  return std::min(*quantile, 1.0F);
}

}  // namespace kestrel::routing
