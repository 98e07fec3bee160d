// Carries the edges of a graph over to a copy that lacks some of its nodes.
//
// An edge to a removed node is replaced by one to a neighbor of that node. The other edges stay, so
// distances are computed only around the removed nodes.
#pragma once

#include <span>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

inline constexpr std::uint32_t kRemovedIndex = UINT32_MAX;

// `target` has only the nodes of layer 0, without edges, in their order in `source`. Node i of
// `source` is node new_indexes[i] there, or is removed. Linkers may change `source` meanwhile.
//
// Nodes that are unlinked in `source` stay unlinked. So do all if most nodes are removed, because
// linking the rest again then costs less than a repair.
void copy_edges(const SearchGraph& source, std::span<const std::uint32_t> new_indexes,
                SearchGraph& target);

}  // namespace kestrel::graph
