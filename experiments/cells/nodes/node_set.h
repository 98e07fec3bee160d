// The nodes and photos that every cell design indexes. It stands in for the storage of either tier.
//
// Photos are grouped by the hot index's rule, and nodes are ordered by similarity as in a snapshot.
// Unlike in both tiers, equal vectors of different products stay separate nodes. Immutable.
#pragma once

#include <span>
#include <vector>

#include "base/image_row.h"
#include "base/tier.h"
#include "index/cells/cell_index.h"
#include "index/simd/huge_array.h"

namespace kestrel::cells {

// The number of photos on a page of a cold segment.
inline constexpr std::size_t kPhotosPerPage = 24;

struct Node {
  std::uint32_t first_photo;
  // Of the largest angle between the node's vector and one of its photos.
  float min_cosine;
};

struct Photo {
  std::uint32_t row_index;
  float cosine;        // Between the photo's code and its vector.
  float inverse_norm;  // Of its HalfVector.
};

// What filters know of a node.
struct NodeTags {
  std::uint16_t owner;  // An index into NodeSet::merchant_ids.
  std::uint16_t attribute;
};

struct NodeSet {
  // Borrows `rows`. A product has one merchant, and there are at most 65,536 merchants. A row's
  // category_id serves as its product's attribute.
  //
  // With Tier::kCold, vectors and codes have the errors of that tier's resident codes: 3 bits per
  // axis for a node, and 2 more for a photo of a larger node. They are stored decoded.
  NodeSet(std::span<const ImageRow> rows, Tier tier, std::size_t thread_count);

  std::size_t size() const { return vectors.size(); }
  std::span<const Photo> get_photos(std::uint32_t node) const {
    return {&photos[nodes[node].first_photo], &photos[nodes[node + 1].first_photo]};
  }
  // Both return unit vectors in the basis of simd::rotate_vector.
  Vector decode_node(std::uint32_t node) const;
  Vector decode_photo(const Photo& photo) const;
  void read_shape(std::uint32_t node, NodeShape& shape) const;

  std::span<const ImageRow> rows;
  std::vector<MerchantId> merchant_ids;  // Ascending.
  simd::HugeArray<simd::Int8Vector> vectors;
  simd::HugeArray<Node> nodes;  // Ends with a sentinel.
  std::vector<NodeTags> tags;
  simd::HugeArray<simd::Int8Vector> photo_codes;
  simd::HugeArray<Photo> photos;
  std::vector<std::uint32_t> nodes_by_row;
};

}  // namespace kestrel::cells
