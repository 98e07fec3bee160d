#include "roles/gateway/query/round_planner.h"

#include <algorithm>

#include "index/common/page_widening.h"
#include "roles/gateway/query/read_messages.h"

namespace kestrel::query {
namespace {

// The chance that a search needs a partition falls from 1 to 0 between these shares of the
// expected distance to the last hit.
constexpr float kCertainDistanceShare = 0.85F;
constexpr float kImprobableDistanceShare = 1.35F;

// The work of an ordinary search grows a little slower than the square root of the rows, and is
// about a fiftieth of the allowance.
constexpr double kAllowancePerRootRow = 4000;

// A clear match is within this share of the last hit's distance, even if its partition needs no
// match round for another reason.
constexpr float kMaxClearMatchShare = 0.8F;

float compute_route_widening(const pb::SearchOperation& search) {
  // The rows of a merchant or of a time range may all lie far beyond one boundary.
  if (!search.merchant_ids().empty() || search.has_min_uploaded_at_ms() ||
      search.has_max_uploaded_at_ms()) {
    return HUGE_VALF;
  }
  return std::max(search.effort(), 1.0F) *
         index::compute_page_widening(search.excluded_product_ids_size());
}

}  // namespace

std::uint64_t compute_allowance(std::uint64_t row_count) {
  return std::max<std::uint64_t>(kMinAllowance, kAllowancePerRootRow * std::sqrt(row_count));
}

routing::Route route_search(const Topology::Layout& layout, const pb::SearchOperation& search,
                            Accuracy accuracy) {
  routing::Route route =
      layout.router->route_query(encode_query(search), compute_route_widening(search));
  if (accuracy != Accuracy::kCalibrated || layout.row_count <= kMaxExactlyRoutedRowCount)
    route.widen_to_exact_match_bound();
  return route;
}

FirstRound plan_first_round(const routing::Route& route, std::optional<float> min_score,
                            bool has_parallel_partitions) {
  const std::size_t possible_count = route.get_widened_count(min_score.value_or(-1));
  const std::size_t probable_count = std::min(route.initial_count, possible_count);
  if (has_parallel_partitions) return {probable_count, probable_count, probable_count};
  return {route.get_widened_count(1), possible_count, probable_count};
}

float estimate_need(const routing::Route& route, std::size_t index) {
  const float share =
      route.partitions[index].min_hit_distance / std::max(route.expected_hit_distance, 1e-6F);
  return std::clamp(
      (kImprobableDistanceShare - share) / (kImprobableDistanceShare - kCertainDistanceShare), 0.0F,
      1.0F);
}

std::size_t count_hit_partitions(const routing::Route& route, std::optional<float> score_bound) {
  return score_bound ? route.get_widened_count(*score_bound) : route.partitions.size();
}

float find_clear_match_score(const Topology::Layout& layout, float own_score,
                             std::optional<float> score_bound) {
  // An exact scan has no calibration.
  if (layout.row_count <= kMaxExactlyRoutedRowCount || std::isinf(own_score) || !score_bound)
    return HUGE_VALF;
  return std::max(own_score, routing::convert_to_score(kMaxClearMatchShare *
                                                       routing::convert_to_distance(*score_bound)));
}

RouteIndexes select_match_partitions(const routing::Route& route, const SufficientScores& scores,
                                     float best_score, std::optional<float> min_score) {
  const float distance = routing::convert_to_distance(std::max(best_score, min_score.value_or(-1)));
  RouteIndexes indexes;
  for (std::size_t index = 0; index < route.partitions.size(); ++index) {
    const bool is_settled =
        best_score >= (index < scores.by_index.size() ? scores.by_index[index] : scores.unsearched);
    if (!is_settled && distance >= route.partitions[index].min_match_distance)
      indexes.push_back(index);
  }
  return indexes;
}

bool is_bound_proved(const routing::Route& route, const RouteIndexes& proved_indexes, float score) {
  const float distance = routing::convert_to_distance(score);
  for (std::size_t index = 0; index < route.partitions.size(); ++index) {
    if (distance >= route.partitions[index].get_min_row_distance() &&
        !std::ranges::binary_search(proved_indexes, index)) {
      return false;
    }
  }
  return true;
}

MatchStep plan_match_step(MatchPhase phase, const HitRoundsResult& own,
                          const HitRoundsResult& other, bool is_other_late) {
  using State = HitRoundsResult::State;
  if (phase == MatchPhase::kFinal || own.state == State::kRunning) return {phase};
  if (own.state == State::kIncomplete || !own.needs_match_round) return {MatchPhase::kFinal};
  const bool has_provisional_round = phase == MatchPhase::kProvisional;
  if (other.state == State::kRunning) {
    if (has_provisional_round) return {phase};
    return is_other_late ? MatchStep{MatchPhase::kProvisional, own.best_score}
                         : MatchStep{MatchPhase::kWaiting};
  }
  // The provisional round counts if a new one would repeat it, or if the answer is partial anyway.
  if (has_provisional_round &&
      (other.best_score <= own.best_score || other.state == State::kIncomplete)) {
    return {MatchPhase::kFinal};
  }
  return {MatchPhase::kFinal, std::max(own.best_score, other.best_score)};
}

}  // namespace kestrel::query
