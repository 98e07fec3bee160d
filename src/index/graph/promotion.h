// Decides which nodes of a layer also enter the layer above.
//
// A node is promoted unless a promoted node of its own neighborhood covers it. So every separate
// cluster has a node above, and so has an outlier beside a dense cluster, whose short edges would
// never lead a search to it.
#pragma once

#include <span>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// Promotes node `index` of layer `layer_index` if none of `neighbors`, nearest first, covers it.
// The new node is unlinked. The caller must be the only writer of the layer above.
void promote_if_uncovered(SearchGraph& graph, std::size_t layer_index, std::uint32_t index,
                          std::span<const ScoredNode> neighbors);

}  // namespace kestrel::graph
