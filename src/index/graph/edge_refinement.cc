#include "index/graph/edge_refinement.h"

#include "base/lease.h"
#include "base/parallel.h"
#include "index/graph/graph_walk.h"
#include "index/graph/pruning.h"

namespace kestrel::graph {
namespace {

constexpr std::size_t kRefinementBeamWidth = 64;
constexpr std::size_t kMaxRefinementHopCount = 2 * kRefinementBeamWidth;
// A reverse edge competes with the forward edges of this multiple of its rank.
constexpr float kReverseRankFactor = 1.5F;
constexpr std::size_t kRefinementChunkSize = 256;
constexpr std::size_t kPrefetchDistance = 8;

// The targets of each node's edges, by rank and then by node. An unused rank has the node itself.
using RankedEdges = std::array<simd::HugeArray<std::uint32_t>, kMaxDegree>;

RankedEdges rank_edges(const SearchGraph& graph, std::size_t thread_count,
                       const simd::ScratchSpace& scratch) {
  const Layer& layer = graph.layers[0];
  RankedEdges ranked;
  for (auto& targets : ranked) targets = scratch.make_array<std::uint32_t>(layer.nodes.size());
  run_in_parallel(
      thread_count, layer.nodes.size(), kRefinementChunkSize, [&](auto begin, auto end, auto) {
        const Lease<GraphWalk> walk;
        for (std::uint32_t index = begin; index < end; ++index) {
          walk->start_search(graph, 0, simd::widen_to_query(layer.vectors[index]),
                             kRefinementBeamWidth, {});
          walk->run_steps(walk->get_hop_count() + kMaxRefinementHopCount);
          std::vector<std::uint32_t> candidates = layer.get_edges(index);
          for (const ReachedNode& node : walk->get_expanded_nodes())
            candidates.push_back(node.index);
          std::vector<std::uint32_t> targets = prune_edges(layer, index, candidates, kMaxDegree);
          targets.resize(kMaxDegree, index);
          for (std::size_t rank = 0; rank < kMaxDegree; ++rank) ranked[rank][index] = targets[rank];
        }
      });
  return ranked;
}

// Has no effect if the edge exists or `owner` has no free slot.
void add_edge(Layer& layer, std::uint32_t owner, std::uint32_t target) {
  EdgeList::Slots slots = layer.edges[owner].load_slots();
  if (slots.back() != owner || std::ranges::find(slots, target) != slots.end()) return;
  *std::ranges::find(slots, owner) = target;
  layer.edges[owner].store_slots(slots);
  ++layer.nodes[target].in_degree;
}

// Sets the edges of the nodes [begin, end).
void merge_edges(const RankedEdges& ranked, std::uint32_t begin, std::uint32_t end, Layer& layer) {
  for (std::uint32_t index = begin; index < end; ++index) layer.edges[index].clear_slots(index);
  std::vector<std::uint32_t> sources;
  for (std::size_t rank = 0, reverse_rank = 0; reverse_rank < kMaxDegree;) {
    if (rank < kMaxDegree && rank + 1 <= kReverseRankFactor * (reverse_rank + 1)) {
      for (std::uint32_t index = begin; index < end; ++index)
        add_edge(layer, index, ranked[rank][index]);
      ++rank;
      continue;
    }
    const simd::HugeArray<std::uint32_t>& targets = ranked[reverse_rank++];
    sources.clear();
    for (std::uint32_t source = 0; source < targets.size(); ++source) {
      if (targets[source] >= begin && targets[source] < end) sources.push_back(source);
    }
    for (std::size_t slot = 0; slot < sources.size(); ++slot) {
      layer.edges[targets[sources[std::min(slot + kPrefetchDistance, sources.size() - 1)]]]
          .prefetch_slots();
      add_edge(layer, targets[sources[slot]], sources[slot]);
    }
  }
  for (std::uint32_t index = begin; index < end; ++index) layer.update_edge_length(index);
}

}  // namespace

void refine_edges(SearchGraph& graph, std::size_t thread_count, const simd::ScratchSpace& scratch) {
  const RankedEdges ranked = rank_edges(graph, thread_count, scratch);
  Layer& layer = graph.layers[0];
  const std::size_t node_count = layer.nodes.size();
  for (std::uint32_t index = 0; index < node_count; ++index) {
    layer.nodes[index].in_degree.store(0, std::memory_order_relaxed);
  }
  run_in_parallel(thread_count, node_count, node_count / thread_count + 1,
                  [&](auto begin, auto end, auto) { merge_edges(ranked, begin, end, layer); });
}

}  // namespace kestrel::graph
