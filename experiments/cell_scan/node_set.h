// The rows of an experiment, with a product's similar photos grouped into one node, as in the hot
// index. It has no filters, masks or uploads. Immutable.
#pragma once

#include <span>
#include <vector>

#include "base/image_row.h"
#include "index/simd/fine_vector.h"
#include "index/simd/huge_array.h"

namespace kestrel::cell_scan {

struct NodeSet {
  struct Node {
    std::uint32_t first_row;
    std::uint32_t row_count;
    float radius;  // The distance from the centroid to the farthest row.
  };
  struct Row {
    simd::FineVector vector;
    ProductId product_id;
    LogPosition position;
  };

  // `image_rows` must not be empty.
  explicit NodeSet(std::span<const ImageRow> image_rows);

  // Converts to the principal axes of the centroids, in which all codes are computed.
  Vector rotate_vector(const Vector& vector) const;
  std::vector<Vector> list_rotated_centroids() const;

  simd::HugeArray<Node> nodes;
  simd::HugeArray<simd::Int8Vector> centroids;
  simd::HugeArray<Row> rows;
  Vector mean{};
  std::array<Vector, kDimension> rotation{};  // [input axis][principal axis]
};

}  // namespace kestrel::cell_scan
