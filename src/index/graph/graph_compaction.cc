#include "index/graph/graph_compaction.h"

#include <algorithm>

#include "index/graph/online_linker.h"
#include "index/graph/promotion.h"

namespace kestrel::graph {
namespace {

// See pruning.cc.
constexpr float kAlpha = 1.2F;
// A node is linked again by a search if the repair leaves it fewer edges than these, and than it
// had.
constexpr std::size_t kMinOutDegree = kMaxDegree / 2;
constexpr int kMinInDegree = 3;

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

// Fills `edges` up to `degree` with the nearest candidates that no edge makes redundant. Below
// kMinOutDegree it also takes redundant ones.
void add_replacements(const Layer& layer, std::span<const ScoredNode> candidates,
                      std::size_t degree, std::vector<std::uint32_t>& edges) {
  for (const std::uint32_t index : edges) __builtin_prefetch(&layer.vectors[index]);
  std::array<float, kMaxDegree> cosines{};
  for (const ScoredNode& candidate : candidates) {
    if (edges.size() >= degree) return;
    if (std::ranges::count(edges, candidate.index) > 0) continue;
    simd::gather_cosines(simd::widen_to_query(layer.vectors[candidate.index]), layer.vectors.data(),
                         edges, cosines.data());
    if (std::ranges::none_of(std::span(cosines).first(edges.size()), [&](float cosine) {
          return kAlpha * (1 - cosine) < candidate.distance;
        })) {
      edges.push_back(candidate.index);
    }
  }
  for (const ScoredNode& candidate : candidates) {
    if (edges.size() >= std::min(degree, kMinOutDegree)) return;
    if (std::ranges::count(edges, candidate.index) == 0) edges.push_back(candidate.index);
  }
}

// One layer of both graphs.
class LayerCopy {
 public:
  // `new_indexes` covers the linked nodes of `source`.
  LayerCopy(const Layer& source, std::vector<std::uint32_t> new_indexes, Layer& target)
      : source_(source), new_indexes_(std::move(new_indexes)), target_(target) {}

  // An index that a concurrent linker has torn may have any value.
  std::uint32_t get_new_index(std::uint32_t index) const {
    return index < new_indexes_.size() ? new_indexes_[index] : kRemovedIndex;
  }

  // Appends the new indexes of the remaining neighbors of source node `index`.
  void append_neighbors(std::uint32_t index, std::vector<std::uint32_t>& neighbors) const {
    if (index >= source_.nodes.size()) return;
    for (const std::uint32_t neighbor : source_.edges[index].load_slots()) {
      const std::uint32_t new_index = get_new_index(neighbor);
      if (new_index != kRemovedIndex) neighbors.push_back(new_index);
    }
  }

  // Returns the nodes of the target that are left with too few edges.
  std::vector<std::uint32_t> copy_layer() {
    std::vector<std::uint32_t> weak_nodes;
    for (std::uint32_t index = 0; index < new_indexes_.size(); ++index) {
      if (new_indexes_[index] == kRemovedIndex) continue;
      if (!copy_node(index)) weak_nodes.push_back(new_indexes_[index]);
      ++target_.linked_count;
    }
    for (std::uint32_t index = 0; index < new_indexes_.size(); ++index) {
      const std::uint32_t new_index = new_indexes_[index];
      if (new_index != kRemovedIndex &&
          target_.nodes[new_index].in_degree <
              std::min<int>(kMinInDegree, source_.nodes[index].in_degree)) {
        weak_nodes.push_back(new_index);
      }
    }
    return weak_nodes;
  }

  // Adds the remaining nodes of the layer above to `upper_target`, and returns their copy. Appends
  // to `uncovered_nodes` the neighbors of the promoted nodes that are removed.
  LayerCopy add_upper_nodes(const Layer& upper_source, Layer& upper_target,
                            std::vector<std::uint32_t>& uncovered_nodes) const {
    std::vector<std::uint32_t> upper_indexes(upper_source.linked_count, kRemovedIndex);
    for (std::uint32_t index = 0; index < upper_source.nodes.size(); ++index) {
      const std::uint32_t lower_index = upper_source.nodes[index].payload;
      const std::uint32_t new_index = get_new_index(lower_index);
      if (new_index == kRemovedIndex || index >= upper_indexes.size()) {
        if (new_index != kRemovedIndex) uncovered_nodes.push_back(new_index);
        append_neighbors(lower_index, uncovered_nodes);
        continue;
      }
      Node& node = target_.nodes[new_index];
      node.is_promoted = true;
      upper_indexes[index] =
          upper_target.add_node(target_.vectors[new_index], new_index, node.radius);
    }
    return {upper_source, std::move(upper_indexes), upper_target};
  }

