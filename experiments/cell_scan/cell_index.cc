#include "cell_scan/cell_index.h"

#include "index/cold/encoding/clustering.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cell_scan {
namespace {

constexpr std::size_t kCellsPerCluster = 48;
// What one unit of `scale` takes.
constexpr std::size_t kClustersPerRound = 8;
constexpr std::size_t kCellsPerRound = 24;
constexpr std::size_t kNodesPerRound = 32;
constexpr std::size_t kOpenedNodesPerRound = 14;
constexpr std::size_t kMaxScale = 2048;

struct Partitioning {
  std::vector<Indexes> lists;
  std::vector<Vector> means;
};

// `directions` has the direction of each of `points`, before their rotation.
Partitioning partition_points(std::span<const Vector> points,
                              std::span<const simd::Int8Vector> directions, std::size_t list_size,
                              std::size_t thread_count) {
  std::vector<ProductId> distinct_ids(points.size());
  std::iota(distinct_ids.begin(), distinct_ids.end(), 0);
  const cold::Clustering clustering =
      cold::cluster_vectors(directions, distinct_ids, list_size, thread_count);
  const cold::Buckets buckets(clustering.cell_indexes, clustering.cell_count);
  Partitioning result;
  for (std::size_t bucket = 0; bucket < buckets.get_bucket_count(); ++bucket) {
    const auto members = buckets.get_members(bucket);
    if (members.empty()) continue;
    result.lists.emplace_back(members.begin(), members.end());
    Vector& mean = result.means.emplace_back();
    for (const auto member : members) {
      cold::add_scaled_vector(points[member], 1.0F / members.size(), mean);
    }
  }
  return result;
}

std::vector<Indexes> order_by_slot(const CodedLists& parents, std::span<const Indexes> lists) {
  std::vector<Indexes> ordered;
  for (const std::uint32_t index : parents.point_indexes) {
    ordered.push_back(index == kUnusedSlot ? Indexes() : lists[index]);
  }
  return ordered;
}

}  // namespace

CellIndex::CellIndex(const NodeSet& set, std::size_t cell_size, const EncodingOptions& options) {
  const std::size_t thread_count = options.thread_count;
  const std::vector<Vector> points = set.list_rotated_centroids();
  const Partitioning by_cell = partition_points(points, set.centroids, cell_size, thread_count);
  std::vector<simd::Int8Vector> cell_directions;
  cell_directions.reserve(by_cell.lists.size());
  for (const Indexes& members : by_cell.lists) {
    cell_directions.push_back(
        simd::quantize_vector(cold::compute_mean_vector(set.centroids, members)));
  }
  const Partitioning by_cluster =
      partition_points(by_cell.means, cell_directions, kCellsPerCluster, thread_count);

  // A level is coded against its decoded parents, whose distances a search has just estimated.
  Indexes all_clusters(by_cluster.lists.size());
  std::iota(all_clusters.begin(), all_clusters.end(), 0);
  const Vector origin{};
  std::vector<Vector> decoded_clusters;
  std::vector<Vector> decoded_cells;
  clusters = CodedLists::encode(by_cluster.means, {&origin, 1}, {&all_clusters, 1},
                                {.subspace_count = 64}, &decoded_clusters);
  cells =
      CodedLists::encode(by_cell.means, decoded_clusters, order_by_slot(clusters, by_cluster.lists),
                         {.subspace_count = 32, .thread_count = thread_count}, &decoded_cells);
  nodes = CodedLists::encode(points, decoded_cells, order_by_slot(cells, by_cell.lists), options);
}

void CellSearch::start_search(const Vector& query) {
  for (Level* level : {&clusters_, &cells_, &nodes_}) {
    level->scanner.set_query(query);
    level->pending.count = 0;
  }
  taken_.count = 0;
  taken_.add_candidate(compute_dot_product(query, query), 0);
  clusters_.scanner.scan_lists(taken_, kInfinity, clusters_.pending);
}

Candidates& CellSearch::take_nearest_nodes(std::size_t scale) {
  clusters_.pending.take_nearest(kClustersPerRound * scale, kInfinity, taken_);
  cells_.scanner.scan_lists(taken_, kInfinity, cells_.pending);
  cells_.pending.take_nearest(kCellsPerRound * scale, kInfinity, taken_);
  nodes_.scanner.scan_lists(taken_, kInfinity, nodes_.pending);
  nodes_.pending.take_nearest(kNodesPerRound * scale, kInfinity, taken_);
  nodes_.scanner.resolve_slots(taken_);
  return taken_;
}

void CellSearch::finish_search(const SearchFactors& factors, NodeSearch& search) {
  for (std::size_t scale = 1; search.get_bound() == kInfinity && scale <= kMaxScale; scale *= 2) {
    search.score_nodes(take_nearest_nodes(scale));
    search.open_nodes(factors.radius_weight, kOpenedNodesPerRound * scale);
  }
  // The first two rounds tighten the bound before the last one does most of the work.
  for (const float share : {0.8F, 0.9F, 1.0F}) {
    const float cluster_bound = factors.cluster * search.get_bound();
    const float cell_bound = factors.expansion * search.get_bound();
    const float node_bound = factors.node * search.get_bound();
    clusters_.pending.take_below(share * cluster_bound, cluster_bound, taken_);
    cells_.scanner.scan_lists(taken_, cell_bound, cells_.pending);
    cells_.pending.take_below(share * cell_bound, cell_bound, taken_);
    nodes_.scanner.scan_lists(taken_, node_bound, nodes_.pending);
    nodes_.pending.take_below(share * node_bound, node_bound, taken_);
    nodes_.scanner.resolve_slots(taken_);
    search.score_nodes(taken_);
    search.open_nodes(factors.radius_weight, share < 1 ? kOpenedNodesPerRound : SIZE_MAX);
  }
}

}  // namespace kestrel::cell_scan
