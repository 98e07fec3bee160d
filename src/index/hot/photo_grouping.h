// Decides which photos of a product share one graph node.
//
// A centroid represents its photos only if they are about as near to each other as to other
// products, or nearer. So where most photos have near-duplicates, none are grouped. The scale is
// the index's neighbor distance: the lower quartile of the distance (1 - cosine) from a photo to
// its 10th nearest other product.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "index/graph/search_graph.h"

namespace kestrel::hot {

// Distinct vectors, each with the product of its first row.
struct Photos {
  std::span<const simd::Int8Vector> vectors;
  std::span<const ProductId> product_ids;
};

// A partition of photo indexes.
struct PhotoGroups {
  std::vector<std::uint32_t> members;
  std::vector<std::uint32_t> offsets = {0};

  std::size_t size() const { return offsets.size() - 1; }
  std::span<const std::uint32_t> get_members(std::size_t group) const {
    return std::span(members).subspan(offsets[group], offsets[group + 1] - offsets[group]);
  }
};

PhotoGroups group_photos(const Photos& photos, float neighbor_distance,
                         std::size_t thread_count = 1);
// Returns the code of a single member, or the centroid of several.
simd::Int8Vector compute_node_vector(const Photos& photos, std::span<const std::uint32_t> members);

// Searches exactly for a sample of `photos`. Returns 0 if they are too few to tell.
float measure_neighbor_distance(const Photos& photos, std::size_t thread_count);
// Moves `estimate` one step, given the nodes that were found near a newly linked node.
float update_neighbor_distance(float estimate, std::span<const graph::ScoredNode> nearby_nodes);

}  // namespace kestrel::hot
