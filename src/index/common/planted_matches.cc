#include "index/common/planted_matches.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "index/common/search_goal.h"

namespace kestrel::index {
namespace {

constexpr std::size_t kRegionCount = 12;
// The offset at which another row overtakes the planted one is bisected between 0 and 1. Its
// queries have these shares of it. The last is the hardest, unless its walk is so long that a scan
// replaces it.
constexpr int kOffsetStepCount = 6;
constexpr std::array kOffsetShares = {0.2, 0.35, 0.6, 0.9};
constexpr std::size_t kFullMatchLevel = 20;
constexpr float kMatchEffortPerLevel = 1.1F;
// Exceeds the difference between a row's score and the cosine of its decoded vector.
constexpr float kScoreTolerance = 5e-4F;
constexpr std::size_t kMaxMissedRowCount = kPlantedRowCount / 100;

using PlantedQueries = std::array<Vector, kOffsetShares.size()>;

float compute_cosine(const Vector& left, const Vector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0F);
}

Vector compute_region_mean(std::span<const Vector> rows, const Vector& center) {
  std::vector<std::pair<float, std::size_t>> ranked(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index)
    ranked[index] = {-compute_cosine(rows[index], center), index};
  std::ranges::sort(ranked);
  ranked.resize(rows.size() / kRegionCount + 1);
  Vector mean{};
  for (const auto& [negated_cosine, index] : ranked) {
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      mean[axis] += rows[index][axis] / ranked.size();
  }
  return mean;
}

float convert_to_match_effort(std::size_t level) {
  return std::pow(kMatchEffortPerLevel, static_cast<float>(level) - kFullMatchLevel);
}

PlantedQueries find_planted_queries(std::span<const Vector> rows, std::size_t row_index,
                                    const MatchSearch& find_best_score) {
  const Vector& row = rows[row_index];
  const Vector source = compute_region_mean(rows, row);
  const Vector target = compute_region_mean(rows, rows[(row_index + 1) % rows.size()]);
  std::array<double, kDimension> components{};
  std::ranges::transform(target, source, components.begin(), std::minus());
  const Vector direction = normalize_vector(components).value_or(Vector{});
  const auto make_query = [&](double offset) {
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = row[axis] + offset * direction[axis];
    return normalize_vector(components).value_or(row);
  };
  double offset = 0;
  for (int step = 1; step <= kOffsetStepCount; ++step) {
    const double trial_offset = offset + std::ldexp(1.0, -step);
    const Vector query = make_query(trial_offset);
    if (find_best_score(query, 0) <= compute_cosine(query, row) + kScoreTolerance)
      offset = trial_offset;
  }
  PlantedQueries queries;
  std::ranges::transform(kOffsetShares, queries.begin(),
                         [&](double share) { return make_query(share * offset); });
  return queries;
}

// Returns the best score, or infinity if `max_work` stopped the search. With `known_score`, it
// seeks only a better match.
float run_trial(const Vector& vector, std::size_t level, std::optional<float> known_score,
                WorkUnits max_work, const TrialSearch& search_index) {
  const MerchantFilter visibility = MerchantFilter::make_unrestricted();
  WorkBudget budget = make_limited_budget(max_work);
  HitCollector hits(kCalibratedLimit, /*group_by_product=*/true);
  SearchTarget target{};
  const auto run_search = [&](SearchGoal goal) {
    search_index({.vector = vector,
                  .goal = goal,
                  .visibility = &visibility,
                  .includes_delisted = true,
                  .budget = &budget},
                 convert_to_match_effort(level), target, hits);
  };
  if (known_score) {
    hits.raise_best_score(*known_score);
  } else {
    run_search(SearchGoal::kHits);
  }
  if (needs_best_match(target, hits)) run_search(SearchGoal::kBestMatch);
  return target.status.ok() ? hits.get_best_score() : INFINITY;
}

}  // namespace

std::size_t measure_match_level(std::span<const Vector> rows, std::size_t row_index,
                                const MatchSearch& find_best_score) {
  std::size_t sufficient_level = 0;
  for (const Vector& query : find_planted_queries(rows, row_index, find_best_score)) {
    const float min_score = compute_cosine(query, rows[row_index]) - kScoreTolerance;
    for (std::size_t level = sufficient_level; level < kMatchLevelCount; ++level) {
      const float score = find_best_score(query, level);
      if (score < min_score) continue;
      if (std::isfinite(score)) sufficient_level = level;
      break;
    }
  }
  return sufficient_level;
}

std::size_t select_match_level(std::vector<std::size_t> levels) {
  std::ranges::sort(levels, std::greater());
  return levels.size() > kMaxMissedRowCount ? levels[kMaxMissedRowCount] : 0;
}

PlantedRow plant_row(std::span<const Vector> rows, std::size_t row_index, WorkUnits max_work,
                     const TrialSearch& search_index) {
  Vector query{};
  const std::size_t sufficient_level =
      measure_match_level(rows, row_index, [&](const Vector& vector, std::size_t level) {
        query = vector;
        return run_trial(query, level, std::nullopt, max_work, search_index);
      });
  const float score = compute_cosine(query, rows[row_index]);
  const auto is_cheap = [&](std::size_t level) {
    return std::isfinite(run_trial(query, level, score, kCheapMatchWork, search_index));
  };
  if (is_cheap(kFullMatchLevel)) return {sufficient_level, kFullMatchLevel};
  std::array<std::size_t, kFullMatchLevel - 1> levels;
  std::iota(levels.begin(), levels.end(), 1);
  const std::size_t cheap_level = std::ranges::partition_point(levels, is_cheap) - levels.begin();
  return {sufficient_level, cheap_level};
}

float select_match_effort(std::span<const PlantedRow> planted_rows) {
  if (planted_rows.empty()) return 1;
  std::vector<std::size_t> sufficient_levels;
  std::vector<std::size_t> cheap_levels;
  for (const PlantedRow& row : planted_rows) {
    sufficient_levels.push_back(row.sufficient_level);
    cheap_levels.push_back(row.max_cheap_level);
  }
  std::ranges::sort(cheap_levels);
  return convert_to_match_effort(std::max(select_match_level(std::move(sufficient_levels)),
                                          cheap_levels[cheap_levels.size() / 2]));
}

}  // namespace kestrel::index
