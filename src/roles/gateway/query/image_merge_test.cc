#include "roles/gateway/query/image_merge.h"

#include <gmock/gmock.h>

namespace kestrel::query {
namespace {

using testing::ElementsAre;

std::vector<LogPosition> merge_hits(bool group_by_product, std::vector<Image> hits) {
  pb::ReadRequest request;
  request.mutable_search()->set_limit(3);
  request.mutable_search()->set_group_by_product(group_by_product);
  merge_images(request, hits);
  std::vector<LogPosition> positions(hits.size());
  std::ranges::transform(hits, positions.begin(), &Image::position);
  return positions;
}

TEST(ImageMergeTest, EqualScoresRankTheNewestFirst) {
  EXPECT_THAT(merge_hits(false, {{.position = 1, .score = 0.9F},
                                 {.position = 2, .score = 0.5F},
                                 {.position = 3, .score = 0.5F},
                                 {.position = 4, .score = 0.5F}}),
              ElementsAre(1, 4, 3));
}

TEST(ImageMergeTest, GroupingKeepsTheBestImageOfAProductAcrossTiers) {
  EXPECT_THAT(merge_hits(true, {{.product_id = 7, .position = 9, .score = 0.8F, .tier = kHot},
                                {.product_id = 7, .position = 1, .score = 0.9F, .tier = kCold},
                                {.product_id = 8, .position = 2, .score = 0.1F, .tier = kCold}}),
              ElementsAre(1, 2));
}

TEST(ImageMergeTest, RowFromTwoReplicasIsMergedButRowFromTwoTiersIsNot) {
  EXPECT_THAT(merge_hits(false, {{.position = 5, .tier = kHot}, {.position = 5, .tier = kHot}}),
              ElementsAre(5));
  EXPECT_THAT(merge_hits(false, {{.position = 5, .tier = kHot}, {.position = 5, .tier = kCold}}),
              ElementsAre(5, 5));
}

}  // namespace
}  // namespace kestrel::query
