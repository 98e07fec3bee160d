// Enumerates the cells of one segment by ascending distance from a query.
#pragma once

#include <queue>
#include <vector>

#include "cold/centroid_tree.h"

namespace kestrel::cold {

// Only the cells of opened groups are enumerated. Distances are squared, and infinite once nothing
// is left. Borrows `tree` and `query`. Not thread-safe.
class CellFrontier {
 public:
  CellFrontier(const CentroidTree& tree, const simd::CentroidQuery& query);

  float get_next_group_distance() const;
  float get_next_cell_distance() const;
  // Requires a finite get_next_group_distance().
  void open_next_group();
  // Requires a finite get_next_cell_distance().
  std::uint32_t pop_next_cell();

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

  // Queues `group` under its lowest key >= min_key, if it has one.
  void queue_group(OpenGroup group, simd::CentroidKey min_key);

  const CentroidTree& tree_;
  const simd::CentroidQuery& query_;
  std::vector<simd::CentroidKey> group_keys_;
  simd::CentroidKey next_group_key_;
  std::vector<simd::CentroidKey> cell_keys_;
  std::priority_queue<OpenGroup> open_groups_;
};

}  // namespace kestrel::cold