 private:
  // Returns false if the node is left with too few edges.
  bool copy_node(std::uint32_t index) {
    const std::uint32_t owner = new_indexes_[index];
    edges_.clear();
    candidates_.clear();
    std::size_t degree = 0;
    for (const std::uint32_t neighbor : source_.edges[index].load_slots()) {
      if (neighbor == index) continue;
      ++degree;
      const std::uint32_t new_index = get_new_index(neighbor);
      if (new_index == kRemovedIndex) {
        append_neighbors(neighbor, candidates_);
      } else if (std::ranges::count(edges_, new_index) == 0) {
        edges_.push_back(new_index);
      }
    }
    const bool has_lost_edges = edges_.size() < degree;
    if (has_lost_edges) {
      add_replacements(target_, rank_candidates(target_, owner, candidates_), degree, edges_);
    }
    target_.set_edges(owner, edges_);
    target_.nodes[owner].edge_length = source_.nodes[index].edge_length.load();
    if (has_lost_edges) target_.update_edge_length(owner);
    return edges_.size() >= std::min(degree, kMinOutDegree);
  }

  const Layer& source_;
  const std::vector<std::uint32_t> new_indexes_;
  Layer& target_;
  std::vector<std::uint32_t> edges_;
  std::vector<std::uint32_t> candidates_;
};

// The nodes within two edges, nearest first.
std::vector<ScoredNode> list_nearby_nodes(const Layer& layer, std::uint32_t index) {
  std::vector<std::uint32_t> candidates;
  for (const std::uint32_t neighbor : layer.get_edges(index)) {
    candidates.push_back(neighbor);
    std::ranges::copy(layer.edges[neighbor].load_slots(), std::back_inserter(candidates));
  }
  return rank_candidates(layer, index, candidates);
}

void remove_duplicates(std::vector<std::uint32_t>& indexes) {
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace

void copy_edges(const SearchGraph& source, std::span<const std::uint32_t> new_indexes,
                SearchGraph& target) {
  new_indexes =
      new_indexes.first(std::min<std::size_t>(new_indexes.size(), source.layers[0].linked_count));
  if (2 * static_cast<std::size_t>(std::ranges::count(new_indexes, kRemovedIndex)) >
      new_indexes.size())
    return;

  std::array<std::vector<std::uint32_t>, kLayerCount> weak_nodes;
  std::array<std::vector<std::uint32_t>, kLayerCount> uncovered_nodes;
  std::vector<LayerCopy> copies;
  copies.emplace_back(source.layers[0], std::vector(new_indexes.begin(), new_indexes.end()),
                      target.layers[0]);
  for (std::size_t level = 0; level < kLayerCount; ++level) {
    weak_nodes[level] = copies[level].copy_layer();
    if (level + 1 == kLayerCount) break;
    copies.push_back(copies[level].add_upper_nodes(
        source.layers[level + 1], target.layers[level + 1], uncovered_nodes[level]));
  }

  OnlineLinker linker(target);
  for (std::size_t level = 0; level < kLayerCount; ++level) {
    Layer& layer = target.layers[level];
    while (level > 0 && layer.linked_count < layer.nodes.size()) {
      const std::vector<ScoredNode> neighbors = linker.link_node(level, layer.linked_count);
      promote_if_uncovered(target, level, layer.linked_count++, neighbors);
    }
    remove_duplicates(weak_nodes[level]);
    for (const std::uint32_t index : weak_nodes[level]) linker.link_node(level, index);
    remove_duplicates(uncovered_nodes[level]);
    for (const std::uint32_t index : uncovered_nodes[level]) {
      promote_if_uncovered(target, level, index, list_nearby_nodes(layer, index));
    }
  }
}

}  // namespace kestrel::graph
