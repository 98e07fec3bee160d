// The inputs and outputs of a scan of cells.
#pragma once

#include <cmath>

#include "index/cells/stop_rule.h"
#include "index/cells/tile_kernels.h"
#include "index/common/work_budget.h"

namespace kestrel::cells {

// A filter on columns that the tier keeps by slot or by node.
class SlotFilter {
 public:
  virtual ~SlotFilter() = default;
  // Clears the bits of slots whose rows all fail. Slot i of a tile is tile * kTileSize + i, and may
  // be unused.
  virtual void filter_tiles(std::span<TileMatches> tiles) const = 0;
};

struct NodeFilter {
  // Nonzero for each NodeShape::owner that may pass. Either empty, for all, or of size kOwnerCount.
  std::span<const std::uint8_t> visible_owners;
  const SlotFilter* slot_filter = nullptr;
  // An estimate of the share of nodes that pass both. It only selects the order of the tests.
  float selectivity = 1;
};

// The squared distances of a near group and a near cell, from which a search measures gaps.
using BaseDistances = std::array<float, kCellStage + 1>;

struct CellQuery {
  Vector vector;  // Unit length, in the basis of the index.
  NodeFilter filter;
  // ScanStatistics::base_distances of this query's own partition, if that is another one.
  BaseDistances max_base_distances = {HUGE_VALF, HUGE_VALF};
  index::WorkBudget* budget = nullptr;
  // In cells. Each batch waits for about four cache misses in sequence, but only then can the
  // scorer shrink its balls or change its plan.
  std::size_t first_batch_size = 2;
};

inline constexpr std::uint64_t kBytesPerWorkUnit = 6;

struct ScanStatistics {
  std::uint64_t center_count = 0;
  std::uint64_t code_count = 0;
  std::uint64_t byte_count = 0;
  BaseDistances base_distances = {HUGE_VALF, HUGE_VALF};
};

}  // namespace kestrel::cells
