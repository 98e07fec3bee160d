// Groups of k-means cells, whose nodes are sign codes in tiles. Both tiers keep one per index.
//
// A node is a few similar photos, and is known here only by its number. Every radius and cosine is
// a true bound on the photos, whatever the centroids and signs are, so appending needs no training.
// All vectors are in one orthonormal basis that the tier chooses, such as simd::rotate_vector's.
//
// One writer at a time calls the non-const methods, and any threads search meanwhile without a
// lock. Bounds only widen, and a slot's node is stored last. So a search that overlaps a write
// finds every node that was added before it began, and may find the later ones.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "index/cells/cell_layout.h"
#include "index/cells/stop_rule.h"
#include "index/cells/tile_kernels.h"
#include "index/simd/growing_array.h"

namespace kestrel::cells {

// Marks an unused slot.
inline constexpr std::uint32_t kNoNode = UINT32_MAX;
inline constexpr std::size_t kOwnerCount = 1 << 16;

struct NodeShape {
  Vector vector;               // Its offset from the centroid gives the signs.
  std::vector<Vector> photos;  // The unit vectors whose scores a search reports. May be empty.
  std::uint16_t owner = 0;     // See NodeFilter::visible_owners.
  // Replaces the signs of `vector`. Bit i is set if component i of the offset is negative.
  std::optional<std::uint64_t> signs;
};

// Assigns the shapes of one cell's nodes. `shapes` holds earlier values. Threads call it at once.
using NodeReader =
    std::function<Status(std::span<const std::uint32_t> nodes, std::span<NodeShape> shapes)>;

struct CellOptions {
  // The number of ranges of radii in a cell. Within each, the nodes are ordered by their cosine, so
  // that those of a tile have similar bounds. 0 keeps the order of the layout.
  std::size_t shell_count = 2;
  // The nodes of each cell have consecutive numbers and keep their order, which saves 4 bytes per
  // node. Such an index is immutable, and takes no NodeFilter.
  bool has_node_ranges = false;
  bool has_owners = true;
  // Every search considers the cells of this many nearest groups, in the order of their distance.
  std::size_t near_group_count = 12;
  // The base distance is that of the cell with this rank among them. It varies less than the
  // lowest.
  std::size_t base_cell_rank = 3;
  // Reserves address space for this many calls of append_node.
  std::size_t max_appended_count = 0;
  std::size_t thread_count = 1;
};

struct Group {
  std::uint32_t first_cell;
  std::uint32_t cell_count;
  std::uint32_t holds_outliers;  // 0 or 1. Searches allow such a group a wider gap.
};

// The nodes of one cell, with CellOptions::has_node_ranges.
struct NodeRange {
  std::uint32_t first_slot;
  std::uint32_t first_node;
  std::uint32_t node_count;
};

struct SlotLocation {
  std::uint32_t group;
  std::uint32_t cell;
  std::uint32_t extent;
  std::uint32_t slot;
};

// The sizes that an index reserves. Stored as is.
struct CellCounts {
  std::uint32_t group_count;
  std::uint32_t cell_count;
  std::uint32_t extent_count;
  std::uint32_t tile_count;
};

class CellIndex {
 public:
  // `layout` is the result of arrange_cells, or the tier's own cells. It may be empty. Returns the
  // first error of `read_nodes`. Deterministic.
  static Result<std::unique_ptr<CellIndex>> build(std::span<const GroupLayout> layout,
                                                  const NodeReader& read_nodes,
                                                  const CellOptions& options);

  // Makes an index without elements, for a file's arrays. See visit_arrays.
  CellIndex(const CellCounts& counts, const CellOptions& options);
  CellCounts get_counts() const;
  // Calls visit(simd::GrowingArray&) for each array, in the order of the file formats. After
  // reading them, call finish_load.
  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    const auto visit_each = [&](auto&... arrays) { (visit(arrays), ...); };
    visit_each(groups, group_centroids, cell_centroids, extents, tiles, slot_nodes, node_ranges,
               slot_owners);
  }
  // Returns kDataLoss unless the arrays agree with each other, and all nodes are below
  // `node_limit`.
  Status finish_load(std::size_t node_limit);

