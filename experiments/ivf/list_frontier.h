// Enumerates the cells of one segment by ascending distance from a query.
#pragma once

#include <limits>
#include <queue>
#include <vector>

#include "index/cold/format/centroid_tree.h"

namespace kestrel::ivf {

inline constexpr float kInfiniteDistance = std::numeric_limits<float>::infinity();

// The gap of a cell or group is the squared distance of its centroid, less that of the nearest one.
// Groups are opened as the gap grows. Borrows `tree` and `query`. Not thread-safe.
class ListFrontier {
 public:
  ListFrontier(const cold::CentroidTree& tree, const simd::CentroidQuery& query);

  // Returns the lowest gap of a remaining cell or group, or kInfiniteDistance.
  float get_next_gap() const { return std::min(get_next_cell_gap(), get_next_group_gap()); }
  // Returns the gap of a cell at this squared distance.
  float compute_gap(float distance) const { return distance - cell_origin_; }

  // The result is valid until the next call.
  std::span<const std::uint32_t> pop_cells(std::size_t max_count, float max_gap);

 private:
  struct OpenGroup {
    // Ties go to the group opened first, as they do in the build.
    bool operator<(const OpenGroup& other) const {
      return std::pair(next_key >> simd::kKeyIndexBits, first_key_index) >
             std::pair(other.next_key >> simd::kKeyIndexBits, other.first_key_index);
    }

    simd::CentroidKey next_key;
    std::uint32_t first_key_index;
    std::uint32_t key_count;
    std::uint32_t first_cell;
  };

  float get_next_group_gap() const;
  float get_next_cell_gap() const;
  void open_next_group();
  void pop_next_cell();
  // Queues `group` under its lowest key >= min_key, if it has one.
  void queue_group(OpenGroup group, simd::CentroidKey min_key);

  const cold::CentroidTree& tree_;
  const simd::CentroidQuery& query_;
  std::vector<simd::CentroidKey> group_keys_;
  simd::CentroidKey next_group_key_;
  std::vector<simd::CentroidKey> cell_keys_;
  std::priority_queue<OpenGroup> open_groups_;
  // The distances that have a gap of 0.
  float group_origin_ = 0;
  float cell_origin_ = 0;
  std::vector<std::uint32_t> popped_cells_;
};

}  // namespace kestrel::ivf
