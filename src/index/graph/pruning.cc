#include "index/graph/pruning.h"

#include <algorithm>

namespace kestrel::graph {
namespace {

// A candidate is redundant if a selected edge is nearer to it than the owner is, by this factor.
// A first pass with factor 1 reserves slots for long edges.
constexpr float kAlpha = 1.2F;
// Bounds the work for a node that very many others point to.
constexpr std::size_t kMaxCandidateCount = 512;

}  // namespace

std::vector<std::uint32_t> prune_edges(const Layer& layer, std::uint32_t owner,
                                       std::span<const std::uint32_t> candidates,
                                       std::size_t max_degree) {
  const simd::Int8Vector* vectors = layer.vectors.data();
  for (const std::uint32_t index : candidates) __builtin_prefetch(vectors + index);
  std::vector<float> cosines(candidates.size());
  simd::gather_cosines(simd::widen_to_query(vectors[owner]), vectors, candidates, cosines.data());
  std::vector<ScoredNode> sorted;
  sorted.reserve(candidates.size());
  for (std::size_t rank = 0; rank < candidates.size(); ++rank) {
    if (candidates[rank] != owner) sorted.push_back({candidates[rank], 1 - cosines[rank]});
  }
  std::sort(sorted.begin(), sorted.end());
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
  sorted.resize(std::min(sorted.size(), kMaxCandidateCount));
  std::vector<std::uint32_t> indexes(sorted.size());
  std::ranges::transform(sorted, indexes.begin(), &ScoredNode::index);

  constexpr float kSelected = 2;
  std::vector<float> max_cosines(sorted.size(), -2);  // To a selected candidate of lower rank.
  std::vector<std::uint32_t> edges;
  edges.reserve(max_degree);
  for (const float alpha : {1.0F, kAlpha}) {
    for (std::size_t rank = 0; rank < sorted.size() && edges.size() < max_degree; ++rank) {
      if (alpha * (1 - max_cosines[rank]) < sorted[rank].distance) continue;
      edges.push_back(indexes[rank]);
      max_cosines[rank] = kSelected;
      simd::gather_cosines(simd::widen_to_query(vectors[indexes[rank]]), vectors,
                           std::span(indexes).subspan(rank + 1), cosines.data() + rank + 1);
      for (std::size_t later = rank + 1; later < sorted.size(); ++later) {
        max_cosines[later] = std::max(max_cosines[later], cosines[later]);
      }
    }
  }
  return edges;
}

}  // namespace kestrel::graph
