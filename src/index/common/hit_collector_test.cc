#include "index/common/hit_collector.h"

#include <gmock/gmock.h>

namespace kestrel::index {
namespace {

using testing::ElementsAre;

// The score is also the image ID and the position.
Hit make_hit(std::uint64_t score, ProductId product_id, MerchantId merchant_id) {
  return {.image_id = score,
          .product_id = product_id,
          .merchant_id = merchant_id,
          .position = score,
          .score = static_cast<float>(score)};
}

std::vector<ImageId> list_ids(const std::vector<Hit>& hits) {
  std::vector<ImageId> ids(hits.size());
  std::ranges::transform(hits, ids.begin(), &Hit::image_id);
  return ids;
}

TEST(HitCollectorTest, OtherMerchantsFillTheResultBeyondTheCap) {
  HitCollector hits(3, true, 2);
  for (const int score : {7, 9, 6, 8}) hits.add_hit(make_hit(score, score, 1));
  EXPECT_FALSE(hits.is_full());
  EXPECT_EQ(hits.get_score_bound(1), 8);
  hits.add_hit(make_hit(2, 2, 2));
  hits.add_hit(make_hit(10, 8, 1));
  EXPECT_THAT(list_ids(hits.get_hits()), ElementsAre(10, 9, 2));
  EXPECT_THAT(list_ids(hits.list_candidates()), ElementsAre(10, 9, 2));
  EXPECT_EQ(hits.get_score_bound(2), 2);
}

TEST(HitCollectorTest, ProductOfSeveralMerchantsKeepsCandidatesAndTheBound) {
  HitCollector hits(2, true, 1);
  hits.add_hit(make_hit(5, 1, 1));
  hits.add_hit(make_hit(4, 2, 2));
  hits.add_hit(make_hit(9, 1, 2));
  EXPECT_EQ(hits.get_score_bound(), 4);
  for (const int merchant_id : {6, 7, 8}) hits.add_hit(make_hit(merchant_id, 1, merchant_id));
  EXPECT_THAT(list_ids(hits.list_candidates()), ElementsAre(9, 8, 7, 4));
}

TEST(HitCollectorTest, MatchScorePassesOverCopies) {
  HitCollector hits(3, /*group_by_product=*/true);
  hits.add_hit({.product_id = 1, .score = 0.999F});
  EXPECT_EQ(hits.get_match_score(), 0.999F);
  hits.add_hit({.product_id = 2, .score = 0.7F});
  hits.add_hit({.product_id = 3, .score = 0.6F});
  EXPECT_EQ(hits.get_match_score(), 0.7F);
  hits.raise_best_score(0.8F);
  EXPECT_EQ(hits.get_match_score(), 0.8F);
}

}  // namespace
}  // namespace kestrel::index
