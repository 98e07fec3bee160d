#include "index/graph/node_removal.h"

#include <algorithm>

#include "base/parallel.h"
#include "index/graph/promotion.h"

namespace kestrel::graph {
namespace {

// See pruning.cc.
constexpr float kRepairAlpha = 1.2F;
// A node is linked again by a search if the repair leaves it fewer edges than these, and than it
// had.
constexpr std::size_t kMinOutDegree = kMaxDegree / 2;
constexpr int kMinRepairedInDegree = 3;
// Each incoming edge of a replacement adds this share to its distance, so that hubs do not grow.
constexpr float kPenaltyPerInDegree = 0.01F;
constexpr std::size_t kNodesPerSweepTask = 4096;
constexpr std::size_t kNodesPerLinkTask = 64;

// Returns the distinct `candidates` other than `owner`, nearest first.
std::vector<ScoredNode> rank_candidates(const Layer& layer, std::uint32_t owner,
                                        std::span<const std::uint32_t> candidates) {
  for (const std::uint32_t index : candidates) __builtin_prefetch(&layer.vectors[index]);
  std::vector<float> cosines(candidates.size());
  simd::gather_cosines(simd::widen_to_query(layer.vectors[owner]), layer.vectors.data(), candidates,
                       cosines.data());
  std::vector<ScoredNode> ranked;
  ranked.reserve(candidates.size());
  for (std::size_t rank = 0; rank < candidates.size(); ++rank) {
    if (candidates[rank] != owner) ranked.push_back({candidates[rank], 1 - cosines[rank]});
  }
  std::sort(ranked.begin(), ranked.end());
  ranked.erase(std::unique(ranked.begin(), ranked.end()), ranked.end());
  return ranked;
}

// Fills `edges` up to `degree` with the candidates of the lowest penalized distance, first those
// that no edge makes redundant.
void add_replacements(const Layer& layer, std::span<const ScoredNode> candidates,
                      std::size_t degree, std::vector<std::uint32_t>& edges) {
  std::vector<ScoredNode> order(candidates.size());  // Its indexes are into `candidates`.
  for (std::uint32_t rank = 0; rank < order.size(); ++rank) {
    const auto [index, distance] = candidates[rank];
    order[rank] = {rank, distance * (1 + kPenaltyPerInDegree * layer.nodes[index].in_degree)};
  }
  std::sort(order.begin(), order.end());
  for (const std::uint32_t index : edges) __builtin_prefetch(&layer.vectors[index]);
  std::array<float, kMaxDegree> cosines{};
  for (const ScoredNode& entry : order) {
    const ScoredNode& candidate = candidates[entry.index];
    if (edges.size() >= degree) return;
    if (std::ranges::count(edges, candidate.index) > 0) continue;
    simd::gather_cosines(simd::widen_to_query(layer.vectors[candidate.index]), layer.vectors.data(),
                         edges, cosines.data());
    if (std::ranges::none_of(std::span(cosines).first(edges.size()), [&](float cosine) {
          return kRepairAlpha * (1 - cosine) < candidate.distance;
        })) {
      edges.push_back(candidate.index);
    }
  }
  for (const ScoredNode& entry : order) {
    const ScoredNode& candidate = candidates[entry.index];
    if (edges.size() >= degree) return;
    if (std::ranges::count(edges, candidate.index) == 0) edges.push_back(candidate.index);
  }
}

// The live nodes within two edges, nearest first.
std::vector<ScoredNode> list_nearby_nodes(const Layer& layer, std::uint32_t index) {
  std::vector<std::uint32_t> candidates;
  // A concurrent linker may tear an edge.
  const auto is_live = [&, node_count = layer.nodes.size()](std::uint32_t other) {
    return other < node_count && layer.nodes[other].is_live();
  };
  for (const std::uint32_t neighbor : layer.edges[index].load_slots()) {
    if (neighbor == index || !is_live(neighbor)) continue;
    candidates.push_back(neighbor);
    std::ranges::copy_if(layer.edges[neighbor].load_slots(), std::back_inserter(candidates),
                         is_live);
  }
  return rank_candidates(layer, index, candidates);
}

void remove_duplicates(std::vector<std::uint32_t>& indexes) {
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace

NodeRemoval::NodeRemoval(SearchGraph& graph, OnlineLinker& linker,
                         std::vector<std::uint32_t> indexes)
    : graph_(graph), linker_(linker) {
  removed_[0].indexes = std::move(indexes);
  const std::lock_guard lock(linker_.progress_mutex_);
  for (std::size_t level = 0; level < kLayerCount; ++level) {
    Layer& layer = graph_.layers[level];
    RemovedNodes& removed = removed_[level];
    removed.flags.resize(layer.nodes.size());
    for (std::uint32_t index = 0; level > 0 && index < removed.flags.size(); ++index) {
      if (layer.nodes[index].is_live() && removed_[level - 1].contains(layer.nodes[index].payload))
        removed.indexes.push_back(index);
    }
    for (const std::uint32_t index : removed.indexes) {
      removed.flags[index] = true;
      if (layer.nodes[index].state.exchange(NodeState::kRemoved) == NodeState::kPromoted)
        removed.promoted_indexes.push_back(index);
    }
    layer.removed_count += removed.indexes.size();
  }
}

bool NodeRemoval::detach_nodes(ReadEpochs& epochs, std::size_t thread_count,
                               const std::stop_token& stop_token) {
  // After this no linker adds an edge from or to a removed node.
  if (!epochs.wait_for_readers(stop_token)) return false;
  // A search that links a node uses the layers above, so those come first.
  for (std::size_t level = kLayerCount; level-- > 0;) {
    if (removed_[level].indexes.empty()) continue;
    relink_nodes(level, repair_layer(level, thread_count, stop_token), thread_count, stop_token);
  }
  for (std::size_t level = 0; level + 1 < kLayerCount; ++level) restore_cover(level, stop_token);
  if (stop_token.stop_requested()) return false;
  for (std::size_t level = kLayerCount; level-- > 0;) {
    Layer& layer = graph_.layers[level];
    for (const std::uint32_t index : removed_[level].indexes)
      layer.nodes[index].state = NodeState::kFree;
  }
  if (!epochs.wait_for_readers(stop_token)) return false;
  for (std::size_t level = kLayerCount; level-- > 0;) {
    std::unique_lock lock(linker_.progress_mutex_);
    std::vector<std::uint32_t> indexes = std::exchange(linker_.poorly_linked_nodes_[level], {});
    lock.unlock();
    remove_duplicates(indexes);
    relink_nodes(level, indexes, thread_count, stop_token);
  }
  return !stop_token.stop_requested();
}

void NodeRemoval::release_slots() {
  for (std::size_t level = 0; level < kLayerCount; ++level) {
    graph_.layers[level].release_slots(removed_[level].indexes);
  }
}

std::vector<std::uint32_t> NodeRemoval::repair_layer(std::size_t layer_index,
                                                     std::size_t thread_count,
                                                     const std::stop_token& stop_token) {
  Layer& layer = graph_.layers[layer_index];
  const RemovedNodes& removed = removed_[layer_index];
  std::vector<std::vector<std::uint32_t>> weak_nodes(thread_count);
  run_in_parallel(thread_count, layer.nodes.size(), kNodesPerSweepTask,
                  [&](std::uint32_t begin, std::uint32_t end, std::size_t thread_index) {
                    if (stop_token.stop_requested()) return;
                    for (std::uint32_t owner = begin; owner < end; ++owner) {
                      // An edge that a concurrent linker keeps stays in its slot, and is not torn.
                      bool has_removed_target = false;
                      for (const std::uint32_t target : layer.edges[owner].load_slots())
                        has_removed_target |= removed.contains(target);
                      if (has_removed_target && layer.nodes[owner].is_live() &&
                          !replace_edges(layer_index, owner)) {
                        weak_nodes[thread_index].push_back(owner);
                      }
                    }
                  });
  std::vector<std::uint32_t> result;
  for (const auto& indexes : weak_nodes)
    result.insert(result.end(), indexes.begin(), indexes.end());
  // The removed nodes keep their own edges, for the walks that are passing through them.
  for (const std::uint32_t index : removed.indexes) {
    for (const std::uint32_t target : layer.get_edges(index)) {
      if (!removed.contains(target) && --layer.nodes[target].in_degree < kMinRepairedInDegree)
        result.push_back(target);
    }
  }
  remove_duplicates(result);
  return result;
}

bool NodeRemoval::replace_edges(std::size_t layer_index, std::uint32_t owner) {
  Layer& layer = graph_.layers[layer_index];
  const auto is_removed = [&](std::uint32_t index) {
    return removed_[layer_index].contains(index);
  };
  const std::lock_guard lock(linker_.get_edge_mutex(owner));
  std::vector<std::uint32_t> edges = layer.get_edges(owner);
  const std::size_t degree = edges.size();
  std::vector<std::uint32_t> candidates;
  for (const std::uint32_t target : edges) {
    if (!is_removed(target)) continue;
    std::ranges::remove_copy_if(layer.edges[target].load_slots(), std::back_inserter(candidates),
                                is_removed);
  }
  std::erase_if(edges, is_removed);
  add_replacements(layer, rank_candidates(layer, owner, candidates), degree, edges);
  layer.set_edges(owner, edges);
  layer.update_edge_length(owner);
  return edges.size() >= std::min(degree, kMinOutDegree);
}

// The nearest neighbor of a removed promoted node succeeds it, unless another node covers it.
// Testing every neighbor makes the upper layer larger without raising recall.
void NodeRemoval::restore_cover(std::size_t layer_index, const std::stop_token& stop_token) {
  const Layer& layer = graph_.layers[layer_index];
  for (const std::uint32_t promoted_index : removed_[layer_index].promoted_indexes) {
    if (stop_token.stop_requested()) return;
    std::vector<std::uint32_t> targets = layer.get_edges(promoted_index);
    std::erase_if(targets, [&](std::uint32_t index) { return !layer.nodes[index].is_live(); });
    if (targets.empty()) continue;
    const std::uint32_t successor = rank_candidates(layer, promoted_index, targets).front().index;
    const std::vector<ScoredNode> neighbors = list_nearby_nodes(layer, successor);
    std::unique_lock lock(linker_.progress_mutex_);
    promote_if_uncovered(graph_, layer_index, successor, neighbors);
    lock.unlock();
    linker_.link_upper_nodes();
  }
}

void NodeRemoval::relink_nodes(std::size_t layer_index, std::span<const std::uint32_t> indexes,
                               std::size_t thread_count, const std::stop_token& stop_token) {
  run_in_parallel(thread_count, indexes.size(), kNodesPerLinkTask, [&](auto begin, auto end, auto) {
    for (const std::uint32_t index : indexes.subspan(begin, end - begin)) {
      if (!stop_token.stop_requested() && graph_.layers[layer_index].nodes[index].is_live())
        linker_.link_node(layer_index, index);
    }
  });
}

}  // namespace kestrel::graph
