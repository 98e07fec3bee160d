// Best-first search of a SearchGraph, as a software pipeline.
//
// A node passes three stages, each of which prefetches what the next one reads: it is selected from
// the queue, its edges are followed, and its neighbors are scored. A step scores the previous
// step's neighbors between its other two stages, so cache misses stay in flight. The first steps of
// a layer run all stages on one batch, because each of them still changes the direction.
//
// The upper layers are not only a descent. Their queues stay, and whenever the bottom layer has
// converged they continue under the same rule, with their own longer edges. That takes a search
// into every cluster that may intersect its bound.
#pragma once

#include <span>

#include "index/graph/bucket_queue.h"
#include "index/graph/search_graph.h"

namespace kestrel::graph {

// All lengths are Euclidean. A node is expanded if
//   distance - radius_weight * radius - margin * edge_length < bound.
// With both weights at 1 this is the triangle inequality, for the node's own vectors
// and for its neighbors. In many dimensions far smaller weights lose almost nothing.
struct WalkLimits {
  float bound = 0;
  float margin = 0;
  float radius_weight = 0;
  float max_radius = 0;        // A larger radius may count as this one.
  float long_edge_length = 0;  // An edge up to this length counts in full, however rare it is.
  // The nodes of the bottom layer below this distance are expanded in any case.
  float expanded_distance = 0;
  // The nodes of the bottom layer up to this distance are reached, even if they are not expanded.
  float reached_distance = 0;
  bool follows_nearest_node = true;  // Raises the bound to the distance of the nearest node.
};

struct ReachedNode {
  std::uint32_t index;
  float distance;
  float radius;
  float edge_length;
};

// Holds the buffers of one search at a time. Obtain it through a Lease. Not thread-safe.
class GraphWalk {
 public:
  // Descends to layer `bottom_index`. Besides the nodes within the limits, the walk expands every
  // node there that is nearer than the `beam_width` nearest expanded ones. `graph` must outlive the
  // search.
  void start_search(const SearchGraph& graph, std::size_t bottom_index,
                    const simd::Int16Query& query, std::size_t beam_width,
                    const WalkLimits& limits);
  void set_limits(const WalkLimits& limits) { limits_ = limits; }
  // Ends the search. Otherwise start_search does so, when the bitmap may have left the caches.
  void clear_visited_nodes();
  // Scores the bottom layer's nodes added_indexes[begin, end), and queues the near ones.
  void scan_added_nodes(std::uint32_t begin, std::uint32_t end);

  // The next step issues these prefetches together with its own.
  simd::PrefetchBatch& get_prefetch_batch() { return prefetches_; }

  // Advances the bottom layer. Returns false if its pipeline is empty and no node is due.
  bool run_step();
  // Call this after run_step has returned false. It reconsiders the reached nodes under the current
  // limits, and continues the upper layers. Returns false if the search has converged.
  bool resume_search();
  // Continues the upper layers under the limits, for about `max_hop_count` nodes each. Returns
  // false if no node was expanded.
  bool expand_upper_layers(std::size_t max_hop_count);
  // Runs steps until the search has converged or has expanded `max_hop_count` nodes.
  void run_steps(std::size_t max_hop_count);

  // The bottom layer's nodes whose Node the last step read. A search reaches a node at most once.
  std::span<const ReachedNode> get_reached_nodes() const {
    return {reached_.data(), step_reached_count_};
  }
  // The bottom layer's nodes, in the order of expansion.
  std::span<const ReachedNode> get_expanded_nodes() const { return bottom_->expanded; }
  // About the cosine of the nearest node of the bottom layer that is queued.
  float get_front_cosine() const { return bottom_->queue.get_front_cosine(); }
  bool is_visited(std::uint32_t index) const {
    return index < bottom_->node_count &&
           (bottom_->visited_words[index / 32] >> index % 32 & 1) != 0;
  }
  float get_nearest_distance() const { return nearest_distance_; }
  // These count from start_search, over all layers.
  std::size_t get_distance_count() const { return distance_count_; }
  std::size_t get_scanned_count() const { return scanned_count_; }  // Not part of the above.
  std::size_t get_reached_count() const { return reached_count_; }
  std::size_t get_hop_count() const { return hop_count_; }

 private:
  static constexpr std::size_t kMaxSelectedCount = 128;

  struct SelectedNode {
    std::uint32_t tagged_index;  // May have kEntryFlag.
    float cosine;
  };
  // Nodes and their cosines, by slot. The sizes of the arrays are capacities.
  struct ScoredNodes {
    CountedVector<std::uint32_t> indexes;
    CountedVector<float> cosines;

