// Best-first search of a SearchGraph, in rounds.
//
// A round expands several nodes at once, so that their cache misses overlap. The frontier is an
// unsorted array that is filtered without branches; there is no priority queue.
#pragma once

#include <span>
#include <vector>

#include "index/graph/recent_node_set.h"
#include "index/graph/search_graph.h"

namespace kestrel::graph {

// Holds the buffers of one search at a time. Not thread-safe.
//
// A node is expanded if it is within the caller's `max_distance`, or nearer than the farthest of
// the `beam_width` nearest expanded nodes. Other nodes leave the frontier permanently.
class GraphWalk {
 public:
  // Returns the calling thread's instance.
  static GraphWalk& get_thread_instance();

  // Descends the upper layers and leaves entry points of layer `layer_index` in the frontier.
  // `graph` must outlive the search.
  void start_search(const SearchGraph& graph, std::size_t layer_index,
                    const simd::Int16Query& query, std::size_t beam_width);
  // Adds every `stride`-th node of [begin, end) to the frontier, unless it was visited.
  void add_entry_points(std::uint32_t begin, std::uint32_t end, std::uint32_t stride,
                        float max_distance);

  // Expands the nearest nodes of the frontier and prefetches their neighbors' vectors. Returns
  // those nodes, or none if the search has converged.
  std::span<const ScoredNode> begin_round(float max_distance);
  // Scores those neighbors and adds them to the frontier.
  void finish_round(float max_distance);
  // Runs rounds until the beam has converged.
  void run_beam_search();

  // May return false for a node that was visited many rounds ago.
  bool is_visited(std::uint32_t index) const { return visited_.contains(index); }
  // In the order of expansion.
  std::span<const ScoredNode> get_expanded_nodes() const { return expanded_; }
  // These count from start_search, over all layers.
  std::size_t get_distance_count() const { return distance_count_; }
  std::size_t get_hop_count() const { return hop_count_; }

 private:
  GraphWalk() = default;

  void enter_layer(const Layer& layer, std::size_t beam_width);
  // Visits get_index(0) to get_index(count - 1).
  template <typename GetIndex>
  void visit_nodes(std::size_t count, GetIndex get_index);
  // Removes the nodes of the next round from the frontier.
  std::span<const ScoredNode> take_nearest_nodes(float max_distance);
  float get_distance_limit(float max_distance) const;
  void add_to_beam(float distance);

  simd::Int16Query query_{};
  const Layer* layer_ = nullptr;
  RecentNodeSet visited_;
  // Exact, so a node that is scored twice is still expanded once.
  simd::HugeArray<std::uint64_t> expanded_bits_{kMaxNodeCount / 64, kMaxNodeCount / 64};
  // The sizes of the next three buffers are capacities.
  std::vector<std::uint32_t> unscored_;
  std::vector<float> cosines_;
  std::vector<ScoredNode> frontier_;
  std::size_t unscored_count_ = 0;
  std::size_t frontier_size_ = 0;
  std::vector<ScoredNode> expanded_;
  std::vector<ScoredNode> entry_points_;
  std::vector<float> beam_;  // Ascending distances, padded with infinity.
  std::size_t distance_count_ = 0;
  std::size_t hop_count_ = 0;
};

}  // namespace kestrel::graph
