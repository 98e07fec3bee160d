// Lower bounds of the distance from a point to the cells of a routing node. A cell is the set of
// vectors whose nearest centroid is the same. Internal to this library.
#pragma once

#include <vector>

#include "cluster/routing/centroid.h"

namespace kestrel::routing {

struct CellDistance {
  std::int32_t gap;  // The squared distance to the cell's centroid, less that to the nearest one.
  float boundary_distance;  // No vector of the cell is nearer, on the scale of unit vectors.
};

// Immutable and thread-safe. Memory is quadratic in the number of centroids.
class CellGeometry {
 public:
  explicit CellGeometry(std::span<const FixedPointVector> centroids);

  // Fills one element of `distances` per centroid, and returns find_nearest_centroid().
  std::size_t compute_distances(const FixedPointVector& point,
                                std::span<CellDistance> distances) const;

 private:
  struct Separation {
    float squared_length;
    float inverse_length;  // 0 for equal centroids.
  };

  std::span<const Separation> get_separations(std::size_t index) const {
    return std::span(separations_).subspan(index * centroids_.size(), centroids_.size());
  }

  std::vector<FixedPointVector> centroids_;
  std::vector<Separation> separations_;  // Of every pair.
};

}  // namespace kestrel::routing
