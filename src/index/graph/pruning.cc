#include "index/graph/pruning.h"

#include <algorithm>

namespace kestrel::graph {
namespace {

// A candidate is redundant if a selected edge is nearer to it than the owner is, by this factor.
// A first pass with factor 1 reserves slots for long edges.
constexpr float kAlpha = 1.2F;
// The share of max_degree that a node gets if there are enough candidates.
constexpr float kMinDegreeShare = 0.5F;
// Bounds the work for a node that very many others point to.
constexpr std::size_t kMaxCandidateCount = 512;

// Moves the candidates that no nearer one makes redundant from `sorted` to `edges`.
void select_edges(const simd::Int8Vector* vectors, std::size_t max_degree,
                  std::vector<ScoredNode>& sorted, std::vector<std::uint32_t>& edges) {
  constexpr float kSelected = 2;
  const std::size_t count = sorted.size();
  std::array<std::uint32_t, kMaxCandidateCount> indexes;
  std::array<float, kMaxCandidateCount> cosines;
  std::array<float, kMaxCandidateCount> max_cosines;  // To a selected candidate of lower rank.
  std::ranges::transform(sorted, indexes.begin(), &ScoredNode::index);
  std::fill_n(max_cosines.begin(), count, -2);
  for (const float alpha : {1.0F, kAlpha}) {
    for (std::size_t rank = 0; rank < count && edges.size() < max_degree; ++rank) {
      if (alpha * (1 - max_cosines[rank]) < sorted[rank].distance) continue;
      edges.push_back(indexes[rank]);
      max_cosines[rank] = kSelected;
      simd::gather_cosines(simd::widen_to_query(vectors[indexes[rank]]), vectors,
                           std::span(indexes).first(count).subspan(rank + 1),
                           cosines.data() + rank + 1);
      for (std::size_t later = rank + 1; later < count; ++later) {
        max_cosines[later] = std::max(max_cosines[later], cosines[later]);
      }
    }
  }
  std::size_t remaining_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    if (max_cosines[rank] != kSelected) sorted[remaining_count++] = sorted[rank];
  }
  sorted.resize(remaining_count);
}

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

  std::vector<std::uint32_t> edges;
  edges.reserve(max_degree);
  // A hub, such as the original among its re-encoded copies, makes every other candidate redundant,
  // but has too few edges to lead to them all. So the rule is applied again without the selected.
  do {
    select_edges(vectors, max_degree, sorted, edges);
  } while (edges.size() < kMinDegreeShare * max_degree && !sorted.empty());
  return edges;
}

}  // namespace kestrel::graph
