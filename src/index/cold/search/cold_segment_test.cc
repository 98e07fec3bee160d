#include "index/common/row_costs.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Ids = std::vector<std::uint64_t>;
using ColdSegmentTest = ColdSegmentFixture;

TEST_F(ColdSegmentTest, EmptySegmentHasNoImages) {
  ColdSegment& segment = add_segment({});
  EXPECT_OK(segment.apply_changes(RowChange::kMaskImage, Ids{1}, 1));
  EXPECT_EQ(segment.count_images({}), 0);
  EXPECT_EQ(segment.find_image(1, {}).value(), std::nullopt);
  EXPECT_THAT(search_index(make_query(synthetic::embed_image(1))), IsEmpty());
}

TEST_F(ColdSegmentTest, FindsEveryImageWithSparseIdsInAnyOrder) {
  std::vector<ImageRow> rows = make_rows(1500);
  for (ImageRow& row : rows) {
    row.is_delisted = row.product_id % 7 == 0;
    row.category_id = mix_bits(row.image_id);
    row.image_id = mix_bits(row.image_id);
    row.product_id = mix_bits(row.product_id);
    row.merchant_id = mix_bits(row.merchant_id);
  }
  rows[0].image_id = 0;
  rows[1].image_id = std::numeric_limits<ImageId>::max();
  rows[2].vector = rows[3].vector;
  rows[4].position = 1ULL << 63;
  rows[5].uploaded_at_ms = -5;
  std::ranges::shuffle(rows, std::mt19937(1));
  const ColdSegment& segment = add_segment(rows);
  for (const ImageRow& expected : rows) {
    EXPECT_EQ(segment.find_image(expected.image_id, {}).value(), expected);
    EXPECT_EQ(segment.find_image(expected.image_id ^ 1, {}).value(), std::nullopt);
  }
}

TEST_F(ColdSegmentTest, MaskAppliesFromItsOwnPosition) {
  ColdSegment& segment = add_segment(make_rows(100));
  ASSERT_OK(segment.apply_changes(RowChange::kMaskImage, Ids{9, 5000, 7, 9}, 200));
  EXPECT_EQ(segment.count_images({0, 199}), 100);
  EXPECT_EQ(segment.count_images({0, 201}), 99);
  EXPECT_EQ(segment.count_images({0, 203}), 98);
  EXPECT_EQ(segment.get_usage().masked_row_count, 2);
  index::SearchQuery query = make_query(synthetic::embed_image(7));
  query.view.read_position = 201;
  EXPECT_TRUE(segment.find_image(7, query.view).value());
  EXPECT_EQ(search_index(query)[0].image_id, 7);
  query.view.read_position = 202;
  EXPECT_FALSE(segment.find_image(7, query.view).value());
  EXPECT_NE(search_index(query)[0].image_id, 7);
}

TEST_F(ColdSegmentTest, MaskSparesRowsAtOrAfterItsPosition) {
  std::vector<ImageRow> rows = make_rows(100);
  rows[60].image_id = 7;
  ColdSegment& segment = add_segment(rows);
  ASSERT_OK(segment.apply_changes(RowChange::kMaskImage, Ids{7}, 61));
  EXPECT_EQ(segment.find_image(7, {}).value().value().position, 61);
  EXPECT_EQ(segment.find_image(7, {0, 60}).value().value().position, 8);
  EXPECT_EQ(segment.count_images({}), 99);
  EXPECT_EQ(segment.count_images({5, 70}), 64);
  EXPECT_EQ(segment.count_images({100, 200}), 0);
}

TEST_F(ColdSegmentTest, MasksEveryRowOfAProductOrMerchant) {
  std::vector<ImageRow> rows = make_rows(6000);
  for (ImageRow& row : rows) row.merchant_id = row.product_id % 3;
  ColdSegment& segment = add_segment(rows);
  ASSERT_OK(segment.apply_changes(RowChange::kMaskProduct, Ids{0, 1499}, 7000));
  EXPECT_EQ(segment.count_images({}), 5992);
  ASSERT_OK(segment.apply_changes(RowChange::kMaskMerchant, Ids{1}, 7002));
  EXPECT_EQ(segment.count_images({}), 3992);
}

