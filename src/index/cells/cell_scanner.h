// The code stage of one search of a cell index: scans cells, and passes their candidates to
// the scorer. Each step prefetches for the next, so a batch of cells overlaps its cache misses.
// Not thread-safe.
#pragma once

#include "index/cells/center_ranking.h"
#include "index/cells/node_scorer.h"
#include "index/cells/owner_prefilter.h"

namespace kestrel::cells {

// Borrows `index` and `query`.
ExtentScan make_extent_scan(const CellIndex& index, const Vector& query, const Balls& balls,
                            GapBase base);

class CellScanner {
 public:
  // Borrows all arguments.
  CellScanner(const CellIndex& data, const CellQuery& query, NodeScorer& scorer,
              ScanStatistics& statistics);

  // Scans `cells` in batches. The scorer's balls may shrink after each.
  Status scan_cells(std::span<const RankedCenter> cells, GapBase base);

  // With so few nodes, the balls reach so many cells that reading the whole column is faster.
  static bool prefers_column_scan(const NodeFilter& filter) {
    return has_columns(filter) && filter.selectivity < 0.003F;
  }
  // Replaces the group, cell and code stages. Requires prefers_column_scan.
  Status scan_column();

 private:
  static bool has_columns(const NodeFilter& filter) {
    return !filter.visible_owners.empty() || filter.slot_filter != nullptr;
  }

  // Clears the bits of the slots that fail, and returns the tiles that have others.
  std::span<TileMatches> filter_owners(std::span<TileMatches> matches);
  // Fills nodes_ and cells_ with the used slots of `matches`, and returns their count.
  std::size_t list_nodes(std::span<const TileMatches> matches);
  Status score_matches(std::span<TileMatches> matches);
  // Charges the work since the last call.
  Status charge_work();

  const CellIndex& data_;
  NodeScorer& scorer_;
  ScanStatistics& statistics_;
  index::WorkBudget* budget_;
  std::uint64_t charged_bytes_;
  const TileKernels& kernels_ = get_tile_kernels();
  const NodeFilter& filter_;
  // A selective filter rejects more nodes than their codes would, for fewer bytes.
  bool skips_codes_;
  std::optional<OwnerPrefilter> owner_prefilter_;
  alignas(64) Vector query_;
  std::size_t batch_size_;  // In cells. It doubles with each batch.
  std::vector<QueuedExtent> queue_;
  std::vector<TileMatches> matches_;
  std::vector<std::uint32_t> nodes_;
  std::vector<std::uint32_t> cells_;
};

}  // namespace kestrel::cells
