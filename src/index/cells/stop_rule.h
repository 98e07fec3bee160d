// The one stop rule of a cell search.
//
// A search passes a photo through five stages. Each stage knows the photo only up to an error of
// known length, and of unknown direction. Its factor is the largest cosine that it allows between
// that error and the direction to the query. So a factor of 1 is the triangle inequality, which
// proves the result, and calibration.h selects lower factors.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <optional>

namespace kestrel::cells {

enum Stage : std::size_t { kGroupStage, kCellStage, kCodeStage, kNodeStage, kPhotoStage };
inline constexpr std::size_t kStageCount = 5;

// Four deviations of the error of an 8-bit code. may_reach_ball allows it at any factor.
inline constexpr float kCodeAngle = 0.003F;

// One value in [0, 1] for each Stage.
using StageFactors = std::array<float, kStageCount>;

// The factors for one hit. Those for a far hit are at least as high, so a search only narrows.
struct HitRule {
  static constexpr HitRule make_uniform(const StageFactors& factors) { return {factors, factors}; }

  StageFactors near_factors;
  StageFactors far_factors;
  float min_near_score = 1;
  // If not 0, the gaps of centroids grow with the square of the ball's distance around this value,
  // as that of a moved match does. Otherwise they grow in proportion.
  float typical_distance = 0;
};
inline constexpr HitRule kExactRule = HitRule::make_uniform({1, 1, 1, 1, 1});

// A search seeks photos that beat its first hit, its last hit, or either.
struct StopRule {
  std::optional<HitRule> first_hit;
  std::optional<HitRule> last_hit;
};

// The region around the query in which a photo would beat one hit.
struct Ball {
  float score;
  float sine;  // Of the angle whose cosine is `score`.
  float distance;
  float gap_unit;    // See get_gap_origin.
  float min_excess;  // Likewise.
  bool is_far;       // Its score is below HitRule::min_near_score.
  float factors[kStageCount];
};

// Widens the ball by the rounding errors of the query and of float32 arithmetic.
Ball make_ball(float score, const HitRule& rule);

// A photo is a candidate if it may lie in any of the first `count` balls.
struct Balls {
  Ball elements[2];
  std::size_t count = 0;

  [[gnu::always_inline]] const Ball* begin() const { return elements; }
  [[gnu::always_inline]] const Ball* end() const { return elements + count; }
};

// The node and photo stages: returns whether a photo within the angle arccos(min_cosine) of a code
// may lie in `ball`. `cosine` is that of the code and the query.
inline bool may_reach_ball(float cosine, float min_cosine, const Ball& ball, Stage stage) {
  const float sine = std::sqrt(std::max(0.0F, 1 - min_cosine * min_cosine));
  const float allowance = ball.sine * (ball.factors[stage] * sine + kCodeAngle);
  // With the second condition, the two angles add up to more than a half turn.
  return (cosine >= ball.score * min_cosine - allowance) | (ball.score <= -min_cosine);
}

// Returns the lowest factor in [0, 1] at which may_reach_ball holds, or 1.
float find_code_factor(float cosine, float min_cosine, const Ball& ball);

// Returns the lowest factor in (0, 1], within 0.004, that `is_admitted` accepts, or 1.
float find_lowest_factor(auto is_admitted) {
  float factor = 1;
  for (int step = 1; step <= 8; ++step) {
    const float lower_factor = factor - std::ldexp(1.0F, -step);
    if (is_admitted(lower_factor)) factor = lower_factor;
  }
  return factor;
}

}  // namespace kestrel::cells
