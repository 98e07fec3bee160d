// The two levels of centroids that lead from a vector to its nearest cells.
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

struct CentroidTree {
  std::span<const simd::CentroidTile> get_cell_tiles(std::size_t group) const {
    return {cell_tiles.data() + groups[group].first_tile,
            cell_tiles.data() + groups[group + 1].first_tile};
  }

  std::span<const simd::ExtentTile> get_cell_extents(std::size_t group) const {
    return {cell_extents.data() + groups[group].first_tile,
            cell_extents.data() + groups[group + 1].first_tile};
  }

  simd::HugeArray<simd::CentroidTile> group_tiles;
  simd::HugeArray<simd::CentroidTile> cell_tiles;
  simd::HugeArray<CellGroup> groups;  // Ends with a sentinel.
  // One per tile. Empty until the cells are encoded.
  simd::HugeArray<simd::ExtentTile> group_extents;
  simd::HugeArray<simd::ExtentTile> cell_extents;
};

}  // namespace kestrel::cold
