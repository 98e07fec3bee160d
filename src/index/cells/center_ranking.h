// The group and cell stages of one search. Each admits a centroid if its radius reaches a ball, and
// if its gap is small enough. Not thread-safe.
#pragma once

#include "index/cells/cell_index.h"
#include "index/cells/cell_query.h"
#include "index/cells/stop_rule.h"

namespace kestrel::cells {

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
  return std::max({base_distance, squared_distance, mean_squared_radius + ball.min_excess});
}

inline float get_max_gap(const Ball& ball, Stage stage) {
  return ball.factors[stage] < 1 ? ball.factors[stage] * ball.gap_unit : HUGE_VALF;
}

inline constexpr CenterLimits kNoLimits{HUGE_VALF, HUGE_VALF, HUGE_VALF};

// Added to the factors for groups and cells of outliers, which few probes reach.
inline constexpr float kOutlierFactor = 0.15F;

// The base distance of a stage, for one kind of group.
struct GapBase {
  // Another partition's base replaces this index's as far as the hits are expected there. It does
  // not fall below the distance of a cell of this radius that has photos in the ball: a tight
  // cluster lies wholly beyond the ball's surface, and may still hold all hits.
  float get_distance(const Ball& ball) const;

  float distance;
  float max_distance = HUGE_VALF;  // See CellQuery::max_base_distances.
  float radius = 0;                // The root mean square, around the centroid at `distance`.
  float extra_factor = 0;
};

CenterLimits make_center_limits(GapBase base, const Ball& ball, Stage stage);
// For the union of the balls.
CenterLimits make_center_limits(GapBase base, const Balls& balls, Stage stage);

// Orders `centers` by ascending distance, except within 1/64 of their range.
void sort_roughly(std::vector<RankedCenter>& centers);

// The distances from one query to all groups, and to the cells of the nearest ones.
class CenterRanking {
 public:
  // Borrows `index`.
  CenterRanking(const CellIndex& index, const Vector& query,
                const BaseDistances& max_base_distances = {HUGE_VALF, HUGE_VALF});

  // Replaces `cells` by those of `groups` that `limits` admits. Returns the number of all their
  // cells.
  std::size_t select_cells(std::span<const RankedCenter> groups, const CenterLimits& limits,
                           std::vector<RankedCenter>& cells);
  // Returns the far groups of one kind that `limits` admits, in no order.
  std::vector<RankedCenter> select_groups(bool holds_outliers, const CenterLimits& limits) const;
  GapBase get_base(bool holds_outliers, Stage stage) const {
    return {base_distances[stage], max_base_distances_[stage], base_radii_[stage],
            holds_outliers ? kOutlierFactor : 0};
  }
  float measure_cell(std::uint32_t cell) const;

  // By index. The distance of a near group is infinite.
  std::vector<RankedCenter> far_groups;
  std::vector<RankedCenter> near_groups;
  std::vector<RankedCenter> near_cells;
  BaseDistances base_distances = {HUGE_VALF, HUGE_VALF};

 private:
  const CellIndex& index_;
  const BaseDistances max_base_distances_;
  std::array<float, kCellStage + 1> base_radii_{};
  const TileKernels& kernels_ = get_tile_kernels();
  simd::Int16Query query_;
  std::vector<std::uint32_t> indexes_;
};

}  // namespace kestrel::cells
