#include "cell_scan/edge_index.h"

#include "base/parallel.h"

namespace kestrel::cell_scan {
namespace {

constexpr std::size_t kCandidateScale = 3;
constexpr std::size_t kBuildChunkSize = 1024;
constexpr std::size_t kFirstBatchSize = 4;
constexpr std::size_t kMaxBatchSize = 4096;
constexpr std::size_t kScoredTargetsPerNode = 6;
constexpr std::size_t kEdgeNodesPerRound = 14;

// Prefers the candidates that are nearer to `owner` than to every edge chosen before them, which
// point in different directions. The nearest of the others, and then loops, fill the remainder.
Indexes select_edges(const NodeSet& set, std::uint32_t owner, const Indexes& candidates,
                     std::size_t edge_count) {
  const simd::Int16Query owner_query = simd::widen_to_query(set.centroids[owner]);
  std::vector<std::pair<float, std::uint32_t>> ranked;
  for (const std::uint32_t index : candidates) {
    if (index == owner) continue;
    ranked.emplace_back(simd::compute_cosine(owner_query, set.centroids[index]), index);
  }
  std::ranges::sort(ranked, std::greater());
  ranked.erase(std::unique(ranked.begin(), ranked.end()), ranked.end());
  Indexes edges;
  Indexes redundant_edges;
  std::vector<float> cosines;
  for (const auto& [cosine, index] : ranked) {
    if (edges.size() == edge_count) break;
    cosines.resize(edges.size());
    simd::gather_cosines(simd::widen_to_query(set.centroids[index]), set.centroids.data(), edges,
                         cosines.data());
    const bool is_redundant = !edges.empty() && std::ranges::max(cosines) > cosine;
    (is_redundant ? redundant_edges : edges).push_back(index);
  }
  edges.insert(edges.end(), redundant_edges.begin(), redundant_edges.end());
  edges.resize(edge_count, owner);
  return edges;
}

}  // namespace

CodedLists build_coded_edges(const NodeSet& set, const CellIndex& cells, std::size_t edge_count,
                             const EncodingOptions& options) {
  const std::vector<Vector> points = set.list_rotated_centroids();
  std::vector<Indexes> lists(points.size());
  const auto select_forward_edges = [&](std::size_t begin, std::size_t end, std::size_t) {
    CellSearch search(cells);
    for (std::size_t index = begin; index < end; ++index) {
      search.start_search(points[index]);
      const Candidates& nearest = search.take_nearest_nodes(kCandidateScale);
      const Indexes candidates(nearest.indexes.begin(), nearest.indexes.begin() + nearest.count);
      lists[index] = select_edges(set, index, candidates, edge_count);
    }
  };
  run_in_parallel(options.thread_count, points.size(), kBuildChunkSize, select_forward_edges);
  for (std::size_t index = 0; index < lists.size(); ++index) {
    for (std::size_t rank = 0; rank < edge_count; ++rank)
      lists[lists[index][rank]].push_back(index);
  }
  run_in_parallel(options.thread_count, points.size(), 1, [&](std::size_t index, auto, auto) {
    lists[index] = select_edges(set, index, lists[index], edge_count);
  });
  return CodedLists::encode(points, points, lists, options);
}

void EdgeSearch::run_search(const Vector& query, Candidates& entry_nodes,
                            const SearchFactors& factors, NodeSearch& search) {
  scanner_.set_query(query);
  frontier_.count = 0;
  targets_.count = 0;
  Candidates& batch = entry_nodes;
  for (std::size_t batch_size = kFirstBatchSize; batch.count + frontier_.count + targets_.count > 0;
       batch_size = std::min(batch_size * 3 / 2, kMaxBatchSize)) {
    search.score_nodes(batch);
    for (std::size_t rank = 0; rank < batch.count; ++rank) {
      frontier_.add_candidate(batch.distances[rank], batch.indexes[rank]);
    }
    search.open_nodes(factors.radius_weight, kEdgeNodesPerRound);
    const float node_bound = factors.node * search.get_bound();
    frontier_.take_nearest(batch_size, factors.expansion * search.get_bound(), batch);
    scanner_.scan_lists(batch, node_bound, targets_);
    targets_.take_nearest(kScoredTargetsPerNode * batch_size, node_bound, batch);
    scanner_.resolve_slots(batch);
  }
  search.open_nodes(factors.radius_weight);
}

}  // namespace kestrel::cell_scan
