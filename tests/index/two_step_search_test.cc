// Searches as a cluster does: first for the hits, and then for the best match.
#include "index_pair.h"
#include "support/background_dataset.h"
#include "support/mixed_dataset.h"

namespace kestrel::search_cost {
namespace {

constexpr std::size_t kThreadCount = 4;

struct Quality {
  double recall = 0;
  double missing_best_share = 0;
  double second_step_share = 0;
};

Quality measure_quality(const IndexPair& indexes, Tier tier, std::span<const Vector> vectors,
                        Method method) {
  Quality quality;
  const double weight = 1.0 / vectors.size();
  for (const Vector& vector : vectors) {
    const Query query{.vector = vector};
    const std::vector<index::Hit> expected =
        search_index(indexes.get_index(Tier::kHot), query, Method::kExhaustive).value().hits;
    const Answer answer = search_index(indexes.get_index(tier), query, method).value();
    quality.recall += weight * answer.compute_recall(expected);
    quality.missing_best_share += answer.lacks_best_match(expected) ? weight : 0;
    quality.second_step_share += answer.has_second_step ? weight : 0;
  }
  return quality;
}

TEST(TwoStepSearchTest, OnlyAGarmentOnAnotherBackgroundNeedsTheSecondStep) {
  const dataset::Dataset data = dataset::make_background_dataset(36'000, 200, 0.5);
  const IndexPair indexes(data.rows, kThreadCount);
  std::vector<Vector> photos;
  for (const ImageRow& row : std::span(data.rows).first(data.queries.size()))
    photos.push_back(cold::perturb_vector(decode_half_vector(row.vector), 0.1, row.image_id));
  for (const Tier tier : kTiers) {
    SCOPED_TRACE(tier == Tier::kHot ? "hot" : "cold");
    EXPECT_GT(measure_quality(indexes, tier, data.queries, Method::kHits).missing_best_share, 0.05);
    EXPECT_LT(measure_quality(indexes, tier, data.queries, Method::kTwoSteps).missing_best_share,
              0.01);
    const Quality quality = measure_quality(indexes, tier, photos, Method::kTwoSteps);
    EXPECT_EQ(quality.missing_best_share, 0);
    EXPECT_LT(quality.second_step_share, 0.05);
  }
}

TEST(TwoStepSearchTest, ExactScanNeedsNoSecondStep) {
  const dataset::Dataset data = dataset::make_background_dataset(1000, 20, 0.5);
  const IndexPair indexes(data.rows, kThreadCount);
  for (const Tier tier : kTiers) {
    const Quality quality = measure_quality(indexes, tier, data.queries, Method::kTwoSteps);
    EXPECT_EQ(quality.missing_best_share, 0);
    EXPECT_EQ(quality.second_step_share, 0);
  }
}

// No planted match shows that a few products' photos differ in the direction of the queries.
TEST(TwoStepSearchTest, FindsAMatchAmongRareAlignedProducts) {
  const dataset::Dataset data = cold::make_mixed_dataset(50);
  const IndexPair indexes(data.rows, kThreadCount);
  const Quality hot = measure_quality(indexes, Tier::kHot, data.queries, Method::kTwoSteps);
  EXPECT_LT(hot.missing_best_share, 0.01);
  EXPECT_GT(hot.recall, 0.96);
  const Quality cold = measure_quality(indexes, Tier::kCold, data.queries, Method::kTwoSteps);
  EXPECT_LT(cold.missing_best_share, 0.01);
  EXPECT_GT(cold.recall, 0.96);
}

TEST(TwoStepSearchTest, AlignedProductsKeepTheRecallOfLaterHotHits) {
  const dataset::Dataset data = cold::make_mixed_dataset(10);
  const IndexPair indexes(data.rows, kThreadCount);
  EXPECT_GT(measure_quality(indexes, Tier::kHot, data.queries, Method::kTwoSteps).recall, 0.96);
}

// The query's own partition has a near cell, whose rows the buyer does not see.
TEST(TwoStepSearchTest, FindsTheHitsInATightClusterOfAnotherPartition) {
  constexpr std::size_t kQueryCount = 40;
  const Vector center = cold::perturb_vector({}, 1, 0);
  std::vector<ImageRow> rows = cold::make_rows(36'000);
  for (ImageRow& row : rows) {
    row.product_id = row.image_id;
    Vector vector = decode_half_vector(row.vector);
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      vector[axis] = center[axis] + 0.15F * vector[axis];
    row.vector = encode_half_vector(cold::perturb_vector(vector, 0.01, ~row.image_id));
  }
  const IndexPair indexes(rows, kThreadCount);
  const MerchantFilter visibility = MerchantFilter::make_unrestricted();
  for (const Tier tier : kTiers) {
    const MeasuredIndex measured = indexes.get_index(tier);
    double recall = 0;
    for (std::uint64_t seed = 1; seed <= kQueryCount; ++seed) {
      const Vector vector = cold::perturb_vector(center, 0.8, seed);
      index::SearchTarget target{.index = measured.index, .routing_gap = 0.1F};
      index::HitCollector hits(index::kCalibratedLimit, /*group_by_product=*/true);
      measured.search_indexes({.vector = vector,
                               .goal = index::SearchGoal::kHits,
                               .max_base_distances = {0.02F, 0.02F},
                               .visibility = &visibility},
                              {&target, 1}, hits);
      ASSERT_OK(target.status);
      recall += Answer{hits.get_hits()}.compute_recall(
          search_index(indexes.get_index(Tier::kHot), {vector}, Method::kExhaustive).value().hits);
    }
    EXPECT_GT(recall / kQueryCount, 0.96) << (tier == Tier::kHot ? "hot" : "cold");
  }
}

TEST(SearchPlannerTest, HotWalkYieldsEarlyToACheaperScan) {
  const dataset::Dataset data = dataset::make_background_dataset(60'000, 0, 0);
  const IndexPair indexes(data.rows, kThreadCount);
  const auto measure_work = [&](Method method) {
    double work = 0;
    for (std::uint64_t seed = 0; seed < 50; ++seed) {
      const Query query{.vector = cold::perturb_vector({}, 1, seed)};
      work += search_index(indexes.get_index(Tier::kHot), query, method).value().work;
    }
    return work;
  };
  EXPECT_LT(measure_work(Method::kOneStep), 1.22 * measure_work(Method::kExhaustive));
}

}  // namespace
}  // namespace kestrel::search_cost
