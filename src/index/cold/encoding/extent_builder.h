// Measures how the rows of one cell or group lie around its centroid.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "index/simd/centroid_tiles.h"
#include "index/simd/huge_array.h"

namespace kestrel::cold {

// Returns the mean squared cosine of pseudo-random pairs, one unit vector from each span, that lie
// at least `min_gap` indexes apart. The spans have equal sizes. Returns 1 if there is no such pair.
float measure_cosine_variance(std::span<const Vector> first, std::span<const Vector> second,
                              std::size_t min_gap);

simd::HugeArray<simd::ExtentTile> make_empty_extents(std::size_t tile_count);

struct CellSample {
  Vector centroid;
  std::array<Vector, 16> rows;
};

// Gives all cells of a group one cosine variance: the median over the cells, between two rows of a
// cell or, if that is much lower, between a row of the cell and one of another. Rows that repeat a
// few photos have high cosines with each other, but not with a query from outside their cell.
void smooth_cosine_variances(std::span<const CellSample> samples,
                             std::span<simd::ExtentTile> cell_extents);

class ExtentBuilder {
 public:
  // For the centroid with this index in `tiles`.
  ExtentBuilder(std::span<const simd::CentroidTile> tiles, std::size_t index,
                std::size_t row_count);

  void add_rows(std::span<const Vector> vectors);
  void write_extent(simd::ExtentTile* tiles) const;
  // Requires that `vectors` is not empty.
  CellSample sample_rows(std::span<const Vector> vectors) const;

 private:
  const Vector centroid_;
  const std::size_t index_;
  const std::size_t sample_interval_;
  std::size_t row_count_ = 0;
  float min_norm_ = simd::kEmptyClusterNorm;
  float max_norm_ = 0;
  std::vector<Vector> directions_;
};

}  // namespace kestrel::cold
