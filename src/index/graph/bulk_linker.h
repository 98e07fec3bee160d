#pragma once

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// Builds every edge and upper layer of a graph that has only unlinked nodes in layer 0, in
// near-linear time. No other thread may use `graph` meanwhile.
//
// Edges are the pruned union of approximate nearest-neighbor lists and their reverse. Unlike PiPNN,
// a last pass searches for every node and links each one that is not found, which connects
// well-separated clusters.
void link_all_nodes(SearchGraph& graph, std::size_t thread_count);

}  // namespace kestrel::graph
