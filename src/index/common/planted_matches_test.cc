#include "index/common/planted_matches.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

namespace kestrel::index {
namespace {

TEST(PlantedMatchesTest, LevelIsThatOfTheHardestQueryWhoseBestMatchIsThePlantedRow) {
  const std::vector<Vector> rows = {{1}, {0, 1}};
  const auto measure_level = [&](float other_score, std::size_t required_level) {
    // Below a score of 0.85, only `required_level` finds row 0.
    return measure_match_level(rows, 0, [&](const Vector& query, std::size_t level) {
      const bool is_found = query[0] > 0.85F || level >= required_level;
      return std::max(is_found ? query[0] : -1, other_score);
    });
  };
  EXPECT_EQ(measure_level(-1, 2), 2);
  EXPECT_EQ(measure_level(0.86F, 2), 0);
  EXPECT_EQ(measure_level(-1, kMatchLevelCount), 0);
}

TEST(PlantedMatchesTest, SelectionIgnoresOnlyOneRow) {
  std::vector<std::size_t> levels(kPlantedRowCount);
  levels[5] = 4;
  EXPECT_EQ(select_match_level(levels), 0);
  levels[9] = 2;
  EXPECT_EQ(select_match_level(levels), 2);
}

// Every row needs `required_effort`. A search for the best match is cheap up to `max_cheap_effort`.
float calibrate_effort(float required_effort, float max_cheap_effort) {
  const std::vector<Vector> rows = {{1}, {0, 1}};
  const auto search_index = [&](const SearchQuery& query, float match_effort, SearchTarget& target,
                                HitCollector& hits) {
    const bool seeks_match = query.goal == SearchGoal::kBestMatch;
    target.status =
        charge_work(query, seeks_match ? kCheapMatchWork * match_effort / max_cheap_effort : 0);
    if (seeks_match && match_effort >= required_effort) hits.add_hit({.score = query.vector[0]});
  };
  return select_match_effort(std::vector(
      kPlantedRowCount,
      plant_row(rows, 0, UINT64_MAX, search_index, [&](const Hit&) { return rows[0]; })));
}

// Two clusters lie apart on the last axis. The hits of a query are in its own one, and differ from
// it only there. Regions, which the first axis dominates, do not show that gap.
TEST(PlantedMatchesTest, RowIsAlsoPlantedStraightAcrossAGap) {
  constexpr std::size_t kGapAxis = kDimension - 1;
  constexpr float kRequiredEffort = 0.8F;
  std::vector<Vector> rows = {{0.954F}, {0, 0.436F}};
  rows[0][kGapAxis] = 0.3F;
  rows[1][kGapAxis] = -0.9F;
  Vector hit_vector{};
  const auto search_index = [&](const SearchQuery& query, float match_effort, SearchTarget&,
                                HitCollector& hits) {
    const bool is_across = query.vector[kGapAxis] < 0;
    hit_vector = query.vector;
    hit_vector[kGapAxis] = is_across ? -0.6F : 0.3F;
    const bool is_hard = is_across && std::abs(query.vector[1]) < 0.2F;
    const bool is_found = !is_hard || match_effort >= kRequiredEffort;
    const float score =
        std::inner_product(rows[0].begin(), rows[0].end(), query.vector.begin(), 0.0F);
    hits.add_hit({.score = is_found ? score : score - 0.01F});
  };
  const auto calibrate_with = [&](const VectorReader& read_vector) {
    const PlantedRow row = plant_row(rows, 0, UINT64_MAX, search_index, read_vector);
    return select_match_effort(std::vector(kPlantedRowCount, PlantedRow{row.sufficient_level, 0}));
  };
  EXPECT_GE(calibrate_with([&](const Hit&) { return hit_vector; }), kRequiredEffort);
  EXPECT_LT(calibrate_with([](const Hit&) { return std::nullopt; }), kRequiredEffort);
}

TEST(PlantedMatchesTest, EffortIsTheHighestCheapOneUnlessTheRowsNeedMore) {
  EXPECT_EQ(calibrate_effort(0.5F, 10), 1);
  EXPECT_NEAR(calibrate_effort(0.5F, 0.8F), 0.76F, 0.04F);
  EXPECT_NEAR(calibrate_effort(0.5F, 0.01F), 0.525F, 0.025F);
  EXPECT_NEAR(calibrate_effort(2, 0.01F), 2.1F, 0.1F);
}

}  // namespace
}  // namespace kestrel::index
