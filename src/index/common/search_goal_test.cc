#include "index/common/search_goal.h"

#include <gtest/gtest.h>

namespace kestrel::index {
namespace {

TEST(SearchGoalTest, OnlyBestMatchExcludesRowsFarBelowTheKnownBestScore) {
  HitCollector hits(10, true);
  EXPECT_EQ(apply_goal({.goal = SearchGoal::kBestMatch}, hits).min_score, -INFINITY);
  hits.raise_best_score(0.5F);
  EXPECT_NEAR(apply_goal({.goal = SearchGoal::kBestMatch}, hits).min_score, 0.25F, 1e-6F);
  EXPECT_EQ(apply_goal({.goal = SearchGoal::kBestMatch, .min_score = 0.7F}, hits).min_score, 0.7F);
  EXPECT_EQ(apply_goal({.goal = SearchGoal::kHits}, hits).min_score, -INFINITY);
}

}  // namespace
}  // namespace kestrel::index
