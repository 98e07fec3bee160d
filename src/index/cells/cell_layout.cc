#include "index/cells/cell_layout.h"

#include "base/parallel.h"
#include "index/cells/vector_math.h"
#include "index/simd/nearest_columns.h"

namespace kestrel::cells {
namespace {

using Cells = std::vector<graph::Cluster>;

using NodeVectors = std::span<const simd::Int8Vector>;

Vector compute_mean(NodeVectors vectors, std::span<const std::uint32_t> nodes) {
  Column sum = Column::Zero();
  for (const std::uint32_t node : nodes) sum += view_column(normalize_code(vectors[node]));
  return convert_to_vector(sum / nodes.size());
}

// Regions only bound the work of k-means.
constexpr std::size_t kCellsPerRegion = 32;

// Returns the non-empty clusters of about `cluster_size` members.
Cells split_members(std::span<const simd::Int8Vector> vectors,
                    std::span<const std::uint32_t> members, std::size_t cluster_size,
                    std::size_t thread_count) {
  constexpr std::size_t kIterationCount = 6;
  if (members.empty()) return {};
  const std::size_t leader_count = std::clamp<std::size_t>(
      (members.size() + cluster_size / 2) / cluster_size, 1, simd::kMaxColumnCount);
  Cells clusters = graph::split_cluster(vectors, members,
                                        {.leader_count = leader_count,
                                         .iteration_count = kIterationCount,
                                         .thread_count = thread_count});
  std::erase_if(clusters, [](const graph::Cluster& cluster) { return cluster.empty(); });
  return clusters;
}

Cells split_into_cells(NodeVectors vectors, std::span<const std::uint32_t> nodes,
                       const LayoutOptions& options) {
  const Cells regions =
      split_members(vectors, nodes, options.nodes_per_cell * kCellsPerRegion, options.thread_count);
  std::vector<Cells> cells_by_region(regions.size());
  run_in_parallel(options.thread_count, regions.size(), 1, [&](auto index, auto, auto) {
    if (options.stop_token.stop_requested()) return;
    cells_by_region[index] = split_members(vectors, regions[index], options.nodes_per_cell, 1);
  });
  Cells cells;
  for (Cells& part : cells_by_region) std::ranges::move(part, std::back_inserter(cells));
  return cells;
}

std::vector<simd::Int8Vector> compute_directions(NodeVectors vectors, const Cells& cells,
                                                 std::size_t thread_count) {
  std::vector<simd::Int8Vector> directions(cells.size());
  run_in_parallel(thread_count, cells.size(), 1, [&](auto cell, auto, auto) {
    directions[cell] = encode_direction(compute_mean(vectors, cells[cell]));
  });
  return directions;
}

Cells split_directions(std::span<const simd::Int8Vector> directions, std::size_t cluster_size,
                       std::size_t thread_count) {
  return split_members(directions, graph::make_full_cluster(directions.size()), cluster_size,
                       thread_count);
}

// One round of k-means, in which a node chooses among the cells nearest to its group.
Cells refine_cells(NodeVectors vectors, const Cells& cells, const LayoutOptions& options) {
  constexpr std::size_t kCandidateCount = 768;
  const auto directions = compute_directions(vectors, cells, options.thread_count);
  const Cells groups = split_directions(directions, kCellsPerRegion, options.thread_count);
  Cells targets_by_cell(cells.size());
  run_in_parallel(options.thread_count, groups.size(), 1, [&](auto group, auto, auto) {
    if (options.stop_token.stop_requested()) return;
    std::vector<float> cosines(cells.size());
    simd::compute_cosines(simd::widen_to_query(graph::compute_centroid(directions, groups[group])),
                          directions.data(), kDimension, cells.size(), cosines.data());
    for (const std::uint32_t cell : groups[group]) cosines[cell] += 2;
    graph::Cluster candidates = graph::make_full_cluster(cells.size());
    const std::size_t count = std::min(kCandidateCount, cells.size());
    std::ranges::nth_element(candidates, candidates.begin() + count - 1, std::greater(),
                             [&](std::uint32_t cell) { return std::pair(cosines[cell], cell); });
    candidates.resize(count);
    const auto columns = graph::gather_vectors(directions, candidates);
    graph::Cluster nodes;
    for (const std::uint32_t cell : groups[group])
      std::ranges::copy(cells[cell], std::back_inserter(nodes));
    std::vector<simd::NearestColumns> nearest(nodes.size());
    simd::find_nearest_columns(graph::gather_vectors(vectors, nodes), columns, nearest.data());
    auto next_result = nearest.begin();
    for (const std::uint32_t cell : groups[group]) {
      for (std::size_t rank = 0; rank < cells[cell].size(); ++rank)
        targets_by_cell[cell].push_back(candidates[next_result++->get_column(0)]);
    }
  });
  Cells refined(cells.size());
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    for (std::size_t rank = 0; rank < targets_by_cell[cell].size(); ++rank)
      refined[targets_by_cell[cell][rank]].push_back(cells[cell][rank]);
  }
  std::erase_if(refined, [](const graph::Cluster& cell) { return cell.empty(); });
  return refined;
}

void add_groups(NodeVectors vectors, Cells cells, const LayoutOptions& options, bool holds_outliers,
                std::vector<GroupLayout>& groups) {
  const Cells cells_by_group =
      split_directions(compute_directions(vectors, cells, options.thread_count),
                       options.cells_per_group, options.thread_count);
  const std::size_t first_group = groups.size();
  groups.resize(first_group + cells_by_group.size(), {.holds_outliers = holds_outliers});
  run_in_parallel(options.thread_count, cells_by_group.size(), 1, [&](auto rank, auto, auto) {
    for (const std::uint32_t cell : cells_by_group[rank])
      groups[first_group + rank].cells.push_back(
          {compute_mean(vectors, cells[cell]), std::move(cells[cell])});
  });
}

// Removes and returns the nodes whose squared distance from their cell's or their group's mean most
// exceeds the usual one there. Their gaps would be larger by that excess.
graph::Cluster extract_outliers(NodeVectors vectors, std::vector<GroupLayout>& groups,
                                std::size_t thread_count) {
  std::vector<float> excesses(vectors.size());
  run_in_parallel(thread_count, groups.size(), 1, [&](auto group, auto, auto) {
    const auto raise_excesses = [&](const graph::Cluster& nodes) {
      const Vector mean = compute_mean(vectors, nodes);
      const float usual_distance = 1 - view_column(mean).squaredNorm();
      for (const std::uint32_t node : nodes) {
        const float excess =
            (view_column(normalize_code(vectors[node])) - view_column(mean)).squaredNorm() -
            usual_distance;
        if (excess > kMinOutlierExcess * usual_distance)
          excesses[node] = std::max(excesses[node], excess);
      }
    };
    graph::Cluster nodes;
    for (const CellLayout& cell : groups[group].cells) {
      raise_excesses(cell.nodes);
      std::ranges::copy(cell.nodes, std::back_inserter(nodes));
    }
    raise_excesses(nodes);
  });
  std::size_t node_count = 0;
  for (const GroupLayout& group : groups) {
    for (const CellLayout& cell : group.cells) node_count += cell.nodes.size();
  }
  if (node_count == 0) return {};
  std::vector<float> reordered_excesses = excesses;
  const float max_excess =
      find_quantile(reordered_excesses, 1 - get_max_outlier_count(node_count) / vectors.size());
  graph::Cluster outliers;
  const auto is_outlier = [&](std::uint32_t node) { return excesses[node] > max_excess; };
  for (GroupLayout& group : groups) {
    for (CellLayout& cell : group.cells) {
      std::ranges::copy_if(cell.nodes, std::back_inserter(outliers), is_outlier);
      std::erase_if(cell.nodes, is_outlier);
    }
    std::erase_if(group.cells, [](const CellLayout& cell) { return cell.nodes.empty(); });
  }
  std::erase_if(groups, [](const GroupLayout& group) { return group.cells.empty(); });
  return outliers;
}

}  // namespace

void separate_outliers(NodeVectors vectors, std::vector<GroupLayout>& groups,
                       const LayoutOptions& options) {
  const graph::Cluster outliers = extract_outliers(vectors, groups, options.thread_count);
  add_groups(vectors, split_into_cells(vectors, outliers, options), options, true, groups);
}

std::vector<GroupLayout> arrange_cells(NodeVectors vectors, std::span<const std::uint32_t> nodes,
                                       const LayoutOptions& options) {
  Cells cells = split_into_cells(vectors, nodes, options);
  for (std::size_t round = 0; round < options.refinement_count; ++round)
    cells = refine_cells(vectors, cells, options);
  std::vector<GroupLayout> groups;
  add_groups(vectors, std::move(cells), options, false, groups);
  if (options.separates_outliers) separate_outliers(vectors, groups, options);
  if (options.stop_token.stop_requested()) groups.clear();
  return groups;
}

}  // namespace kestrel::cells
