#include "index/graph/online_linker.h"

#include <algorithm>

#include "base/lease.h"
#include "index/graph/graph_walk.h"
#include "index/graph/promotion.h"
#include "index/graph/pruning.h"

namespace kestrel::graph {
namespace {

constexpr std::size_t kBeamWidth = 56;
// The margin takes the search to the node's own cluster, and the hop count bounds its cost.
constexpr WalkLimits kLimits = {.margin = 0.15F};
constexpr std::size_t kMaxHopCount = 128;
constexpr std::size_t kMaxUpperHopCount = 32;
// Pruning leaves free slots, so that most reverse edges are added without pruning.
constexpr std::size_t kPrunedDegree = kMaxDegree - 3;
// Free slots retain the pruned edges whose targets would have fewer incoming edges than this.
constexpr int kMinInDegree = 3;
// The preceding unlinked nodes that a search also scores. Other threads are linking them.
constexpr std::uint32_t kMaxConcurrentNodeCount = 64;

bool contains_index(std::span<const std::uint32_t> indexes, std::uint32_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

}  // namespace

std::optional<LinkedNode> OnlineLinker::link_next_node() {
  const std::optional<std::uint32_t> sequence = take_pending_node(0);
  if (!sequence) return std::nullopt;
  LinkedNode linked = link_pending_node(0, *sequence);
  link_upper_nodes();
  return linked;
}

void OnlineLinker::link_upper_nodes() {
  for (std::size_t layer_index = 1; layer_index < kLayerCount; ++layer_index) {
    while (const std::optional<std::uint32_t> sequence = take_pending_node(layer_index)) {
      link_pending_node(layer_index, *sequence);
    }
  }
}

std::size_t OnlineLinker::get_pending_count() const {
  const std::lock_guard lock(progress_mutex_);
  const Layer& layer = graph_.layers[0];
  return layer.added_indexes.size() - layer.linked_count - completion_flags_[0].size();
}

std::optional<std::uint32_t> OnlineLinker::take_pending_node(std::size_t layer_index) {
  const std::lock_guard lock(progress_mutex_);
  const Layer& layer = graph_.layers[layer_index];
  const std::uint32_t sequence = layer.linked_count + completion_flags_[layer_index].size();
  if (sequence == layer.added_indexes.size()) return std::nullopt;
  completion_flags_[layer_index].push_back(false);
  return sequence;
}

// A node enters the layer above only once it is linked, so a descent never ends without edges.
LinkedNode OnlineLinker::link_pending_node(std::size_t layer_index, std::uint32_t sequence) {
  Layer& layer = graph_.layers[layer_index];
  const std::uint32_t index = layer.added_indexes[sequence];
  LinkedNode linked{index, link_node(layer_index, index, sequence)};
  const std::lock_guard lock(progress_mutex_);
  std::deque<bool>& flags = completion_flags_[layer_index];
  flags[sequence - layer.linked_count] = true;
  for (; !flags.empty() && flags.front(); flags.pop_front()) ++layer.linked_count;
  promote_if_uncovered(graph_, layer_index, index, linked.neighbors);
  return linked;
}

std::vector<ScoredNode> OnlineLinker::link_node(std::size_t layer_index, std::uint32_t index,
                                                std::uint32_t sequence) {
  Layer& layer = graph_.layers[layer_index];
  const std::uint32_t first_concurrent_sequence = std::clamp(
      layer.linked_count.load(), sequence - std::min(sequence, kMaxConcurrentNodeCount), sequence);
  const Lease<GraphWalk> walk;
  walk->start_search(graph_, layer_index, simd::widen_to_query(layer.vectors[index]), kBeamWidth,
                     kLimits);
  // In a large cluster next to the node's own, the bottom layer would not converge in time.
  walk->expand_upper_layers(kMaxUpperHopCount);
  walk->run_steps(walk->get_hop_count() + kMaxHopCount);
  walk->scan_added_nodes(first_concurrent_sequence, sequence);
  walk->run_steps(walk->get_hop_count() + kBeamWidth);

  std::vector<ScoredNode> neighbors;
  std::vector<std::uint32_t> candidates;
  std::size_t removed_count = 0;
  for (const ReachedNode& node : walk->get_expanded_nodes()) {
    if (node.index == index) continue;
    if (!layer.nodes[node.index].is_live()) {
      ++removed_count;
      continue;
    }
    neighbors.push_back({node.index, 1 - convert_to_cosine(node.distance)});
    candidates.push_back(node.index);
  }
  if (removed_count > neighbors.size()) {
    const std::lock_guard lock(progress_mutex_);
    poorly_linked_nodes_[layer_index].push_back(index);
  }
  std::sort(neighbors.begin(), neighbors.end());
  const std::vector<std::uint32_t> targets = prune_edges(layer, index, candidates, kPrunedDegree);
  add_edges(layer, index, targets);
  for (const std::uint32_t target : targets) add_edges(layer, target, {&index, 1});
  return neighbors;
}

void OnlineLinker::add_edges(Layer& layer, std::uint32_t owner,
                             std::span<const std::uint32_t> targets) {
  const std::lock_guard lock(get_edge_mutex(owner));
  std::vector<std::uint32_t> candidates = layer.get_edges(owner);
  const std::size_t old_degree = candidates.size();
  for (const std::uint32_t target : targets) {
    if (!contains_index(candidates, target)) candidates.push_back(target);
  }
  if (candidates.size() <= kMaxDegree) {
    layer.set_edges(owner, candidates);
    // One more edge among many changes the mean too little to pay for the cache misses.
    if (4 * candidates.size() > 5 * old_degree) layer.update_edge_length(owner);
    return;
  }

  std::vector<std::uint32_t> edges = prune_edges(layer, owner, candidates, kPrunedDegree);
  for (std::size_t rank = 0; rank < candidates.size() && edges.size() < kMaxDegree; ++rank) {
    if (contains_index(edges, candidates[rank])) continue;
    const int remaining_in_degree =
        layer.nodes[candidates[rank]].in_degree - (rank < old_degree ? 1 : 0);
    if (remaining_in_degree < kMinInDegree) edges.push_back(candidates[rank]);
  }
  layer.set_edges(owner, edges);
  layer.update_edge_length(owner);
}

}  // namespace kestrel::graph
