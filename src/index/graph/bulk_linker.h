#pragma once

#include "index/graph/search_graph.h"
#include "index/simd/scratch_space.h"

namespace kestrel::graph {

// Includes the upper layers, each of which has at most a tenth of the nodes of the one below.
inline constexpr std::size_t kMaxGraphBytesPerNode =
    (sizeof(simd::Int8Vector) + sizeof(EdgeList) + sizeof(Node) + sizeof(std::uint32_t)) * 10 / 9;
inline constexpr std::size_t kMaxWorkingBytesPerNode = 424;

// Builds every edge and upper layer of a graph that has only unlinked nodes in layer 0, in
// near-linear time. No other thread may use `graph` meanwhile. The edge lists may have any content.
//
// Edges are the pruned union of approximate nearest-neighbor lists and their reverse. Unlike PiPNN,
// a last pass searches for every node and links each one that is not found, which connects
// well-separated clusters.
//
// Uses up to kMaxWorkingBytesPerNode besides the graph and 4 * kMaxDegree B of `scratch`. If that
// exceeds `max_working_bytes`, it processes one range of nodes at a time, which is slower. If
// `scratch` uses files, it must have adopted the edges of layer 0.
void link_all_nodes(SearchGraph& graph, std::size_t thread_count,
                    std::size_t max_working_bytes = INT64_MAX,
                    const simd::ScratchSpace& scratch = simd::ScratchSpace());

}  // namespace kestrel::graph
