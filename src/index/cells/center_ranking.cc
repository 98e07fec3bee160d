#include "index/cells/center_ranking.h"

#include <numeric>

#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

// Unlike simd::quantize_query, it keeps the basis. The query need not have unit length.
simd::Int16Query encode_query(const Vector& query) {
  constexpr float kMaxComponent = 32'000;
  const float scale = kMaxComponent / std::max(view_column(query).cwiseAbs().maxCoeff(), 1e-20F);
  simd::Int16Query encoded;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    encoded.components[axis] =
        static_cast<std::int16_t>(query[axis] * scale + std::copysign(0.5F, query[axis]));
  encoded.inverse_norm = 1 / scale;
  return encoded;
}

// Returns the `count` nearest of the `centers` that `is_eligible` accepts, in ascending order.
std::vector<RankedCenter> select_nearest(std::span<const RankedCenter> centers, std::size_t count,
                                         const auto& is_eligible) {
  std::vector<RankedCenter> nearest;
  nearest.reserve(count);
  float max_distance = HUGE_VALF;
  for (const RankedCenter center : centers) {
    if (center.squared_distance >= max_distance || !is_eligible(center.index)) continue;
    if (nearest.size() < count) nearest.emplace_back();
    auto position = nearest.end() - 1;
    for (; position != nearest.begin() && position[-1].squared_distance > center.squared_distance;
         --position)
      *position = position[-1];
    *position = center;
    if (nearest.size() == count) max_distance = nearest.back().squared_distance;
  }
  return nearest;
}

}  // namespace

float GapBase::get_distance(const Ball& ball) const {
  // Between a hit's offset from its centroid and the query's.
  constexpr float kCosine = 0.5F;
  const float squared_height =
      ball.distance * ball.distance - radius * radius * (1 - kCosine * kCosine);
  const float cell_distance = radius * kCosine + std::sqrt(std::max(squared_height, 0.0F));
  return std::min(distance, std::max(max_distance, cell_distance * cell_distance));
}

CenterLimits make_center_limits(GapBase base, const Ball& ball, Stage stage) {
  const float max_gap = get_max_gap(ball, stage) + base.extra_factor * ball.gap_unit;
  return {ball.distance, get_gap_origin(base.get_distance(ball), 0, ball) + max_gap,
          ball.min_excess + max_gap};
}

CenterLimits make_center_limits(GapBase base, const Balls& balls, Stage stage) {
  CenterLimits limits{};
  for (const Ball& ball : balls) {
    const CenterLimits own = make_center_limits(base, ball, stage);
    limits = {std::max(limits.distance, own.distance), std::max(limits.limit, own.limit),
              std::max(limits.max_excess, own.max_excess)};
  }
  return limits;
}

// A comparison sort would mispredict several branches per element.
void sort_roughly(std::vector<RankedCenter>& centers) {
  constexpr std::size_t kBucketCount = 64;
  if (centers.size() < 2) return;
  float min_distance = HUGE_VALF;
  float max_distance = -HUGE_VALF;
  for (const RankedCenter center : centers) {
    min_distance = std::min(min_distance, center.squared_distance);
    max_distance = std::max(max_distance, center.squared_distance);
  }
  const float scale = (kBucketCount - 1) / std::max(max_distance - min_distance, 1e-9F);
  const auto get_bucket = [&](RankedCenter center) {
    return static_cast<std::uint32_t>((center.squared_distance - min_distance) * scale);
  };
  std::array<std::uint32_t, kBucketCount + 1> offsets{};
  for (const RankedCenter center : centers) ++offsets[get_bucket(center) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<RankedCenter> sorted(centers.size());
  for (const RankedCenter center : centers) sorted[offsets[get_bucket(center)]++] = center;
  centers = std::move(sorted);
}

CenterRanking::CenterRanking(const CellIndex& index, const Vector& query,
                             const BaseDistances& max_base_distances)
    : far_groups(index.groups.size() + kListPadding),
      index_(index),
      max_base_distances_(max_base_distances),
      query_(encode_query(query)),
      indexes_(far_groups.size()) {
  std::iota(indexes_.begin(), indexes_.end(), 0);
  far_groups.resize(kernels_.select_centers(query_, index.group_centroids.data(), indexes_.data(),
                                            index.groups.size(), kNoLimits, far_groups.data()));
  KESTREL_CHECK(far_groups.size() == index.groups.size(), "a distance is not a number");
  near_groups = select_nearest(far_groups, index.near_group_count, [&](std::uint32_t group) {
    return index.groups[group].holds_outliers == 0;
  });
  if (near_groups.empty()) return;
  for (const RankedCenter group : near_groups) far_groups[group.index].squared_distance = HUGE_VALF;
  select_cells(near_groups, kNoLimits, near_cells);
  const auto nearest_cells =
      select_nearest(near_cells, index.base_cell_rank + 1, [](auto) { return true; });
  base_distances = {near_groups[0].squared_distance, nearest_cells.back().squared_distance};
  base_radii_ = {std::sqrt(index.group_centroids[near_groups[0].index].mean_squared_radius),
                 std::sqrt(index.cell_centroids[nearest_cells.back().index].mean_squared_radius)};
}

std::size_t CenterRanking::select_cells(std::span<const RankedCenter> groups,
                                        const CenterLimits& limits,
                                        std::vector<RankedCenter>& cells) {
  std::size_t count = 0;
  for (const RankedCenter group : groups) count += index_.groups[group.index].cell_count;
  indexes_.resize(std::max(indexes_.size(), count + kListPadding));
  std::uint32_t* end = indexes_.data();
  for (const RankedCenter center : groups) {
    const Group group = index_.groups[center.index];
    // Most groups take one step, so the branch is predictable.
    for (std::uint32_t begin = 0; begin < group.cell_count; begin += kListPadding)
      std::iota(end + begin, end + begin + kListPadding, group.first_cell + begin);
    end += group.cell_count;
  }
  cells.resize(count + kListPadding);
  cells.resize(kernels_.select_centers(query_, index_.cell_centroids.data(), indexes_.data(), count,
                                       limits, cells.data()));
  return count;
}

std::vector<RankedCenter> CenterRanking::select_groups(bool holds_outliers,
                                                       const CenterLimits& limits) const {
  std::vector<RankedCenter> groups(far_groups.size());
  const Group* const all_groups = index_.groups.data();
  const Centroid* const centroids = index_.group_centroids.data();
  std::size_t count = 0;
  for (const RankedCenter group : far_groups) {
    if ((all_groups[group.index].holds_outliers != 0) != holds_outliers) continue;
    groups[count] = group;
    count += static_cast<std::size_t>(
        limits.admits_center(group.squared_distance, centroids[group.index]));
  }
  groups.resize(count);
  return groups;
}

float CenterRanking::measure_cell(std::uint32_t cell) const {
  const std::array<std::uint32_t, 1 + kListPadding> indexes = {cell};
  std::array<RankedCenter, 1 + kListPadding> centers{};
  kernels_.select_centers(query_, index_.cell_centroids.data(), indexes.data(), 1, kNoLimits,
                          centers.data());
  return centers[0].squared_distance;
}

}  // namespace kestrel::cells
