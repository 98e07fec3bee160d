// Removes nodes from a SearchGraph while it is searched and linked.
//
// A removed node first stops being a target for linkers, but walks still pass through it. One
// sequential sweep then finds the edges to removed nodes, and replaces each with an edge to a
// neighbor of its target. The slots are reused once no walk can hold them.
#pragma once

#include <span>
#include <vector>

#include "index/graph/online_linker.h"
#include "index/graph/read_epochs.h"

namespace kestrel::graph {

// One batch. A graph has at most one at a time. Borrows its arguments.
class NodeRemoval {
 public:
  // A larger batch leaves a removed node too few live neighbors to replace it.
  static constexpr std::size_t kMinNodesPerRemovedNode = 4;

  // Marks the distinct live nodes `indexes` of layer 0, and their nodes in the upper layers.
  NodeRemoval(SearchGraph& graph, OnlineLinker& linker, std::vector<std::uint32_t> indexes);

  // Makes the nodes unreachable, and waits until no reader holds one. Requires that a linker has
  // taken each of them, and that every walk and linker holds a guard of `epochs`. Returns false if
  // it was stopped, which leaves the graph searchable.
  [[nodiscard]] bool detach_nodes(ReadEpochs& epochs, std::size_t thread_count,
                                  const std::stop_token& stop_token);
  // Call it after detach_nodes has returned true. Later additions overwrite the nodes.
  void release_slots();

 private:
  struct RemovedNodes {
    std::vector<std::uint32_t> indexes;
    std::vector<bool> flags;  // By node index. Unlike the nodes' states, they fit in the cache.
    std::vector<std::uint32_t> promoted_indexes;

    bool contains(std::uint32_t index) const { return index < flags.size() && flags[index]; }
  };

  // Returns the nodes that are left with too few edges from or to them.
  std::vector<std::uint32_t> repair_layer(std::size_t layer_index, std::size_t thread_count,
                                          const std::stop_token& stop_token);
  // Returns false if the node is left with too few edges.
  bool replace_edges(std::size_t layer_index, std::uint32_t owner);
  void restore_cover(std::size_t layer_index, const std::stop_token& stop_token);
  void relink_nodes(std::size_t layer_index, std::span<const std::uint32_t> indexes,
                    std::size_t thread_count, const std::stop_token& stop_token);

  SearchGraph& graph_;
  OnlineLinker& linker_;
  std::array<RemovedNodes, kLayerCount> removed_;
};

}  // namespace kestrel::graph
