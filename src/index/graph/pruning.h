#pragma once

#include <span>
#include <vector>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// Selects up to `max_degree` edges of node `owner` that point in different directions, by the
// RobustPrune rule of DiskANN (NeurIPS 2019). `candidates` may be unordered, may repeat a node and
// may include `owner`. The first edge is the nearest candidate.
std::vector<std::uint32_t> prune_edges(const Layer& layer, std::uint32_t owner,
                                       std::span<const std::uint32_t> candidates,
                                       std::size_t max_degree);

}  // namespace kestrel::graph
