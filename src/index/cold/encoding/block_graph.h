// Selects the edges of a segment. A node of the graph is a block, placed at the mean of its rows.
#pragma once

#include "index/cold/encoding/row_layout.h"
#include "index/graph/neighbor_lists.h"

namespace kestrel::cold {

// Returns up to `max_edge_count` blocks of other pages for each block, the most useful first.
//
// A search starts next to its result and uses edges only to complete it, so the graph needs no long
// or diverse edges. It needs edges into the blocks that are nobody's nearest neighbor.
graph::NeighborLists build_block_graph(const RowLayout& layout, std::uint32_t max_edge_count,
                                       std::size_t thread_count);

}  // namespace kestrel::cold
