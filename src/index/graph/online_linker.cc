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
constexpr std::size_t kMaxUpperLinkHopCount = 32;
// A new node keeps free slots for reverse edges.
constexpr std::size_t kPrunedDegree = kMaxDegree - 3;
// An edge is dropped last if its target would have fewer incoming edges than this.
constexpr int kMinInDegree = 3;
// See select_dropped_edge. At ten times this weight, nodes with long edges become hubs.
constexpr float kTargetLengthWeight = 3;
constexpr float kCostPerInDegree = 0.005F;
// The preceding unlinked nodes that a search also scores. Other threads are linking them.
constexpr std::uint32_t kMaxConcurrentNodeCount = 64;

bool contains_index(std::span<const std::uint32_t> indexes, std::uint32_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

// Returns the one of `targets` whose edge from `owner` has the highest cost, among those that a
// nearer target leads to if there are any.
//
// A bulk build keeps the edges of low rank at either end (edge_refinement.h). Ranks are not stored,
// so the cost is the length relative to the other edges of each end. The length alone would favor
// hubs, and leave nodes in sparse areas without incoming edges.
std::uint32_t select_dropped_edge(const Layer& layer, std::uint32_t owner,
                                  std::span<const std::uint32_t> targets) {
  using Values = std::array<float, kMaxDegree + kPrunedDegree>;
  const auto compute_cosines = [&](std::uint32_t index) {
    Values cosines{};
    simd::gather_cosines(simd::widen_to_query(layer.vectors[index]), layer.vectors.data(), targets,
                         cosines.data());
    return cosines;
  };
  const auto get_edge_length = [&](std::uint32_t index) {
    return decode_length(std::max<LengthCode>(layer.nodes[index].edge_length, 1));
  };
  for (const std::uint32_t target : targets) {
    __builtin_prefetch(&layer.vectors[target]);
    __builtin_prefetch(&layer.nodes[target]);
  }
  const EdgeList::Slots slots = layer.edges[owner].load_slots();
  const Values cosines = compute_cosines(owner);
  Values costs{};  // Negative for a target with too few incoming edges.
  for (std::size_t rank = 0; rank < targets.size(); ++rank) {
    const std::uint32_t target = targets[rank];
    const int in_degree = layer.nodes[target].in_degree - std::ranges::count(slots, target);
    const float cost =
        convert_to_length(cosines[rank]) *
            (1 / get_edge_length(owner) + kTargetLengthWeight / get_edge_length(target)) +
        kCostPerInDegree * in_degree;
    costs[rank] = in_degree < kMinInDegree ? in_degree - kMinInDegree : cost;
  }
  const auto find_highest_cost = [&] {
    return std::max_element(costs.begin(), costs.begin() + targets.size()) - costs.begin();
  };
  const std::size_t highest_rank = find_highest_cost();
  for (std::size_t rank = highest_rank; costs[rank] > 0; rank = find_highest_cost()) {
    const Values target_cosines = compute_cosines(targets[rank]);
    for (std::size_t other = 0; other < targets.size(); ++other) {
      if (other != rank && std::min(cosines[other], target_cosines[other]) >= cosines[rank])
        return targets[rank];
    }
    costs[rank] = 0;
  }
  return targets[highest_rank];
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
  walk->expand_upper_layers(kMaxUpperLinkHopCount);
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
  const bool has_excess = candidates.size() > kMaxDegree;
  while (candidates.size() > kMaxDegree)
    std::erase(candidates, select_dropped_edge(layer, owner, candidates));
  layer.set_edges(owner, candidates);
  // One more edge among many changes the mean too little to pay for the cache misses.
  if (has_excess || 4 * candidates.size() > 5 * old_degree) layer.update_edge_length(owner);
}

}  // namespace kestrel::graph
