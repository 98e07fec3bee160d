#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using Ids = std::vector<std::uint64_t>;

class SegmentMasksTest : public ColdSegmentFixture {
 protected:
  // Each of 3 merchants has 2,000 rows.
  ColdSegment& add_three_merchants() {
    std::vector<ImageRow> rows = make_rows(6000);
    for (ImageRow& row : rows) row.merchant_id = row.product_id % 3;
    return add_segment(rows);
  }
};

TEST_F(SegmentMasksTest, MerchantMaskNeedsNoReadAndNoMemoryPerRow) {
  ColdSegment& segment = add_three_merchants();
  const std::uint64_t memory_bytes = segment.get_usage().memory_bytes;
  std::filesystem::resize_file(get_segment_path(0), 0);
  ASSERT_OK(segment.apply_changes(RowChange::kMaskMerchant, Ids{1, 1, 9, 2}, 7000));
  EXPECT_EQ(segment.count_images({}), 2000);
  EXPECT_LT(segment.get_usage().memory_bytes, memory_bytes + 1000);
}

TEST_F(SegmentMasksTest, BatchCountsEachRowOnceAtEveryPosition) {
  ColdSegment& segment = add_three_merchants();
  const Ids image_ids = {4, 16}, merchant_ids = {1}, product_ids = {4, 2};
  ASSERT_OK(segment.apply_batch(
      std::vector<index::RowChangeRun>{{RowChange::kMaskImage, image_ids, 7001},
                                       {RowChange::kMaskMerchant, merchant_ids, 7003},
                                       {RowChange::kMaskProduct, product_ids, 7004}}));
  LogPosition position = 7000;
  for (const std::uint64_t expected : {6000, 5999, 5998, 4000, 4000, 3996}) {
    EXPECT_EQ(segment.count_images({0, position++}), expected);
  }
  index::SearchQuery query = make_query(synthetic::embed_image(5));
  query.view.read_position = 7002;
  EXPECT_TRUE(segment.find_image(5, query.view).value());
  EXPECT_EQ(search_index(query)[0].image_id, 5);
  query.view.read_position = 7003;
  EXPECT_FALSE(segment.find_image(5, query.view).value());
  EXPECT_THAT(segment.list_merchant_images(1, 0, 10, query.view).value(), testing::IsEmpty());
  for (const index::Hit& hit : search_index(query)) EXPECT_NE(hit.merchant_id, 1);
  segment.expire_history(7005);
  EXPECT_EQ(segment.count_images({0, 7005}), 3996);
}

TEST_F(SegmentMasksTest, BatchSkipsOnlyTheRepeatsOfAProductsLastChange) {
  using enum RowChange;
  ColdSegment& segment = add_three_merchants();
  const Ids product_ids = {1};
  std::vector<index::RowChangeRun> runs;
  for (const RowChange change : {kDelistProduct, kDelistProduct, kRelistProduct, kRelistProduct,
                                 kDelistProduct, kMaskProduct, kMaskProduct}) {
    runs.push_back({change, product_ids, 7000 + runs.size()});
  }
  ASSERT_OK(segment.apply_batch(runs));
  LogPosition position = 7000;
  for (const bool is_delisted : {true, true, false, false, true}) {
    EXPECT_THAT(segment.find_image(5, {0, position++}).value(),
                testing::Optional(testing::Field(&ImageRow::is_delisted, is_delisted)));
  }
  EXPECT_FALSE(segment.find_image(5, {0, position}).value());
}

