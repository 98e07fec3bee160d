#pragma once

#include "index/graph/search_graph.h"
#include "index/simd/scratch_space.h"

namespace kestrel::graph {

// Replaces the edges of layer 0, which must already lead to most near nodes, with better ones.
// Needs 4 * kMaxDegree bytes of `scratch` per node. No other thread may use `graph` meanwhile.
//
// Each node ranks the nodes that a search finds around it, by prune_edges. It then keeps the best
// ranked of those edges and of their reverse. So even a node that is nobody's near neighbor has
// incoming edges, which pruning the union by distance would drop.
void refine_edges(SearchGraph& graph, std::size_t thread_count, const simd::ScratchSpace& scratch);

}  // namespace kestrel::graph