TEST_F(ColdSegmentTest, RelistsAProductThatWasDelistedAtBuildTime) {
  std::vector<ImageRow> rows = make_rows(100);
  for (ImageRow& row : rows) row.is_delisted = row.product_id == 2;
  ColdSegment& segment = add_segment(rows);
  const index::SearchQuery query = make_query(synthetic::embed_image(8));
  EXPECT_NE(search_index(query)[0].product_id, 2);
  ASSERT_OK(segment.apply_changes(RowChange::kRelistProduct, Ids{2}, 101));
  EXPECT_EQ(search_index(query)[0].image_id, 8);
  ASSERT_OK(segment.apply_changes(RowChange::kDelistProduct, Ids{2}, 102));
  EXPECT_NE(search_index(query)[0].product_id, 2);
  EXPECT_EQ(segment.count_images({}), 100);
}

TEST_F(ColdSegmentTest, ListsAMerchantsImagesInAscendingId) {
  std::vector<ImageRow> rows = make_rows(4000);
  for (ImageRow& row : rows) row.merchant_id = row.image_id % 2;
  std::ranges::reverse(rows);
  ColdSegment& segment = add_segment(rows);
  ASSERT_OK(segment.apply_changes(RowChange::kMaskImage, Ids{3003}, 5000));
  const auto list_ids = [&](MerchantId merchant_id, ImageId min_image_id) {
    return get_image_ids(segment.list_merchant_images(merchant_id, min_image_id, 3, {}).value());
  };
  EXPECT_THAT(list_ids(0, 0), ElementsAre(0, 2, 4));
  EXPECT_THAT(list_ids(1, 3001), ElementsAre(3001, 3005, 3007));
  EXPECT_THAT(list_ids(1, 3998), ElementsAre(3999));
  EXPECT_THAT(list_ids(2, 0), IsEmpty());
}

