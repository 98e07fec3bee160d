#include "roles/gateway/query/image_merge.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "index/common/hit_collector.h"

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

// `rows` lie on three nodes, which see them in any order.
std::vector<Image> search_nodes(const pb::ReadRequest& request,
                                const std::vector<index::Hit>& rows) {
  const pb::SearchOperation& search = request.search();
  std::vector<Image> hits;
  for (std::size_t node = 0; node < 3; ++node) {
    index::HitCollector collector(search.limit(), search.group_by_product(),
                                  search.max_per_merchant(), search.candidates_per_merchant());
    for (std::size_t index = node; index < rows.size(); index += 3) {
      if (rows[index].score >= collector.get_score_bound(rows[index].merchant_id))
        collector.add_hit(rows[index]);
    }
    for (const index::Hit& row : collector.list_candidates()) {
      hits.push_back({row.image_id, row.product_id, row.merchant_id, row.position, 0, row.score});
    }
    merge_images(request, hits);
  }
  return hits;
}

std::vector<LogPosition> select_by_full_scan(const pb::SearchOperation& search,
                                             std::vector<index::Hit> rows) {
  std::ranges::sort(rows, index::HitCollector::ranks_before);
  std::set<ProductId> product_ids;
  std::map<MerchantId, std::uint32_t> counts;
  std::vector<LogPosition> positions;
  for (const index::Hit& row : rows) {
    if (positions.size() == search.limit() || counts[row.merchant_id] == search.max_per_merchant())
      continue;
    if (search.group_by_product() && !product_ids.insert(row.product_id).second) continue;
    ++counts[row.merchant_id];
    positions.push_back(row.position);
  }
  return positions;
}

TEST(ImageMergeTest, MerchantCapEqualsAFullScanEvenIfProductsSpanMerchants) {
  std::mt19937 random(1);
  const auto draw = [&](std::uint32_t max_value) -> std::uint32_t {
    return 1 + random() % max_value;
  };
  for (int trial = 0; trial < 20'000; ++trial) {
    pb::ReadRequest request;
    pb::SearchOperation& search = *request.mutable_search();
    search.set_limit(draw(6));
    search.set_max_per_merchant(draw(3));
    search.set_group_by_product(draw(8) > 1);
    const std::uint32_t product_count = draw(40);
    const std::uint32_t merchant_count = draw(12);
    const std::uint32_t shared_percent = draw(2) == 1 ? 0 : draw(100);
    std::vector<index::Hit> rows(draw(120));
    for (LogPosition position = 0; index::Hit & row : rows) {
      row = {.product_id = draw(product_count),
             .position = ++position,
             .score = static_cast<float>(draw(30))};
      row.merchant_id = (draw(100) <= shared_percent ? random() : row.product_id) % merchant_count;
    }
    std::ranges::shuffle(rows, random);
    const std::vector<LogPosition> expected = select_by_full_scan(search, rows);

    std::vector<Image> hits = search_nodes(request, rows);
    if (needs_deeper_search(search, hits)) {
      ASSERT_GT(shared_percent, 0);
      deepen_search(search);
      hits = search_nodes(request, rows);
    }
    select_images(request, hits);
    std::vector<LogPosition> positions(hits.size());
    std::ranges::transform(hits, positions.begin(), &Image::position);
    ASSERT_EQ(positions, expected) << "trial=" << trial;
  }
}

}  // namespace
}  // namespace kestrel::query
