// The arrays of a cone index: groups of k-means cells, whose nodes are sign codes in tiles.
//
// A cell's nodes are ordered by their distance from the centroid and by the accuracy of their code,
// so that the nodes of a tile have similar bounds. Every radius and cosine is a true bound on the
// photos, whatever the centroids are, so appending a node needs no training.
#pragma once

#include "cells/cones/cell_layout.h"
#include "cells/cones/tile_kernels.h"
#include "index/simd/growing_array.h"

namespace kestrel::cells {

// Marks an unused slot.
inline constexpr std::uint32_t kNoNode = UINT32_MAX;

struct CentroidShape {
  float scale;  // The centroid is this multiple of its code.
  float norm;
  float max_radius;  // Of the photos around it.
};

class CentroidTable {
 public:
  CentroidTable() = default;
  explicit CentroidTable(std::size_t size) : codes(size), shapes(size) {}

  void set_centroid(std::size_t index, const Vector& mean);
  Vector get_centroid(std::size_t index) const;
  // Writes the squared distances of `query` and the centroids [first, first + count).
  void compute_distances(const simd::Int16Query& query, std::size_t first, std::size_t count,
                         float* squared_distances) const;

  simd::HugeArray<simd::Int8Vector> codes;
  simd::HugeArray<CentroidShape> shapes;
};

struct Group {
  std::uint32_t first_cell;
  std::uint32_t cell_count;
  bool holds_outliers;  // Searches apply only true bounds to such a group.
};

struct ConeOptions {
  LayoutOptions layout;
  // The number of ranges of radii in a cell. Within each, the nodes are ordered by their cosine.
  // 0 means no order. journal/cell-design.md has the effect of each value.
  std::size_t shell_count = 2;
};

// Const methods are thread-safe. append_node must not overlap any other call.
class ConeData {
 public:
  // Borrows `set`, and indexes `nodes`, which must not be empty.
  ConeData(const NodeSet& set, std::span<const std::uint32_t> nodes, const ConeOptions& options);

  // Adds a node of the set to a near cell. Searches find it on return.
  void append_node(std::uint32_t node);
  std::size_t get_memory_bytes() const;
  // Borrows `query`.
  CellOffset get_offset(const Vector& query, std::uint32_t cell, float squared_distance) const {
    return {query.data(), cell_centroids.codes[cell].data(), cell_centroids.shapes[cell].scale,
            squared_distance};
  }

  const NodeSet& set;
  std::vector<Group> groups;
  CentroidTable group_centroids;
  CentroidTable cell_centroids;
  // Extent i is the first one of cell i. The later extents follow those of all cells.
  simd::GrowingArray<Extent> extents;
  simd::GrowingArray<SignTile> tiles;
  // These have one element per slot, and so kTileSize per tile.
  simd::GrowingArray<std::uint32_t> slot_nodes;
  simd::GrowingArray<std::uint16_t> slot_owners;
  simd::GrowingArray<std::uint16_t> slot_attributes;

 private:
  struct EncodedNode;

  EncodedNode encode_node(std::uint32_t node, const Vector& cell_centroid,
                          const Vector& group_centroid) const;
  // Assigns new tiles for `node_count` nodes, at most a full extent.
  void allocate_tiles(std::size_t node_count, Extent& extent);
  // Links a new extent after `extent`, and returns it.
  Extent& add_extent(std::size_t node_count, Extent& extent);
  // Requires a free slot in `extent`.
  void store_node(const EncodedNode& node, std::size_t group, std::size_t cell, Extent& extent);
  void fill_group(std::size_t group, const CellGroup& layout, std::size_t shell_count);
};

}  // namespace kestrel::cells
