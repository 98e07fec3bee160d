#pragma once

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// Builds every edge and upper layer of a graph that has only unlinked nodes in layer 0, in
// near-linear time. No other thread may use `graph` meanwhile.
//
// Edges are the pruned union of approximate nearest-neighbor lists and their reverse. Unlike PiPNN,
// a last pass searches for every node and links each one that is not found, which connects
// well-separated clusters.
//
// Needs 80 B per node, or 40 B and the lists. Those take 384 B per node, and above `max_list_bytes`
// are built for one range of nodes at a time, which is slower.
void link_all_nodes(SearchGraph& graph, std::size_t thread_count,
                    std::size_t max_list_bytes = SIZE_MAX);

}  // namespace kestrel::graph
