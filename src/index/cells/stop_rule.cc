#include "index/cells/stop_rule.h"

#include <algorithm>
#include <cmath>

namespace kestrel::cells {

Ball make_ball(float score, const HitRule& rule) {
  constexpr float kScoreMargin = 2e-5F;
  Ball ball{.score = std::clamp(score, -1.0F + kScoreMargin, 1.0F) - kScoreMargin};
  ball.sine = std::sqrt(std::max(0.0F, 1 - ball.score * ball.score));
  ball.distance = std::sqrt(2 - 2 * ball.score);
  ball.gap_unit = 2 * ball.distance;
  // A moved match is off its cell by most of the distance. An ordinary hit is not.
  ball.min_excess = (rule.typical_distance > 0 ? 0.5F : -0.25F) * ball.distance * ball.distance;
  if (rule.typical_distance > 0)
    ball.gap_unit *= std::clamp(ball.distance / rule.typical_distance, 0.3F, 1.5F);
  ball.is_far = score < rule.min_near_score;
  std::ranges::copy(ball.is_far ? rule.far_factors : rule.near_factors, ball.factors);
  return ball;
}

float find_code_factor(float cosine, float min_cosine, const Ball& ball) {
  return find_lowest_factor([&, trial = ball](float factor) mutable {
    trial.factors[kNodeStage] = factor;
    return may_reach_ball(cosine, min_cosine, trial, kNodeStage);
  });
}

}  // namespace kestrel::cells
