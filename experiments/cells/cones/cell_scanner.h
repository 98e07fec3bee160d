// The code stage of one search of a cone index: scans queued cells, and passes their candidates to
// the scorer. Each step prefetches for the next, so a batch of cells overlaps its cache misses.
// Not thread-safe.
#pragma once

#include "cells/cones/cone_data.h"
#include "cells/nodes/node_scorer.h"
#include "cells/nodes/prefetch.h"

namespace kestrel::cells {

struct RankedCenter {
  float squared_distance;  // From the query.
  std::uint32_t index;
};

// Returns the highest squared distance of a centroid that `stage` admits for `ball`.
//
// A node lies in the cell of its nearest centroid. So if it is in the ball, its cell's squared
// distance exceeds any other's by at most 2 * ball.distance times the distance of the two
// centroids. The factor stands for the latter, times a cosine. With a factor of 1, only radii
// exclude a cell.
inline float get_center_limit(float base_distance, const Ball& ball, Stage stage) {
  const float factor = ball.factors[stage];
  // The ball is the larger one if a filter has excluded the nearest cells.
  const float base = std::max(base_distance, ball.distance * ball.distance);
  return factor < 1 ? base + factor * ball.gap_unit : HUGE_VALF;
}

// Returns the unit vector that `query` stands for, in the basis of simd::rotate_vector.
Vector decode_query(const simd::Int16Query& query);

class CellScanner {
 public:
  // Borrows both arguments.
  CellScanner(const ConeData& data, NodeScorer& scorer);

  // With an infinite `base_distance`, the cell counts for every ball.
  void queue_cell(RankedCenter cell, float base_distance) {
    prefetch_line(&data_.extents[cell.index]);
    queue_.push_back({cell, cell.index, base_distance});
  }
  // Batches start small, because the first cells shrink the balls the most.
  bool is_batch_full() const { return queue_.size() >= batch_size_; }
  // Scans the queued cells. The scorer's balls may shrink.
  void scan_batch();

  // With so few nodes, the balls reach so many cells that reading the whole column is faster.
  static bool prefers_column_scan(const NodeFilter& filter) {
    return filter.visible_owners.empty() && filter.selectivity < 0.003F;
  }
  // Replaces the group, cell and code stages. Requires prefers_column_scan.
  void scan_column();

 private:
  struct QueuedExtent {
    RankedCenter cell;
    std::uint32_t extent;
    float base_distance;
  };

  // Lists the tiles of the extent that the test selects, and queues the extent that follows it.
  void prepare_extent(QueuedExtent queued, SignTest& test);
  void scan_tiles(std::uint32_t first_tile, const SignTest& test);
  void score_matches();

  const ConeData& data_;
  NodeScorer& scorer_;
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
};

}  // namespace kestrel::cells
