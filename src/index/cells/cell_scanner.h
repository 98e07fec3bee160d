// The code stage of one search of a cell index: scans queued cells, and passes their candidates to
// the scorer. Each step prefetches for the next, so a batch of cells overlaps its cache misses.
// Not thread-safe.
#pragma once

#include "index/cells/center_ranking.h"
#include "index/cells/node_scorer.h"
#include "index/cells/prefetch.h"

namespace kestrel::cells {

class CellScanner {
 public:
  // Borrows all arguments.
  CellScanner(const CellIndex& data, const CellQuery& query, NodeScorer& scorer,
              ScanStatistics& statistics);

  // With an infinite `base_distance`, the cell counts for every ball.
  void queue_cell(RankedCenter cell, float base_distance) {
    if (!scorer_.accept_cell(cell.index)) return;
    prefetch_line(&data_.extents[cell.index]);
    queue_.push_back({cell, cell.index, base_distance});
  }
  // Batches start small, because the first cells shrink the balls the most.
  bool is_batch_full() const { return queue_.size() >= batch_size_; }
  // Scans the queued cells. The scorer's balls may shrink.
  Status scan_batch();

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

  struct QueuedExtent {
    RankedCenter cell;
    std::uint32_t extent;
    float base_distance;
  };

  // Lists the tiles of the extent that the test selects, and queues the extent that follows it.
  void prepare_extent(QueuedExtent queued, SignTest& test);
  void scan_tiles(std::uint32_t cell, std::uint32_t first_tile, const SignTest& test);
  Status score_matches();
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
  alignas(64) Vector query_;
  std::size_t batch_size_ = 2;
  std::vector<QueuedExtent> queue_;
  // The tiles that this batch scans, in order. The first `listed_count_` elements are valid, and
  // the later ones are the indexes of any tiles.
  std::vector<std::uint32_t> listed_tiles_;
  std::size_t listed_count_ = 0;
  std::size_t scanned_count_ = 0;
  std::vector<TileMatches> matches_;
  std::size_t match_count_ = 0;
  std::vector<std::uint32_t> nodes_;
  std::vector<std::uint32_t> slots_;
  std::vector<std::uint32_t> cells_;
};

}  // namespace kestrel::cells
