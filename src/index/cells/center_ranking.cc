#include "index/cells/center_ranking.h"

#include "index/cells/vector_math.h"

namespace kestrel::cells {

simd::Int16Query encode_query(const Vector& query) {
  constexpr float kMaxComponent = 32'000;
  const float scale = kMaxComponent / view_column(query).cwiseAbs().maxCoeff();
  simd::Int16Query encoded;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    encoded.components[axis] = static_cast<std::int16_t>(std::lrint(query[axis] * scale));
  encoded.inverse_norm = 1 / (scale * view_column(query).norm());
  return encoded;
}

CenterRanking::CenterRanking(const CellIndex& data, const Vector& query)
    : data_(data), query_(encode_query(query)), group_distances_(data.groups.size()) {
  data.group_centroids.compute_distances(query_, 0, data.groups.size(), group_distances_.data());
  std::vector<RankedCenter> nearest;
  nearest.reserve(data.near_group_count);
  for (std::uint32_t group = 0; group < data.groups.size(); ++group) {
    const RankedCenter center{group_distances_[group], group};
    if (nearest.size() == data.near_group_count && !is_nearer(center, nearest.back())) continue;
    if (data.groups[group].holds_outliers != 0) continue;
    if (nearest.size() == data.near_group_count) nearest.pop_back();
    nearest.insert(std::ranges::upper_bound(nearest, center, is_nearer), center);
  }
  if (nearest.empty()) return;
  for (const RankedCenter group : nearest) prefetch_cells(data, group);
  for (const RankedCenter group : nearest) {
    visit_cells(group, [&](RankedCenter cell) { near_cells.push_back(cell); });
    group_distances_[group.index] = HUGE_VALF;
  }
  const auto base_cell = near_cells.begin() + std::min(data.base_cell_rank, near_cells.size() - 1);
  std::ranges::nth_element(near_cells, base_cell, is_nearer);
  base_distances = {nearest[0].squared_distance, base_cell->squared_distance};
}

}  // namespace kestrel::cells
