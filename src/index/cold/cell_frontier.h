// Enumerates the cells of one segment by the lowest distance that their rows are likely to have
// from a query. All distances are squared.
#pragma once

#include <vector>

#include "index/cold/centroid_tree.h"
#include "index/cold/distance_queue.h"

namespace kestrel::cold {

// Above the estimate of every cluster that has a row, and below that of the empty ones.
inline constexpr float kUnboundedDistance = 100;
// With this scan width, the estimates are lower bounds.
inline constexpr float kExhaustiveScanWidth = 1e8F;

// Groups of cells are opened as the distance grows. Borrows `tree` and `query`. Not thread-safe.
class CellFrontier {
 public:
  // See simd::estimate_min_distances for `scan_width`.
  CellFrontier(const CentroidTree& tree, const simd::CentroidQuery& query, float scan_width);

  // Removes the cells that may hold a row with the query's own vector. Must be the first call.
  std::span<const std::uint32_t> pop_home_cells();
  // Discards the cells and groups beyond `max_distance`, and queues the others. Must precede the
  // next two methods.
  void queue_clusters(float max_distance);

  // Returns the lowest distance of a queued cell or group, or infinity.
  float get_next_distance() const { return queue_.get_next_distance(); }
  // Removes the nearest cells within `distance`. The cells of the groups that it opens are
  // discarded beyond `max_distance`. The result is valid until the next call.
  std::span<const std::uint32_t> pop_cells(std::size_t max_count, float distance,
                                           float max_distance);

  // The estimate for the nearest home cell.
  float get_home_distance() const { return home_distance_; }
  std::size_t get_scored_centroid_count() const { return scored_centroid_count_; }

 private:
  // Appends the keys and estimates of the group's cells.
  void score_cells(std::uint32_t group);
  void queue_range(std::span<const float> distances, std::uint32_t first_id, float max_distance);

  const CentroidTree& tree_;
  const simd::CentroidQuery& query_;
  const float scan_width_;
  const float distance_error_;
  std::vector<float> group_distances_;
  std::vector<std::uint32_t> home_groups_;
  // Of the home groups' cells at first, and later of the group that was opened last.
  std::vector<simd::CentroidKey> cell_keys_;
  std::vector<float> cell_distances_;
  DistanceQueue queue_;  // Of cell indexes, and of group indexes with kGroupFlag.
  std::vector<std::uint32_t> near_indexes_;
  std::vector<std::uint32_t> popped_cells_;
  float home_distance_ = 0;
  std::size_t scored_centroid_count_ = 0;
};

}  // namespace kestrel::cold
