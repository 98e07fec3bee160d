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
// See find_gap_direction. The share must exceed a half, so that the query stays beyond the gap.
constexpr int kGapStepCount = 8;
constexpr double kGapOffsetShare = 0.75;
// Edges cross a gap that is shorter than this share of the distance of the last hit.
constexpr float kMinGapShare = 0.8F;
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

Vector subtract_vectors(Vector left, const Vector& right) {
  std::ranges::transform(left, right, left.begin(), std::minus());
  return left;
}

// Returns the unit vector along origin + weight * offset, or `origin` if that is 0.
Vector move_vector(const Vector& origin, double weight, const Vector& offset) {
  std::array<double, kDimension> components{};
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    components[axis] = origin[axis] + weight * offset[axis];
  return normalize_vector(components).value_or(origin);
}

Vector find_region_direction(std::span<const Vector> rows, std::size_t row_index) {
  const Vector target = compute_region_mean(rows, rows[(row_index + 1) % rows.size()]);
  return move_vector({}, 1, subtract_vectors(target, compute_region_mean(rows, rows[row_index])));
}

PlantedQueries find_planted_queries(const Vector& row, const Vector& direction,
                                    const MatchSearch& find_best_score) {
  const auto make_query = [&](double offset) { return move_vector(row, offset, direction); };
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

// Returns the hits, or nothing if `max_work` stopped the search. With `known_score`, it seeks only
// a better match.
std::optional<HitCollector> run_trial(const Vector& vector, std::size_t level,
                                      std::optional<float> known_score, WorkUnits max_work,
                                      const TrialSearch& search_index) {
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
  return target.status.ok() ? std::optional(std::move(hits)) : std::nullopt;
}

// Returns the direction from `row` to the nearest part of the cluster of `other_row`, or nothing if
// no gap separates the two. Backgrounds can form such clusters along a direction of low variance,
// which no difference between regions shows.
//
// Each step shortens the offset from `row`, and replaces it with the difference between the means
// of the hits at its two ends. Within one cluster it vanishes, but a gap restores its part each
// time.
std::optional<Vector> find_gap_direction(const Vector& row, const Vector& other_row,
                                         WorkUnits max_work, const TrialSearch& search_index,
                                         const VectorReader& read_vector) {
  const auto find_hits = [&](const Vector& query) {
    const auto hits = run_trial(query, 0, std::nullopt, max_work, search_index);
    return hits ? hits->get_hits() : std::vector<Hit>();
  };
  const auto compute_mean = [&](std::span<const Hit> hits) {
    Vector mean{};
    for (const Hit& hit : hits) {
      const Vector vector = read_vector(hit).value_or(row);
      for (std::size_t axis = 0; axis < kDimension; ++axis)
        mean[axis] += vector[axis] / hits.size();
    }
    return mean;
  };
  const std::vector<Hit> own_hits = find_hits(row);
  if (own_hits.empty()) return std::nullopt;
  const float min_squared_gap = kMinGapShare * kMinGapShare * (2 - 2 * own_hits.back().score);
  const Vector own_mean = compute_mean(own_hits);
  Vector offset = subtract_vectors(other_row, row);
  for (int step = 0; step < kGapStepCount; ++step) {
    const std::vector<Hit> hits = find_hits(move_vector(row, kGapOffsetShare, offset));
    if (hits.empty()) return std::nullopt;
    offset = subtract_vectors(compute_mean(hits), own_mean);
    if (compute_cosine(offset, offset) <= min_squared_gap) return std::nullopt;
  }
  return move_vector({}, 1, offset);
}

}  // namespace

std::size_t measure_match_level(std::span<const Vector> rows, std::size_t row_index,
                                const MatchSearch& find_best_score,
                                std::optional<Vector> direction) {
  if (!direction) direction = find_region_direction(rows, row_index);
  std::size_t sufficient_level = 0;
  for (const Vector& query : find_planted_queries(rows[row_index], *direction, find_best_score)) {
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
                     const TrialSearch& search_index, const VectorReader& read_vector) {
  Vector query{};
  const auto find_best_score = [&](const Vector& vector, std::size_t level) {
    query = vector;
    const auto hits = run_trial(query, level, std::nullopt, max_work, search_index);
    return hits ? hits->get_best_score() : INFINITY;
  };
  const std::optional<Vector> gap_direction = find_gap_direction(
      rows[row_index], rows[(row_index + 1) % rows.size()], max_work, search_index, read_vector);
  const std::size_t gap_level =
      gap_direction ? measure_match_level(rows, row_index, find_best_score, gap_direction) : 0;
  const std::size_t sufficient_level =
      std::max(gap_level, measure_match_level(rows, row_index, find_best_score));
  const float score = compute_cosine(query, rows[row_index]);
  const auto is_cheap = [&](std::size_t level) {
    return run_trial(query, level, score, kCheapMatchWork, search_index).has_value();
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
