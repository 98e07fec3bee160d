// Best-first search of a SearchGraph, in rounds.
//
// A round expands several nodes of one layer at once, so that their cache misses overlap. Each
// frontier is an unsorted array that is filtered without branches; there is no priority queue.
//
// The upper layers are not only a descent. Their frontiers stay, and whenever the bottom layer has
// converged they continue under the same rule, with their own longer edges. That takes a search
// into every cluster that may intersect its bound.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "index/graph/node_bitmap.h"
#include "index/graph/recent_node_set.h"
#include "index/graph/search_graph.h"

namespace kestrel::graph {

// All lengths are Euclidean. A node is expanded if
//   distance - radius_weight * radius - margin * edge_length < bound.
// With both weights at 1 this is the triangle inequality, for the node's own vectors
// and for its neighbors. In many dimensions far smaller weights lose almost nothing.
struct WalkLimits {
  float bound = 0;  // The walk raises it to the distance of the nearest node.
  float margin = 0;
  float radius_weight = 0;
  // A node that passes with this weight and no margin stays in the frontier, unexpanded.
  float retained_radius_weight = 0;
};

struct FrontierNode {
  std::uint32_t index;
  float distance;
  float radius;
  float edge_length;
};

// Holds the buffers of one search at a time. Not thread-safe.
class GraphWalk {
 public:
  // Returns the calling thread's instance.
  static GraphWalk& get_thread_instance();

  // Descends to layer `bottom_index`. Besides the nodes within the limits, the walk expands every
  // node there that is nearer than the `beam_width` nearest expanded ones. `graph` must outlive the
  // search.
  void start_search(const SearchGraph& graph, std::size_t bottom_index,
                    const simd::Int16Query& query, std::size_t beam_width,
                    const WalkLimits& limits);
  void set_limits(const WalkLimits& limits) { limits_ = limits; }
  // Scores the nodes [begin, end) of the bottom layer, and adds the near ones to its frontier.
  void scan_nodes(std::uint32_t begin, std::uint32_t end) { scan_range(*bottom_, begin, end); }
  // Likewise for a whole upper layer. Has no effect unless start_search descended through it.
  void scan_upper_layer(std::size_t layer_index);

  // Continues the upper layers under the limits, for about `max_hop_count` nodes each. select_nodes
  // does so whenever the bottom layer has converged. Returns false if no node was expanded.
  bool expand_upper_layers(std::size_t max_hop_count);

  // A round is the next three calls. The first selects the nearest nodes of the bottom layer to
  // expand, and prefetches their edges. It returns none if the search has converged.
  std::span<const FrontierNode> select_nodes();
  void prefetch_neighbors();
  void score_neighbors();
  // Runs rounds until the search has converged or has expanded `max_hop_count` nodes.
  void run_rounds(std::size_t max_hop_count);

  // The bottom layer's nodes, in the order of expansion.
  std::span<const FrontierNode> get_expanded_nodes() const { return bottom_->expanded; }
  // After convergence, the retained nodes of the bottom layer.
  std::span<const FrontierNode> get_frontier() const {
    return std::span(bottom_->frontier).first(bottom_->frontier_size);
  }
  // The few nearest nodes with a radius are retained up to this distance, whatever the weights are.
  float get_nearest_groups_distance() const { return group_beam_.back(); }
  // May return false for a node that was visited many rounds ago.
  bool is_visited(std::uint32_t index) const {
    return bottom_->visited.contains(index) || bottom_->known.contains(index);
  }
  // These count from start_search, over all layers.
  std::size_t get_distance_count() const { return distance_count_; }
  std::size_t get_scanned_count() const { return scanned_count_; }  // Not part of the above.
  std::size_t get_hop_count() const { return hop_count_; }

 private:
  struct LayerState {
    const Layer* layer = nullptr;
    std::uint32_t node_count = 0;  // At the start of the search. Later nodes are not visited.
    RecentNodeSet visited;
    // The nodes that have entered the frontier. A long search adds every node that it scores.
    NodeBitmap known;
    std::vector<FrontierNode> frontier;  // Its size is a capacity.
    std::size_t frontier_size = 0;
    std::vector<FrontierNode> expanded;
    std::vector<float> beam;  // Ascending distances, padded with infinity.
  };

  GraphWalk() = default;

  // Runs rounds in an upper layer until it has converged. Returns false if it expanded no node.
  bool expand_upper_layer(LayerState& state, bool is_beam_only, std::size_t max_hop_count);
  // Removes the nodes that are no longer retained. Returns the slots of those that may be expanded.
  std::span<ScoredNode> filter_frontier(LayerState& state, bool is_beam_only);
  std::span<const FrontierNode> take_nearest_nodes(LayerState& state, bool is_beam_only);
  void visit_neighbors(LayerState& state, std::span<const FrontierNode> nodes);
  void scan_range(LayerState& state, std::uint32_t begin, std::uint32_t end);
  void score_visited_nodes(LayerState& state);
  void drop_far_nodes(const LayerState& state);
  void admit_visited_nodes(LayerState& state);
  void add_to_frontier(LayerState& state, std::uint32_t index, float distance, float length_factor);
  float get_bound() const { return std::max(limits_.bound, nearest_distance_); }
  float get_max_edge_length(const LayerState& state) const;
  // No farther node can be expanded or retained.
  float get_max_distance(const LayerState& state) const;

  simd::Int16Query query_{};
  WalkLimits limits_;
  std::array<LayerState, kLayerCount> states_;
  LayerState* bottom_ = nullptr;
  LayerState* top_ = nullptr;
  float nearest_distance_ = 0;
  float max_radius_ = 0;
  std::array<float, 8> group_beam_{};
  std::span<const FrontierNode> selected_;
  bool is_long_round_ = false;
  // The sizes of the next three buffers are capacities.
  std::vector<std::uint32_t> visited_indexes_;
  std::vector<float> cosines_;
  std::vector<ScoredNode> eligible_;
  std::size_t visited_count_ = 0;
  std::size_t distance_count_ = 0;
  std::size_t scanned_count_ = 0;
  std::size_t hop_count_ = 0;
};

}  // namespace kestrel::graph