    void reserve_slots(std::size_t count);
  };
  struct LayerState {
    const Layer* layer = nullptr;
    std::uint32_t node_count = 0;  // At the start of the search. Later slots are not visited.
    std::uint32_t* visited_words = nullptr;  // A bitmap in visited_words_.
    // Most visited nodes are too far ever to be selected, and stay here. The slots from
    // scored_count on are not scored yet.
    ScoredNodes visited;
    std::uint32_t visited_count = 0;
    std::uint32_t scored_count = 0;
    float min_queued_cosine = 0;    // For newly scored nodes.
    float max_unqueued_cosine = 0;  // Of the scored nodes.
    ScoredNodes queued;             // An index may have kEntryFlag.
    BucketQueue queue;
    CountedVector<ReachedNode> expanded;
    CountedVector<ReachedNode> deferred;  // Reached, but beyond the limits at the time.
    // Over the reached nodes. Their quotient is a mean that short edges hardly affect.
    float squared_length_sum = 0;
    float cubed_length_sum = 0;
    CountedVector<float> beam;  // Ascending distances, padded with infinity.

    std::size_t get_word_count() const { return node_count / 32 + 1; }
    // Returns false if the node was visited before.
    bool add_visited_node(std::uint32_t index, float cosine);
  };
  // WalkLimits for one layer at one time.
  struct ExpansionRule {
    float bound;
    float margin;
    float radius_weight;
    float max_edge_length;
    float expanded_distance;
    float max_distance;  // No farther node is accepted, except for the beam.

    float get_distance_limit(float radius, float edge_length) const;
    bool accepts_node(const ReachedNode& node) const {
      return node.distance < get_distance_limit(node.radius, node.edge_length);
    }
  };

  ExpansionRule make_rule(const LayerState& state) const;
  bool run_layer_step(LayerState& state);
  bool expand_upper_layer(LayerState& state, std::size_t max_hop_count);
  // Fills selected_ for about `hop_count` hops, and returns the number of nodes.
  std::size_t select_nodes(LayerState& state, std::size_t hop_count);
  // Takes the first `count` selected nodes.
  void reach_nodes(LayerState& state, std::size_t count);
  // Returns false if the limits accept none.
  bool expand_deferred_nodes(LayerState& state);
  // Follows the edges of the expanded nodes from `begin` on.
  void visit_neighbors(LayerState& state, std::size_t begin);
  // Starts on the vectors of the unscored slots. The next method prefetches the others.
  static void prefetch_first_slots(const LayerState& state);
  void score_prefetched_slots(LayerState& state);
  void score_all_slots(LayerState& state);
  // Queues the near nodes among the scored slots from `begin` on.
  void queue_slots(LayerState& state, std::uint32_t begin);
  void scan_layer(LayerState& state, std::uint32_t slot_count);
  // A farther node is rarely expanded, so its edges are not prefetched.
  float estimate_hop_distance(const LayerState& state) const;
  // No farther node is selected.
  float get_max_distance(const LayerState& state) const;

  simd::Int16Query query_{};
  WalkLimits limits_;
  bool is_descending_ = false;  // Only the beams count.
  std::array<LayerState, kLayerCount> states_;
  LayerState* bottom_ = nullptr;
  LayerState* top_ = nullptr;
  const simd::WalkKernels* kernels_ = nullptr;
  CountedVector<std::uint32_t> visited_words_;  // For all layers.
  simd::PrefetchBatch prefetches_;
  std::array<SelectedNode, kMaxSelectedCount> selected_;
  std::array<ReachedNode, kMaxSelectedCount> reached_;
  std::size_t step_reached_count_ = 0;
  float nearest_distance_ = 0;
  std::size_t distance_count_ = 0;
  std::size_t scanned_count_ = 0;
  std::size_t reached_count_ = 0;
  std::size_t hop_count_ = 0;
};

// Inserts `distance` into the ascending `beam`, and drops its last element.
inline void add_to_beam(std::span<float> beam, float distance) {
  using Lanes [[gnu::vector_size(16), gnu::aligned(4), gnu::may_alias]] = float;
  if (distance >= beam.back()) return;
  std::size_t end = beam.size();
  for (; end > 4; end -= 4) {
    Lanes& lanes = *reinterpret_cast<Lanes*>(&beam[end - 4]);
    const Lanes previous = *reinterpret_cast<const Lanes*>(&beam[end - 5]);
    const Lanes shifted = previous > distance ? previous : distance;
    lanes = lanes < shifted ? lanes : shifted;
  }
  for (; end > 1; --end) beam[end - 1] = std::min(beam[end - 1], std::max(beam[end - 2], distance));
  beam[0] = std::min(beam[0], distance);
}

}  // namespace kestrel::graph
