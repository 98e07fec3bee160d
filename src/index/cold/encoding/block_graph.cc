#include "index/cold/encoding/block_graph.h"

#include <cmath>

#include "base/parallel.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

using graph::Neighbor;
using graph::NeighborLists;

constexpr std::size_t kChunkSize = 4096;
constexpr std::uint32_t kMinNeighborCount = 32;
constexpr std::uint32_t kLeavesPerBlock = 24;
// A block is offered as an edge to this many of its nearest neighbors.
constexpr std::size_t kReverseEdgeCount = 32;
// A block's local scale is its distance to the neighbor of this rank.
constexpr std::size_t kLocalScaleRank = 20;
// An edge within a cell is useless whenever the search has scanned that cell.
constexpr float kSameCellCostFactor = 2;

simd::HugeArray<simd::Int8Vector> compute_block_means(const RowLayout& layout,
                                                      std::size_t thread_count) {
  simd::HugeArray<simd::Int8Vector> means(layout.graph_row_count / kRowsPerBlock);
  run_in_parallel(thread_count, means.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t block = begin; block < end; ++block) {
      const std::span vectors(&layout.vectors[block * kRowsPerBlock], kRowsPerBlock);
      Vector sum{};
      for (const auto& vector : vectors) add_scaled_vector(simd::dequantize_vector(vector), 1, sum);
      means[block] = sum == Vector{} ? vectors[0] : simd::quantize_vector(sum);
    }
  });
  return means;
}

// The neighbor relations that hold in one direction only, grouped by the block that lacks them.
struct ReverseEdges {
  std::vector<Neighbor> sources;
  Buckets source_indexes_by_block;
};

ReverseEdges find_reverse_edges(const NeighborLists& lists) {
  std::vector<float> lowest_cosines(lists.counts.size(), 1);
  for (std::size_t block = 0; block < lowest_cosines.size(); ++block) {
    if (lists.counts[block] > 0) lowest_cosines[block] = lists.get_neighbors(block).back().cosine;
  }
  std::vector<Neighbor> sources;
  std::vector<std::uint32_t> targets;
  for (std::uint32_t block = 0; block < lowest_cosines.size(); ++block) {
    const auto neighbors = lists.get_neighbors(block);
    for (const Neighbor& neighbor :
         neighbors.first(std::min(kReverseEdgeCount, neighbors.size()))) {
      if (neighbor.cosine >= lowest_cosines[neighbor.index]) continue;
      sources.push_back({block, neighbor.cosine});
      targets.push_back(neighbor.index);
    }
  }
  return {std::move(sources), Buckets(targets, lowest_cosines.size())};
}

// Returns the factor that turns the distance to each block into the cost of an edge to it. Dividing
// by the root of the local scale moves edges from hubs to isolated blocks.
std::vector<float> compute_cost_factors(const NeighborLists& lists) {
  std::vector<float> factors(lists.counts.size(), 1);
  for (std::size_t block = 0; block < factors.size(); ++block) {
    const auto neighbors = lists.get_neighbors(block);
    if (neighbors.size() <= kLocalScaleRank) continue;
    factors[block] = 1 / std::sqrt(std::max(1 - neighbors[kLocalScaleRank].cosine, 1e-6F));
  }
  return factors;
}

}  // namespace

NeighborLists build_block_graph(const RowLayout& layout, std::uint32_t max_edge_count,
                                std::size_t thread_count) {
  NeighborLists lists =
      graph::build_neighbor_lists(compute_block_means(layout, thread_count),
                                  {.neighbor_count = std::max(kMinNeighborCount, max_edge_count),
                                   .leaves_per_vector = kLeavesPerBlock,
                                   .thread_count = thread_count});
  const std::uint32_t blocks_per_page = layout.rows_per_page / kRowsPerBlock;
  const ReverseEdges reverse_edges = find_reverse_edges(lists);
  const std::vector<float> cost_factors = compute_cost_factors(lists);
  run_in_parallel(thread_count, layout.cells.size(), 16, [&](auto begin, auto end, auto) {
    using CostedEdge = std::pair<float, Neighbor>;
    std::vector<CostedEdge> edges;
    for (const Cell& cell : std::span(layout.cells).subspan(begin, end - begin)) {
      const std::uint32_t first_block = cell.first_row / kRowsPerBlock;
      const std::uint32_t end_block = first_block + cell.row_count / kRowsPerBlock;
      for (std::size_t block = first_block; block < end_block; ++block) {
        const auto offer_edge = [&](const Neighbor& target) {
          if (target.index / blocks_per_page == block / blocks_per_page) return;
          const bool is_in_cell = target.index >= first_block && target.index < end_block;
          const float cost = (1 - target.cosine) * cost_factors[target.index];
          edges.emplace_back(is_in_cell ? cost * kSameCellCostFactor : cost, target);
        };
        edges.clear();
        std::ranges::for_each(lists.get_neighbors(block), offer_edge);
        for (const std::uint32_t index : reverse_edges.source_indexes_by_block.get_members(block)) {
          offer_edge(reverse_edges.sources[index]);
        }
        std::ranges::sort(edges, {}, &CostedEdge::first);
        edges.resize(std::min<std::size_t>(edges.size(), max_edge_count));
        lists.counts[block] = edges.size();
        std::ranges::transform(edges, &lists.neighbors[block * lists.capacity],
                               &CostedEdge::second);
      }
    }
  });
  return lists;
}

}  // namespace kestrel::cold
