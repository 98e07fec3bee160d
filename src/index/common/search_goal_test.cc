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

TEST(SearchGoalTest, SufficientBestScoreRoundsUp) {
  const float score = find_sufficient_best_score([](float score) { return score >= 0.9F; });
  EXPECT_GE(score, 0.9F);
  EXPECT_LT(score, 0.902F);
  EXPECT_EQ(find_sufficient_best_score([](float) { return true; }), -INFINITY);
  EXPECT_EQ(find_sufficient_best_score([](float) { return false; }), INFINITY);
}

}  // namespace
}  // namespace kestrel::index
