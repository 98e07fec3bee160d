// Exact scans of one index. Each returns the number of distances that it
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
// Reads the rows of some of `lists`, which list the runs of `column`.
std::size_t scan_lists(RowMatcher& matcher, const RunLists& lists, Column column,
                       std::span<const std::uint32_t> list_indexes);
// Reads ascending rows of the matcher's range.
std::size_t scan_rows(RowMatcher& matcher, std::span<const std::uint32_t> row_indexes);

}  // namespace kestrel::hot
