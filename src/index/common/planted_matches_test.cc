#include "index/common/planted_matches.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace kestrel::index
