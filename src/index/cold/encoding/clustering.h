// Divides a segment's distinct vectors into cells with two-level k-means.
#pragma once

#include <span>
#include <vector>

#include "index/cold/format/centroid_tree.h"

namespace kestrel::cold {

struct Clustering {
  CentroidTree tree;
  std::size_t cell_count = 0;
  std::vector<std::uint32_t> cell_indexes;  // One per vector.
};

// Returns the mean of the unit vectors of vectors[members[i]], or zero without members.
Vector compute_mean_vector(std::span<const simd::Int8Vector> vectors,
                           std::span<const std::uint32_t> members);

// Vectors with the same product_ids[i] share a cell wherever the invariant of CentroidTree allows,
// so a search reads one page per product. The result does not depend on `thread_count`.
Clustering cluster_vectors(std::span<const simd::Int8Vector> vectors,
                           std::span<const ProductId> product_ids, std::size_t mean_cell_size,
                           std::size_t thread_count);

}  // namespace kestrel::cold