TEST_F(ColdSegmentTest, ListContinuesAcrossLookupPages) {
  std::vector<ImageRow> rows = make_rows(12'000);
  Ids expected_ids;
  for (ImageRow& row : rows) {
    row.merchant_id = row.image_id % 8 == 0 ? row.image_id % 16 : 1;
    if (row.merchant_id == 1) expected_ids.push_back(row.image_id);
  }
  ColdSegment& segment = add_segment(rows);
  const KeyRange range{1, 1};
  ASSERT_GT(segment.get_file().get_lookup_table(kByMerchant).select_pages({&range, 1}).size(), 2);
  for (const std::size_t limit : {7, 5000}) {
    Ids ids;
    for (bool has_more = true; has_more;) {
      const auto images =
          segment.list_merchant_images(1, ids.empty() ? 0 : ids.back() + 1, limit, {}).value();
      for (const ImageRow& image : images) ids.push_back(image.image_id);
      has_more = images.size() == limit;
    }
    EXPECT_EQ(ids, expected_ids);
  }
}

TEST_F(ColdSegmentTest, FileDoesNotDependOnThreadCount) {
  const std::vector<ImageRow> rows = make_rows(40'000);
  add_segment(rows);
  ASSERT_OK(build_segment(rows, get_segment_path(1), 1));
  EXPECT_TRUE(read_file(get_segment_path(0)).value() == read_file(get_segment_path(1)).value());
}

TEST_F(ColdSegmentTest, OpenDetectsCorruptionOfTheHeaderAndOfEverySection) {
  std::vector<ImageRow> rows = make_rows(500);
  rows[0].vector = rows[1].vector;
  std::vector<std::uint64_t> offsets = {0, 8, 20, kPageBytes - 1};
  for (const SectionExtent& section : add_segment(rows).get_file().header.sections) {
    if (section.byte_count > 0)
      offsets.push_back(section.first_page * kPageBytes + section.byte_count - 1);
  }
  for (const std::uint64_t offset : offsets) {
    corrupt_byte(offset);
    EXPECT_EQ(ColdSegment::open(get_segment_path(0)).status().code(), StatusCode::kDataLoss)
        << offset;
    corrupt_byte(offset);
  }
  EXPECT_OK(ColdSegment::open(get_segment_path(0)));
}

TEST_F(ColdSegmentTest, TruncationIsDataLoss) {
  add_segment(make_rows(500));
  std::filesystem::resize_file(get_segment_path(0), kPageBytes);
  EXPECT_EQ(ColdSegment::open(get_segment_path(0)).status().code(), StatusCode::kDataLoss);
  search_unchecked(make_query(synthetic::embed_image(1)));
  EXPECT_EQ(targets_[0].status.code(), StatusCode::kDataLoss);
}

TEST_F(ColdSegmentTest, CorruptLookupPageFailsTheChange) {
  ColdSegment& segment = add_segment(make_rows(500));
  corrupt_byte(segment.get_file().header.first_lookup_pages[kByImage] * kPageBytes + 100);
  EXPECT_EQ(segment.apply_changes(RowChange::kMaskImage, Ids{1}, 600).code(),
            StatusCode::kDataLoss);
  EXPECT_EQ(segment.find_image(1, {}).status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(segment.count_images({}), 500);
}

TEST_F(ColdSegmentTest, UnknownVersionIsNotCorruption) {
  add_segment(make_rows(10));
  corrupt_byte(offsetof(HeaderPrefix, version));
  EXPECT_EQ(ColdSegment::open(get_segment_path(0)).status().code(), StatusCode::kUnimplemented);
}

TEST_F(ColdSegmentTest, StaysWithinItsRowCostsWithEveryAttributeAtItsWorst) {
  std::vector<ImageRow> rows = make_rows(300'000);
  for (ImageRow& row : rows) {
    row.vector = encode_half_vector(synthetic::embed_query(4 * row.image_id, row.image_id));
    row.image_id = mix_bits(row.image_id);
    row.product_id = mix_bits(row.image_id);
    row.merchant_id = mix_bits(row.image_id % 3000);
    row.category_id = row.product_id % 4000;
  }
  const index::IndexUsage usage = add_segment(rows).get_usage();
  EXPECT_LE(usage.memory_bytes, rows.size() * index::kResidentBytesPerRow[Tier::kCold]);
  EXPECT_LE(usage.disk_bytes, rows.size() * index::kColdDiskBytesPerRow);
}

// The files hold make_rows(40), with the vector of image 3 repeated in image 39. From version 2 on,
// the category is the product ID.
class GoldenFileTest : public ColdSegmentFixture, public testing::WithParamInterface<int> {
 protected:
  ColdSegment& segment_ = *segments_.emplace_back(
      ColdSegment::open(fmt::format(KESTREL_TEST_DATA "/cold_segment_v{}.bin", GetParam()))
          .value());
};

TEST_P(GoldenFileTest, HoldsEveryImage) {
  EXPECT_EQ(segment_.count_images({}), 40);
  for (ImageRow expected : make_rows(39)) {
    expected.category_id = GetParam() == 1 ? 0 : expected.product_id;
    ImageRow actual = segment_.find_image(expected.image_id, {}).value().value();
    index::SearchQuery query = make_query(decode_half_vector(expected.vector));
    EXPECT_GT(compute_dot_product(query.vector, decode_half_vector(actual.vector)), 0.999);
    actual.vector = expected.vector;
    EXPECT_EQ(actual, expected);
    query.min_score = 1;
    EXPECT_THAT(get_image_ids(search_index(query)), testing::Contains(expected.image_id));
  }
  index::SearchQuery query = make_query(synthetic::embed_image(3));
  query.limit = 2;
  EXPECT_THAT(get_image_ids(search_index(query)), ElementsAre(39, 3));
  const CategoryId category_id = 5;
  query.category_ids = {&category_id, 1};
  EXPECT_EQ(search_index(query).size(), GetParam() == 1 ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(Versions, GoldenFileTest, testing::Values(1, 2, 3));

// Release 0.1.0 wrote these flags after it masked image 21 and 3, and delisted product 2.
TEST_F(ColdSegmentTest, RestoresTheMaskCheckpointOfVersion1) {
  const std::string flags(
      "\xaa\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x00"
      "\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00",
      24);
  const auto segment = ColdSegment::open(KESTREL_TEST_DATA "/cold_segment_v1.bin").value();
  ASSERT_EQ(segment->get_masks().encode_flags(100).size(), flags.size());
  segment->get_masks().restore_flags(flags);
  for (ImageId id = 0; id < 40; ++id) {
    const std::optional<ImageRow> image = segment->find_image(id, {}).value();
    EXPECT_EQ(image.has_value(), id != 21 && id != 3) << id;
    EXPECT_EQ(image && image->is_delisted != 0, id / 4 == 2) << id;
  }
  EXPECT_EQ(segment->get_masks().encode_flags(100), flags);
}

}  // namespace
}  // namespace kestrel::cold
