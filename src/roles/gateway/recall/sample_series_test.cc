#include "roles/gateway/recall/sample_series.h"

#include <gtest/gtest.h>

#include "cluster/summary/recall_summary.h"

namespace kestrel::recall {
namespace {

using enum SampleSource;

class SampleSeriesTest : public testing::Test {
 protected:
  void add_samples(SampleSource source, std::size_t count, std::optional<double> recall,
                   bool is_best_match_missing = false) {
    std::optional<AnswerQuality> quality;
    if (recall) quality = {*recall, is_best_match_missing};
    for (std::size_t index = 0; index < count; ++index)
      series.add_sample({source, next_id++, quality}, now);
  }
  summary::RecallSummary summarize() const {
    return summary::summarize_recall({series.make_report()});
  }

  SampleSeries series;
  std::uint64_t next_id = 0;
  const Clock::time_point now = Clock::now();
};

TEST_F(SampleSeriesTest, StoredImagesCountUntilThereAreEnoughQueries) {
  add_samples(kStoredImage, 1, 1);
  add_samples(kQuery, summary::kMinQuerySampleCount - 1, 0);
  EXPECT_DOUBLE_EQ(summarize().recall, 0.05);
  EXPECT_DOUBLE_EQ(summarize().standard_error, 0.05);
  EXPECT_TRUE(series.needs_stored_image());
  add_samples(kQuery, 1, 0);
  EXPECT_EQ(summarize().recall, 0);
  EXPECT_FALSE(series.needs_stored_image());
}

TEST_F(SampleSeriesTest, RepeatedAndFailedSamplesAddNothing) {
  series.add_sample({kQuery, 7, std::optional(AnswerQuality{1})}, now);
  series.add_sample({kQuery, 7, std::optional(AnswerQuality{0.5})}, now);
  series.add_sample({kQuery, 7, absl::UnavailableError("node is down")}, now);
  EXPECT_EQ(summarize().sample_count, 1);
  EXPECT_EQ(summarize().recall, 0.5);
  EXPECT_EQ(summarize().dropped_count, 1);
  EXPECT_EQ(summarize().last_error, "node is down");
}

TEST_F(SampleSeriesTest, FigureEndsWhenTheTierIsEmptyOrTheSamplesAreOld) {
  add_samples(kQuery, 30, 1);
  add_samples(kQuery, 100, std::nullopt);
  EXPECT_EQ(summarize().sample_count, 30);
  add_samples(kStoredImage, SampleSeries::kMaxUnsuccessfulCount, std::nullopt);
  EXPECT_TRUE(series.is_exhausted());
  EXPECT_TRUE(std::isnan(summarize().recall));

  add_samples(kQuery, 30, 1);
  add_samples(kQuery, 25, 0);
  series.trim_samples(25, now);
  EXPECT_EQ(summarize().recall, 0);
  series.trim_samples(25, now + 2 * SampleSeries::kMaxAge);
  EXPECT_EQ(summarize().sample_count, 0);
}

TEST_F(SampleSeriesTest, MissingBestMatchesShowAlthoughRecallIsHighAndPrecise) {
  add_samples(kStoredImage, 960, 1);
  add_samples(kStoredImage, 40, 0.9, /*is_best_match_missing=*/true);
  EXPECT_NEAR(summarize().recall, 0.996, 1e-9);
  EXPECT_DOUBLE_EQ(summarize().best_match_miss_rate, 0.04);
  EXPECT_NEAR(summarize().best_match_miss_rate_error, 0.0062, 0.0001);
  EXPECT_FALSE(series.is_precise(1));
}

TEST_F(SampleSeriesTest, StoredImagesHaveALowerLimitOnMissingBestMatchesThanQueries) {
  for (const SampleSource source : {kStoredImage, kQuery}) {
    add_samples(source, 989, 1);
    add_samples(source, 1, 1, /*is_best_match_missing=*/true);
    EXPECT_FALSE(summarize().is_best_match_miss_rate_high());
    add_samples(source, 10, 1, /*is_best_match_missing=*/true);
    EXPECT_EQ(summarize().is_best_match_miss_rate_high(), source == kStoredImage);
  }
  add_samples(kQuery, 10, 1, /*is_best_match_missing=*/true);
  EXPECT_TRUE(summarize().is_best_match_miss_rate_high());
}

TEST_F(SampleSeriesTest, PrecisionNeedsManySamplesThatAgree) {
  add_samples(kQuery, 300, 1);
  EXPECT_FALSE(series.is_precise(1));
  EXPECT_TRUE(series.is_precise(2));
  add_samples(kQuery, 3, 0);
  EXPECT_FALSE(series.is_precise(2));
}

}  // namespace
}  // namespace kestrel::recall
