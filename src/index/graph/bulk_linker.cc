#include "index/graph/bulk_linker.h"

#include <malloc.h>

#include "base/lease.h"
#include "base/parallel.h"
#include "index/graph/edge_refinement.h"
#include "index/graph/graph_walk.h"
#include "index/graph/neighbor_lists.h"
#include "index/graph/online_linker.h"
#include "index/graph/promotion.h"
#include "index/graph/pruning.h"

namespace kestrel::graph {
namespace {

constexpr std::uint32_t kNeighborCount = 48;
// The leaves of a larger layer miss more neighbors.
constexpr std::uint32_t kLeavesPerVector = 16;
constexpr std::uint32_t kLeavesPerVectorOfLargeLayer = 25;
constexpr std::size_t kMinLargeLayerSize = 1'000'000;
constexpr std::size_t kForwardDegree = 18;
constexpr std::size_t kVerificationBeamWidth = 8;
// What build_neighbor_lists and promote_nodes need besides the lists.
constexpr std::size_t kClusteringBytesPerNode = 40;
static_assert(kClusteringBytesPerNode + kNeighborCount * sizeof(Neighbor) ==
              kMaxWorkingBytesPerNode);
constexpr std::size_t kMinListBytes = 32 << 20;
constexpr std::size_t kChunkSize = 256;
constexpr std::uint32_t kPromotionPassCount = 32;
constexpr std::uint32_t kListsPerPass = 8;
constexpr std::size_t kMaxVerificationHopCount = 200;

template <typename Body>
void for_each_node(const Layer& layer, std::size_t thread_count, const Body& body) {
  run_in_parallel(thread_count, layer.nodes.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::uint32_t index = begin; index < end; ++index) body(index);
  });
}

void add_forward_edges(Layer& layer, const NeighborLists& lists, std::size_t thread_count) {
  run_in_parallel(thread_count, lists.counts.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (auto index = lists.first_owner + begin; index < lists.first_owner + end; ++index) {
      std::vector<std::uint32_t> candidates(lists.get_neighbors(index).size());
      std::ranges::transform(lists.get_neighbors(index), candidates.begin(), &Neighbor::index);
      layer.edges[index].clear_slots(index);
      layer.set_edges(index, prune_edges(layer, index, candidates, kForwardDegree));
      layer.update_edge_length(index);
    }
  });
}

// Adds the reverse edges of the `count` nodes from `first` on.
void add_reverse_edges(Layer& layer, std::uint32_t first, std::uint32_t count,
                       std::size_t thread_count) {
  const auto for_each_edge = [&](const auto& visit) {
    for_each_node(layer, thread_count, [&](std::uint32_t source) {
      for (const std::uint32_t target : layer.edges[source].load_slots()) {
        if (target != source && target - first < count) visit(source, target - first);
      }
    });
  };
  // A counting sort by target. Node first + i finally has sources[offsets[i], offsets[i + 1]).
  simd::HugeArray<std::atomic<std::uint32_t>> offsets(count + 1);
  for_each_edge([&](std::uint32_t, std::uint32_t rank) { ++offsets[rank]; });
  std::uint32_t edge_count = 0;
  for (auto& offset : offsets) {
    edge_count += offset;
    offset.store(edge_count, std::memory_order_relaxed);
  }
  simd::HugeArray<std::uint32_t> sources(edge_count);
  for_each_edge(
      [&](std::uint32_t source, std::uint32_t rank) { sources[--offsets[rank]] = source; });

  for_each_node(layer, thread_count, [&](std::uint32_t index) {
    const std::uint32_t rank = index - first;
    if (rank >= count) return;
    std::vector<std::uint32_t> edges = layer.get_edges(index);
    edges.insert(edges.end(), sources.data() + offsets[rank], sources.data() + offsets[rank + 1]);
    std::ranges::sort(edges);
    edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
    if (edges.size() > kMaxDegree) edges = prune_edges(layer, index, edges, kMaxDegree);
    layer.set_edges(index, edges);
    layer.update_edge_length(index);
  });
}

