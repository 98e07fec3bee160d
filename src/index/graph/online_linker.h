// Links nodes into a SearchGraph one at a time, while it is being searched.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <optional>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

struct LinkedNode {
  std::uint32_t index;
  std::vector<ScoredNode> neighbors;  // The live nodes that its search expanded, nearest first.
};

// Thread-safe. A graph has at most one linker at a time, and must outlive it. No method holds two
// mutexes at once.
class OnlineLinker {
 public:
  explicit OnlineLinker(SearchGraph& graph) : graph_(graph) {}

  // Links the first node of layer 0 that no call has taken, and any upper nodes that become due.
  // Returns nothing if no node was pending.
  std::optional<LinkedNode> link_next_node();
  // Counts the nodes of layer 0 that no call has taken.
  std::size_t get_pending_count() const;

  // Gives a linked node edges to and from the nodes that a search for it finds.
  void link_node(std::size_t layer_index, std::uint32_t index) { link_node(layer_index, index, 0); }

 private:
  friend class NodeRemoval;

  // Returns the node's index in Layer::added_indexes, which is called its sequence number.
  std::optional<std::uint32_t> take_pending_node(std::size_t layer_index);
  LinkedNode link_pending_node(std::size_t layer_index, std::uint32_t sequence);
  void link_upper_nodes();
  // Also scores the unlinked nodes before `sequence`. Returns LinkedNode::neighbors.
  std::vector<ScoredNode> link_node(std::size_t layer_index, std::uint32_t index,
                                    std::uint32_t sequence);
  std::mutex& get_edge_mutex(std::uint32_t owner) {
    return edge_mutexes_[owner % edge_mutexes_.size()];
  }
  // Adds edges from `owner` to `targets`, and drops those beyond kMaxDegree.
  void add_edges(Layer& layer, std::uint32_t owner, std::span<const std::uint32_t> targets);

  SearchGraph& graph_;
  std::array<std::mutex, 256> edge_mutexes_;  // Each serializes the writers of one residue class.
  // Guards the fields below, and makes one thread the writer of linked_count, of upper layers and
  // of the states of live nodes.
  mutable std::mutex progress_mutex_;
  // Per layer, one flag for each taken node from linked_count on.
  std::array<std::deque<bool>, kLayerCount> completion_flags_;
  // Per layer, the nodes whose search found mostly removed nodes. NodeRemoval links them again.
  std::array<std::vector<std::uint32_t>, kLayerCount> poorly_linked_nodes_;
};

}  // namespace kestrel::graph