TEST_F(SegmentMasksTest, RestoredFlagsIncludeMerchantMasks) {
  ColdSegment& segment = add_three_merchants();
  ASSERT_OK(segment.apply_changes(RowChange::kMaskImage, Ids{0}, 7000));
  ASSERT_OK(segment.apply_changes(RowChange::kMaskMerchant, Ids{1, 2}, 7001));
  const auto restored = ColdSegment::open(get_segment_path(0)).value();
  restored->get_masks().restore_flags(segment.get_masks().encode_flags(7001));
  EXPECT_EQ(restored->count_images({}), 3999);
  EXPECT_FALSE(restored->find_image(5, {}).value());
  ASSERT_OK(restored->apply_changes(RowChange::kMaskMerchant, Ids{0, 1}, 7002));
  EXPECT_EQ(restored->count_images({}), 2000);
}

// Product 0 has 5,000 rows of merchant 1, and 10 rows of merchant 2.
class LargeProductMasksTest : public ColdSegmentFixture {
 protected:
  static std::vector<ImageRow> make_large_product() {
    std::vector<ImageRow> rows = make_rows(6000);
    for (ImageRow& row : rows) {
      row.product_id = row.image_id < 5010 ? 0 : row.product_id;
      row.merchant_id = row.image_id < 5000 || row.image_id >= 5900 ? 1 : 2;
      row.is_delisted = row.product_id == 0;
    }
    return rows;
  }
  static void expect_delisted(const ColdSegment& segment, LogPosition position, bool expected) {
    for (const ImageId id : {17, 5005}) {
      EXPECT_EQ(segment.find_image(id, {0, position}).value().value().is_delisted, expected);
    }
  }

  ColdSegment& segment_ = add_segment(make_large_product());
};

TEST_F(LargeProductMasksTest, ListingChangesNeedNoMemoryPerRow) {
  const std::uint64_t memory_bytes = segment_.get_usage().memory_bytes;
  const Ids ids = {0};
  std::vector<index::RowChangeRun> runs;
  for (LogPosition position = 7001; position <= 7101; ++position) {
    runs.push_back(
        {position % 2 == 0 ? RowChange::kDelistProduct : RowChange::kRelistProduct, ids, position});
  }
  ASSERT_OK(segment_.apply_batch(runs));
  EXPECT_LT(segment_.get_usage().memory_bytes, memory_bytes + 50'000);
  index::SearchQuery query = make_query(synthetic::embed_image(17));
  for (const LogPosition position : {7000, 7001, 7050, 7101}) {
    expect_delisted(segment_, position, position % 2 == 0);
    query.view.read_position = position;
    EXPECT_EQ(search_index(query).at(0).product_id == 0, position % 2 == 1);
  }
}

TEST_F(LargeProductMasksTest, ListingStateSurvivesACheckpoint) {
  ASSERT_OK(segment_.apply_changes(RowChange::kMaskImage, Ids{0}, 7000));
  ASSERT_OK(segment_.apply_changes(RowChange::kRelistProduct, Ids{0}, 7001));
  for (const LogPosition position : {7000, 7001}) {
    const auto restored = ColdSegment::open(get_segment_path(0)).value();
    restored->get_masks().restore_flags(segment_.get_masks().encode_flags(position));
    expect_delisted(*restored, position, position == 7000);
    ASSERT_OK(restored->apply_changes(RowChange::kRelistProduct, Ids{0}, 7002));
    expect_delisted(*restored, 7002, false);
    ASSERT_OK(restored->apply_changes(RowChange::kMaskProduct, Ids{0}, 7003));
    EXPECT_EQ(restored->count_images({}), 990);
  }
}

TEST_F(LargeProductMasksTest, MasksCountEachRowOnce) {
  ASSERT_OK(segment_.apply_changes(RowChange::kMaskProduct, Ids{0}, 101));
  EXPECT_EQ(segment_.count_images({}), 5900);
  ASSERT_OK(segment_.apply_changes(RowChange::kMaskMerchant, Ids{1}, 7000));
  EXPECT_EQ(segment_.count_images({}), 900);
  ASSERT_OK(segment_.apply_changes(RowChange::kMaskProduct, Ids{0}, 7001));
  EXPECT_EQ(segment_.count_images({}), 890);
}

}  // namespace
}  // namespace kestrel::cold