// A node that many lists hold covers many others, so it gets the first chance.
void promote_nodes(SearchGraph& graph, std::size_t layer_index, const NeighborLists& lists) {
  std::vector<std::uint32_t> list_counts(graph.layers[layer_index].nodes.size());
  const std::size_t end = lists.first_owner + lists.counts.size();
  for (std::uint32_t index = lists.first_owner; index < end; ++index) {
    for (const Neighbor& neighbor : lists.get_neighbors(index)) ++list_counts[neighbor.index];
  }
  std::vector<ScoredNode> neighbors;
  for (std::uint32_t pass = kPromotionPassCount; pass-- > 0;) {
    for (std::uint32_t index = lists.first_owner; index < end; ++index) {
      if (std::min(list_counts[index] / kListsPerPass, kPromotionPassCount - 1) != pass) continue;
      neighbors.clear();
      for (const Neighbor& neighbor : lists.get_neighbors(index)) {
        neighbors.push_back({neighbor.index, 1 - neighbor.cosine});
      }
      promote_if_uncovered(graph, layer_index, index, neighbors);
    }
  }
}

// Holds the neighbor lists of one range of nodes at a time.
void link_to_neighbors(SearchGraph& graph, std::size_t layer_index, std::size_t thread_count,
                       std::size_t max_working_bytes) {
  Layer& layer = graph.layers[layer_index];
  const std::size_t node_count = layer.nodes.size();
  const std::size_t clustering_bytes = node_count * kClusteringBytesPerNode;
  const std::size_t max_list_bytes =
      std::max(max_working_bytes, clustering_bytes + kMinListBytes) - clustering_bytes;
  const std::size_t range_count =
      node_count * kNeighborCount * sizeof(Neighbor) / max_list_bytes + 1;
  NeighborOptions options{.neighbor_count = kNeighborCount,
                          .leaves_per_vector = node_count < kMinLargeLayerSize
                                                   ? kLeavesPerVector
                                                   : kLeavesPerVectorOfLargeLayer,
                          .owner_count = node_count / range_count + 1,
                          .thread_count = thread_count};
  for (; options.first_owner < node_count; options.first_owner += options.owner_count) {
    const NeighborLists lists = build_neighbor_lists(layer.vectors.get_span(), options);
    add_forward_edges(layer, lists, thread_count);
    promote_nodes(graph, layer_index, lists);
  }
  ::malloc_trim(0);
}

void link_layer(SearchGraph& graph, std::size_t layer_index, std::size_t thread_count,
                std::size_t max_working_bytes, const simd::ScratchSpace& scratch) {
  Layer& layer = graph.layers[layer_index];
  const std::size_t node_count = layer.nodes.size();
  // Forward edges are written in sequence, so they stay in their file while the lists exist.
  const std::size_t file_bytes =
      layer_index == 0 && scratch.uses_files() ? node_count * sizeof(EdgeList) : 0;
  link_to_neighbors(graph, layer_index, thread_count, max_working_bytes + file_bytes);
  scratch.load_into_memory(layer.edges.data(), file_bytes);
  const std::size_t range_count =
      node_count * (kForwardDegree + 1) * sizeof(std::uint32_t) / max_working_bytes + 1;
  const std::size_t range_size = node_count / range_count + 1;
  for (std::size_t first = 0; first < node_count; first += range_size) {
    add_reverse_edges(layer, first, range_size, thread_count);
  }
}

bool is_found_by_search(const SearchGraph& graph, std::size_t layer_index, std::uint32_t index) {
  const Lease<GraphWalk> walk;
  walk->start_search(graph, layer_index,
                     simd::widen_to_query(graph.layers[layer_index].vectors[index]),
                     kVerificationBeamWidth, {});
  while (!walk->is_visited(index) && walk->get_hop_count() < kMaxVerificationHopCount &&
         (walk->run_step() || walk->resume_search())) {
  }
  return walk->is_visited(index);
}

}  // namespace

void link_all_nodes(SearchGraph& graph, std::size_t thread_count, std::size_t max_working_bytes,
                    const simd::ScratchSpace& scratch) {
  for (std::size_t layer_index = 0; layer_index < kLayerCount; ++layer_index) {
    link_layer(graph, layer_index, thread_count, max_working_bytes, scratch);
  }
  OnlineLinker linker(graph);
  for (std::size_t layer_index = kLayerCount; layer_index-- > 0;) {
    Layer& layer = graph.layers[layer_index];
    layer.linked_count = layer.nodes.size();
    for_each_node(layer, thread_count, [&](std::uint32_t index) {
      if (is_found_by_search(graph, layer_index, index)) return;
      linker.link_node(layer_index, index);
    });
  }
  refine_edges(graph, thread_count, scratch);
}

}  // namespace kestrel::graph