  // Adds a node to a near cell, and returns its slot, which may be that of a removed node.
  std::uint32_t append_node(std::uint32_t node, const NodeShape& shape);
  // Frees the slots of the nodes that `is_removed` accepts. It reads the slots in
  // [first_slot, end_slot). Searches
  // that have begun may still pass on those nodes.
  void remove_nodes(const std::function<bool(std::uint32_t node)>& is_removed,
                    std::size_t first_slot = 0, std::size_t end_slot = SIZE_MAX);

  std::size_t get_node_count() const { return node_count_; }
  // Since the build or the load. Rebuild the index once it exceeds half of the nodes.
  std::size_t get_appended_count() const { return appended_count_; }
  std::size_t get_slot_count() const { return tiles.size() * kTileSize; }
  std::size_t get_memory_bytes() const;

  // Both return kNoNode for an unused slot. The first requires that there are no node ranges.
  std::uint32_t get_node(std::size_t slot) const { return load_shared(slot_nodes[slot]); }
  std::uint32_t get_node(std::uint32_t cell, std::size_t slot) const {
    if (!has_node_ranges) return get_node(slot);
    const NodeRange range = node_ranges[cell];
    const std::uint32_t rank = slot - range.first_slot;
    return rank < range.node_count ? range.first_node + rank : kNoNode;
  }
  // The slot of a cell's node by its rank in the layout. Requires has_node_ranges.
  std::size_t get_slot(std::uint32_t cell, std::uint32_t rank) const {
    return std::size_t{extents[cell].first_tile} * kTileSize + rank;
  }
  // See NodeShape::signs.
  std::uint64_t get_signs(std::size_t slot) const {
    std::uint64_t signs = 0;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kDimension / 8; ++row)
      signs |= std::uint64_t{tiles[slot / kTileSize].bytes[row][slot % kTileSize]} << 8 * row;
    return signs;
  }
  // Returns the location of each of `nodes`, if it has one. It reads every slot.
  std::vector<std::optional<SlotLocation>> locate_nodes(std::span<const std::uint32_t> nodes) const;

  template <typename T>
  static T load_shared(const T& value) {
    return std::atomic_ref(const_cast<T&>(value)).load(std::memory_order_acquire);
  }

  const bool has_node_ranges;
  const bool has_owners;
  const std::size_t near_group_count;
  const std::size_t base_cell_rank;
  simd::GrowingArray<Group> groups;
  simd::GrowingArray<Centroid> group_centroids;
  simd::GrowingArray<Centroid> cell_centroids;
  // Extent i is the first one of cell i. The later extents follow those of all cells.
  simd::GrowingArray<Extent> extents;
  simd::GrowingArray<SignTile> tiles;
  // One of the next two is empty.
  simd::GrowingArray<std::uint32_t> slot_nodes;
  simd::GrowingArray<NodeRange> node_ranges;
  simd::GrowingArray<std::uint16_t> slot_owners;  // Empty without has_owners.

 private:
  struct EncodedNode;

  // Calls visit(extent_index) for each extent of `cell`, until it returns false.
  template <typename Visit>
  void visit_extents(std::uint32_t cell, const Visit& visit) const;
  // Returns the cell for a new node, with its first extent.
  SlotLocation select_cell(const NodeShape& shape);
  std::optional<SlotLocation> find_free_slot(SlotLocation location) const;
  EncodedNode encode_node(std::uint32_t node, const NodeShape& shape, const Vector& cell_centroid,
                          const Vector& group_centroid) const;
  // Assigns new tiles for `node_count` nodes, at most a full extent.
  void allocate_tiles(std::size_t node_count, Extent& extent);
  // Links a new extent after `extent`, and returns its index.
  std::uint32_t add_extent(std::size_t node_count, Extent& extent);
  void store_node(const EncodedNode& node, const SlotLocation& location);
  Status fill_group(std::uint32_t group, const GroupLayout& layout, const NodeReader& read_nodes,
                    std::size_t shell_count);

  std::atomic<std::size_t> node_count_ = 0;
  std::atomic<std::size_t> appended_count_ = 0;
  std::size_t appended_outlier_count_ = 0;
};

}  // namespace kestrel::cells
