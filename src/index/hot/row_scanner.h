// Scans of one index, all exact but the last. Each returns the number of distances that it
// computed, and ends early if the matcher is stopped.
#pragma once

#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Reads the nodes [first_node, end_node) in storage order, and opens those that the triangle
// inequality cannot exclude. Under a merchant cap, it applies each merchant's bound.
std::size_t scan_nodes(RowMatcher& matcher, std::uint32_t first_node = 0,
                       std::uint32_t end_node = UINT32_MAX);
// Reads the rows of the matcher's range.
std::size_t scan_row_range(RowMatcher& matcher);
// Reads the rows from `min_row` on of some of `lists`, which list the runs of `column`.
std::size_t scan_lists(RowMatcher& matcher, const RunLists& lists, Column column,
                       std::span<const std::uint32_t> list_indexes, std::uint32_t min_row = 0);

struct RegionScan {
  std::size_t distance_count = 0;
  float sufficient_best_score = -INFINITY;  // See index::SearchTarget.
};
// Reads the regions of `lists` in the order of their centroids' distances, until it has a bound and
// has gone about twice as far as the last region with a near node. Rows that fail the filters do
// not count as progress. `match_effort` scales the further scan for the best match.
RegionScan scan_near_regions(RowMatcher& matcher, std::span<const simd::Int8Vector> centroids,
                             std::span<const RegionList* const> lists, float match_effort = 1);

}  // namespace kestrel::hot
