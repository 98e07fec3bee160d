#include "designs.h"

#include "base/lease.h"
#include "index/graph/bulk_linker.h"
#include "index/graph/graph_walk.h"
#include "index/hot/calibration.h"
#include "index/hot/candidate_queue.h"

namespace kestrel::hot_designs {
namespace {

// `get_limits` is called before each step.
template <typename GetLimits>
std::size_t walk_graph(hot::RowMatcher& matcher, std::size_t beam_width, GetLimits get_limits) {
  const Lease<graph::GraphWalk> walk;
  hot::CandidateQueue queue(matcher, walk->get_prefetch_batch());
  walk->start_search(matcher.get_data().graph, 0, matcher.get_components(), beam_width,
                     get_limits());
  for (bool is_active = true; is_active;) {
    is_active = walk->run_step();
    for (const graph::ReachedNode& node : walk->get_reached_nodes()) {
      queue.add_node(node.index, node.distance);
    }
    is_active = queue.run_step(-1) || is_active || walk->resume_search();
    walk->set_limits(get_limits());
  }
  return walk->get_distance_count() + queue.get_member_count();
}

}  // namespace

std::unique_ptr<hot::IndexData> build_ungrouped_index(std::span<const ImageRow> rows,
                                                      std::size_t thread_count) {
  auto data = std::make_unique<hot::IndexData>();
  for (const ImageRow& row : rows) {
    const simd::FineVector vector = simd::quantize_finely(row.vector);
    const simd::Int8Vector code = simd::get_coarse_code(vector);
    const std::optional<hot::VectorId> existing = data->find_vector(code);
    data->add_row(row, existing ? *existing : hot::VectorId{data->add_node({.vector = code}), 0},
                  vector);
  }
  graph::link_all_nodes(data->graph, thread_count);
  hot::calibrate_index(*data, thread_count);
  return data;
}

std::size_t search_with_fixed_beam(hot::RowMatcher& matcher, std::size_t beam_width) {
  return walk_graph(matcher, beam_width, [] { return graph::WalkLimits(); });
}

std::size_t search_with_full_radius(hot::RowMatcher& matcher, float margin) {
  constexpr std::size_t kBeamWidth = 12;
  return walk_graph(matcher, kBeamWidth, [&] {
    return graph::WalkLimits{
        .bound = matcher.get_distance_bound(),
        .margin = margin,
        .radius_weight = 1,
        .max_radius = graph::decode_length(matcher.get_data().get_bottom_layer().max_radius)};
  });
}

CellIndex::CellIndex(const hot::IndexData& data, std::size_t thread_count) {
  const auto vectors = data.get_bottom_layer().vectors.get_span();
  add_cells(vectors, graph::make_full_cluster(vectors.size()), thread_count);
}

void CellIndex::add_cells(std::span<const simd::Int8Vector> vectors, graph::Cluster members,
                          std::size_t thread_count) {
  constexpr std::size_t kMeanCellSize = 256;
  constexpr std::size_t kMaxBranchCount = 64;
  if (members.empty()) return;
  if (members.size() < 2 * kMeanCellSize) {
    centroids_.push_back(graph::compute_centroid(vectors, members));
    cells_.push_back(std::move(members));
    return;
  }
  const graph::SplitOptions options{
      .leader_count = std::min(kMaxBranchCount, members.size() / kMeanCellSize),
      .iteration_count = 6,
      .thread_count = thread_count};
  for (graph::Cluster& part : graph::split_cluster(vectors, members, options)) {
    add_cells(vectors, std::move(part), thread_count);
  }
}

std::size_t CellIndex::search_cells(hot::RowMatcher& matcher, std::size_t cell_count) const {
  constexpr float kRadiusWeight = 0.5F;
  const graph::Layer& layer = matcher.get_data().get_bottom_layer();
  std::vector<float> cosines(centroids_.size());
  simd::compute_cosines(matcher.get_components(), centroids_.data(), sizeof(simd::Int8Vector),
                        centroids_.size(), cosines.data());
  graph::Cluster order = graph::make_full_cluster(cells_.size());
  cell_count = std::min(cell_count, order.size());
  std::ranges::partial_sort(order, order.begin() + cell_count, std::greater(),
                            [&](std::uint32_t cell) { return cosines[cell]; });
  simd::PrefetchBatch prefetches;
  hot::CandidateQueue queue(matcher, prefetches);
  std::size_t distance_count = centroids_.size();
  for (const std::uint32_t cell : std::span(order).first(cell_count)) {
    const graph::Cluster& members = cells_[cell];
    cosines.resize(members.size());
    simd::gather_cosines(matcher.get_components(), layer.vectors.data(), members, cosines.data());
    distance_count += members.size();
    for (std::size_t rank = 0; rank < members.size(); ++rank) {
      const float distance = graph::convert_to_length(cosines[rank]);
      const float radius = graph::decode_length(layer.nodes[members[rank]].radius);
      if (distance - kRadiusWeight * radius <= matcher.get_distance_bound()) {
        queue.add_node(members[rank], distance);
      }
    }
    queue.offer_all_rows();
  }
  return distance_count + queue.get_member_count();
}

}  // namespace kestrel::hot_designs
