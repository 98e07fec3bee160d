// Enumerates the cells of one segment by the lowest distance that their rows are likely to have
// from a query. All distances are squared.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "index/cold/format/centroid_tree.h"
#include "index/cold/search/distance_queue.h"

namespace kestrel::cold {

// Above the estimate of every cluster that has a row, and below that of the empty ones.
inline constexpr float kUnboundedDistance = 100;
// With this scan width, the estimates are lower bounds.
inline constexpr float kExhaustiveScanWidth = 1e8F;

// Groups of cells are opened as the distance grows. Borrows `tree` and `query`. Not thread-safe.
class CellFrontier {
 public:
  CellFrontier(const CentroidTree& tree, const simd::CentroidQuery& query);

  // The distance of the nearest cell's centroid, or 0 if there is no cell.
  float get_centroid_distance() const;
  // Returns that centroid. Requires a cell.
  Vector unpack_nearest_centroid() const;

  // Must precede the other methods below. See simd::estimate_min_distances.
  void set_scan_width(float scan_width);
  // Removes the cells that may hold a row with the query's own vector.
  std::span<const std::uint32_t> pop_nearest_cells();
  // Discards the cells and groups beyond `max_distance`, and queues the others. Must precede the
  // next two methods.
  void queue_clusters(float max_distance);

  // Returns the lowest distance of a queued cell or group, or infinity.
  float get_next_distance() const { return queue_.get_next_distance(); }
  // Removes the nearest cells within `distance`. The cells of the groups that it opens are
  // discarded beyond `max_distance`. The result is valid until the next call.
  std::span<const std::uint32_t> pop_cells(std::size_t max_count, float distance,
                                           float max_distance);

  // Estimates the share of all cells that lie within `distance`, from a sample of the groups.
  float estimate_cell_share(float distance);

  // The estimate for the nearest cell.
  float get_nearest_distance() const { return nearest_distance_; }
  std::size_t get_scored_centroid_count() const { return scored_centroid_count_; }

 private:
  // Appends the keys of the group's cells.
  void score_cells(std::uint32_t group);
  // Returns the group, and the cell's index within it, for an index into the nearest groups' keys.
  std::pair<std::uint32_t, std::uint32_t> locate_nearest_key(std::uint32_t index) const;
  // Replaces cell_keys_ and cell_distances_ with those of the group.
  void estimate_cell_distances(std::uint32_t group);
  void open_groups(float max_distance);
  void queue_range(std::span<const float> distances, std::uint32_t first_id, float max_distance);

  const CentroidTree& tree_;
  const simd::CentroidQuery& query_;
  float scan_width_ = 0;
  float distance_error_ = 0;
  std::vector<simd::CentroidKey> group_keys_;
  std::vector<float> group_distances_;
  absl::InlinedVector<std::uint32_t, kNearestGroupCount> nearest_groups_;
  simd::CentroidKey nearest_key_;
  // Of the nearest groups' cells at first, and later of the group that was opened last.
  std::vector<simd::CentroidKey> cell_keys_;
  std::vector<float> cell_distances_;
  DistanceQueue queue_;  // Of cell indexes, and of group indexes with kGroupFlag.
  std::vector<std::uint32_t> near_indexes_;
  std::vector<std::uint32_t> popped_cells_;
  absl::InlinedVector<std::uint32_t, 16> popped_groups_;
  float nearest_distance_ = 0;
  std::size_t scored_centroid_count_ = 0;
};

}  // namespace kestrel::cold
