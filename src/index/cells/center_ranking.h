// The group and cell stages of one search. Each admits a centroid if its radius reaches a ball, and
// if its gap is small enough. Not thread-safe.
#pragma once

#include "index/cells/cell_index.h"
#include "index/cells/cell_query.h"
#include "index/cells/prefetch.h"

namespace kestrel::cells {

struct RankedCenter {
  float squared_distance;  // From the query.
  std::uint32_t index;
};

// Returns the squared distance from which the gap of a centroid is measured. A stage admits the
// centroid if the gap is at most its factor times ball.gap_unit.
//
// A node lies in the cell of its nearest centroid. So if it is in the ball, its cell's squared
// distance exceeds any other's by at most 2 * ball.distance times the distance of the two
// centroids. The factor stands for the latter, times a cosine. With a factor of 1, only radii
// exclude a cell.
//
// The ball raises the base if a filter has excluded the nearest cells. The centroid's own radius
// raises it if those are much tighter than this one.
inline float get_gap_origin(float base_distance, float mean_squared_radius, const Ball& ball) {
  const float squared_distance = ball.distance * ball.distance;
  return std::max({base_distance, squared_distance, mean_squared_radius + squared_distance / 2});
}

inline float get_max_gap(const Ball& ball, Stage stage) {
  return ball.factors[stage] < 1 ? ball.factors[stage] * ball.gap_unit : HUGE_VALF;
}

// Returns the highest squared distance at which `stage` admits a centroid with that radius.
inline float get_center_limit(float base_distance, const Ball& ball, Stage stage,
                              float mean_squared_radius = 0) {
  return get_gap_origin(base_distance, mean_squared_radius, ball) + get_max_gap(ball, stage);
}

// Unlike simd::quantize_query, it keeps the basis.
simd::Int16Query encode_query(const Vector& query);

inline constexpr auto is_nearer = [](RankedCenter left, RankedCenter right) {
  return left.squared_distance != right.squared_distance
             ? left.squared_distance < right.squared_distance
             : left.index < right.index;
};

// The group or the cell stage, for the union of the balls.
class CenterTest {
 public:
  CenterTest(const CentroidTable& table, float base_distance, const Balls& balls, Stage stage)
      : shapes_(table.shapes.data()) {
    for (const Ball& ball : balls) {
      const float max_gap = get_max_gap(ball, stage);
      limit_ = std::max(limit_, get_gap_origin(base_distance, 0, ball) + max_gap);
      max_excess_ = std::max(max_excess_, ball.distance * ball.distance / 2 + max_gap);
      ball_distance_ = std::max(ball_distance_, ball.distance);
    }
  }

  bool admits_center(RankedCenter center) const {
    const float reach = ball_distance_ + CellIndex::load_shared(shapes_[center.index].max_radius);
    const float limit = std::max(
        limit_, CellIndex::load_shared(shapes_[center.index].mean_squared_radius) + max_excess_);
    return center.squared_distance <= std::min(limit, reach * reach);
  }

 private:
  const CentroidShape* shapes_;
  float limit_ = 0;
  float max_excess_ = 0;  // Over the mean squared radius.
  float ball_distance_ = 0;
};

[[gnu::always_inline]] inline void prefetch_cells(const CellIndex& data, RankedCenter center) {
  const Group& group = data.groups[center.index];
  prefetch_elements(&data.cell_centroids.codes[group.first_cell], group.cell_count);
  prefetch_elements(&data.cell_centroids.shapes[group.first_cell], group.cell_count);
}

// The distances from one query to all groups, and to the cells of the nearest ones.
class CenterRanking {
 public:
  // Borrows `data`.
  CenterRanking(const CellIndex& data, const Vector& query);

  template <typename Visit>
  void visit_cells(RankedCenter center, Visit visit) {
    const Group& group = data_.groups[center.index];
    cell_distances_.resize(std::max<std::size_t>(cell_distances_.size(), group.cell_count));
    data_.cell_centroids.compute_distances(query_, group.first_cell, group.cell_count,
                                           cell_distances_.data());
    for (std::uint32_t rank = 0; rank < group.cell_count; ++rank)
      visit(RankedCenter{cell_distances_[rank], group.first_cell + rank});
  }

  void limit_bases(const BaseDistances& max_distances) {
    std::ranges::transform(base_distances, max_distances, base_distances.begin(), std::ranges::min);
  }

  // The distance of a near group is infinite.
  RankedCenter get_far_group(std::uint32_t group) const { return {group_distances_[group], group}; }

  // Only radii exclude outliers.
  CenterTest make_test(RankedCenter group, const Balls& balls, Stage stage) const {
    return {stage == kGroupStage ? data_.group_centroids : data_.cell_centroids,
            get_base_distance(group, stage), balls, stage};
  }
  float get_base_distance(RankedCenter group, Stage stage) const {
    return data_.groups[group.index].holds_outliers != 0 ? HUGE_VALF : base_distances[stage];
  }

  std::vector<RankedCenter> near_cells;
  BaseDistances base_distances = {HUGE_VALF, HUGE_VALF};

 private:
  const CellIndex& data_;
  simd::Int16Query query_;
  std::vector<float> group_distances_;
  std::vector<float> cell_distances_;
};

}  // namespace kestrel::cells
