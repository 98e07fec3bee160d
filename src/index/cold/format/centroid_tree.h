// The two levels of centroids by which a build assigns vectors to cells.
//
// Invariant: a row lies in one of the kNearestCellCount cells nearest to its vector among those of
// the kNearestGroupCount nearest groups. A search scans these cells, so a row is found by its own
// vector whatever edges it has.
#pragma once

#include <span>

#include "index/cold/format/segment_format.h"
#include "index/simd/centroid_tiles.h"
#include "index/simd/huge_array.h"

namespace kestrel::cold {

inline constexpr std::size_t kNearestGroupCount = 8;
inline constexpr std::size_t kNearestCellCount = 8;
inline constexpr std::size_t kMaxCellsPerGroup = simd::kMaxKeyCount / kNearestGroupCount;

// A cluster of consecutive cells. It ends where the next group starts.
struct CellGroup {
  std::uint32_t first_cell;
  std::uint32_t first_tile;
};

struct CentroidTree {
  std::span<const simd::CentroidTile> get_cell_tiles(std::size_t group) const {
    return {cell_tiles.data() + groups[group].first_tile,
            cell_tiles.data() + groups[group + 1].first_tile};
  }

  // Returns the groups that have cells, without nodes, in the basis of simd::rotate_vector.
  std::vector<cells::GroupLayout> list_groups() const {
    std::vector<cells::GroupLayout> layout;
    for (std::size_t group = 0; group + 1 < groups.size(); ++group) {
      std::vector<cells::CellLayout> cells(groups[group + 1].first_cell - groups[group].first_cell);
      for (std::size_t rank = 0; rank < cells.size(); ++rank)
        cells[rank].centroid = simd::unpack_centroid(get_cell_tiles(group), rank);
      if (!cells.empty()) layout.push_back({std::move(cells)});
    }
    return layout;
  }

  simd::HugeArray<simd::CentroidTile> group_tiles;
  simd::HugeArray<simd::CentroidTile> cell_tiles;
  simd::HugeArray<CellGroup> groups;  // Ends with a sentinel.
};

}  // namespace kestrel::cold
