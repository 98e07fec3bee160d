#include "index/hot/hot_index.h"

#include <gmock/gmock.h>

#include "index/common/row_costs.h"
#include "support/cpu_time.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using index::Hit;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::Not;

class HotIndexTest : public HotIndexFixture {
 protected:
  void apply_change(RowChange change, std::uint64_t id, LogPosition position) {
    ASSERT_OK(index_->apply_changes(change, {&id, 1}, position));
  }
};

TEST_F(HotIndexTest, EmptySnapshotHasNoImages) {
  generate_rows(1);
  data_.rows.clear();
  create_index(0);
  EXPECT_TRUE(search_vector(data_.queries[0]).empty());
  EXPECT_EQ(index_->count_images({}), 0);
  EXPECT_EQ(*index_->find_image(0, {}), std::nullopt);
}

TEST_F(HotIndexTest, UnlinkedRowsAreSearchable) {
  generate_rows(10'000, "clustered");
  ASSERT_OK(index_->append_rows(std::span(data_.rows).first(100)));
  EXPECT_EQ(index_->link_pending_rows(1000), 100);
  ASSERT_OK(index_->append_rows(std::span(data_.rows).subspan(100)));
  EXPECT_GT(index_->get_pending_row_count(), 5000);
  dataset::SearchResults actual;
  for (const Vector& query : data_.queries) actual.push_back(search_vector(query));
  EXPECT_GE(dataset::compute_recall(data_, dataset::search_exactly(data_, kThreadCount), actual),
            0.97);
}

TEST_F(HotIndexTest, ReplacementIsVisibleFromItsPosition) {
  generate_rows(100);
  data_.rows[99].image_id = 5;
  create_index(50);
  apply_change(RowChange::kMaskImage, 5, 100);
  EXPECT_THAT(*index_->find_image(5, {.read_position = 99}),
              Optional(Field(&ImageRow::position, 6)));
  EXPECT_THAT(*index_->find_image(5, {.read_position = 100}),
              Optional(Field(&ImageRow::position, 100)));
  EXPECT_EQ(index_->count_images({.read_position = 99}), 99);
  EXPECT_EQ(index_->count_images({.read_position = 100}), 99);
  EXPECT_THAT(search_row(data_.rows[5]), Not(Contains(Field(&Hit::position, 6))));
  query_.view.read_position = 99;
  EXPECT_EQ(search_row(data_.rows[5])[0].position, 6);
}

TEST_F(HotIndexTest, WatermarkExcludesOlderRows) {
  generate_rows(100);
  create_index(100);
  query_.view.after_position = 96;
  EXPECT_EQ(index_->count_images(query_.view), 4);
  EXPECT_EQ(*index_->find_image(95, query_.view), std::nullopt);
  EXPECT_THAT(search_row(data_.rows[95]), ElementsAre(Field(&Hit::product_id, 24)));
}

TEST_F(HotIndexTest, RelistingRestoresRowsThatWereStoredAsDelisted) {
  generate_rows(8);
  for (ImageRow& row : data_.rows) row.is_delisted = 1;
  create_index(4);
  EXPECT_TRUE(search_row(data_.rows[0]).empty());
  EXPECT_EQ(index_->count_images({}), 8);
  apply_change(RowChange::kRelistProduct, 0, 9);
  apply_change(RowChange::kRelistProduct, 1, 10);
  EXPECT_EQ(search_row(data_.rows[0]).size(), 2);
}

TEST_F(HotIndexTest, ProductAndMerchantMasksAffectOnlyOlderRows) {
  generate_rows(40);
  for (ImageRow& row : data_.rows) row.merchant_id = row.image_id < 20 ? 1 : 2;
  create_index(30);
  apply_change(RowChange::kMaskProduct, 0, 3);
  apply_change(RowChange::kMaskMerchant, 2, 39);
  EXPECT_EQ(index_->count_images({}), 40 - 2 - 18);
  EXPECT_EQ(index_->get_usage().masked_row_count, 20);
}

TEST_F(HotIndexTest, ListsMerchantImagesInIdOrder) {
  generate_rows(100);
  for (ImageRow& row : data_.rows) {
    row.merchant_id = row.image_id % 2;
    row.image_id = 1000 - row.image_id;
  }
  create_index(50);
  apply_change(RowChange::kMaskImage, 950, 101);
  const auto has_id = [](ImageId id) { return Field(&ImageRow::image_id, id); };
  EXPECT_THAT(*index_->list_merchant_images(0, 948, 3, {}),
              ElementsAre(has_id(948), has_id(952), has_id(954)));
  EXPECT_TRUE(index_->list_merchant_images(7, 0, 3, {})->empty());
}

TEST_F(HotIndexTest, RepeatedChangesOfALargeProductReachLaterRows) {
  generate_rows(1000);
  for (ImageRow& row : data_.rows) row.product_id = row.merchant_id = 7;
  const std::span<const ImageRow> rows = data_.rows;
  ASSERT_OK(index_->append_rows(rows.first(500)));
  for (const RowChange change : {RowChange::kDelistProduct, RowChange::kRelistProduct,
                                 RowChange::kDelistProduct, RowChange::kDelistProduct}) {
    apply_change(change, 7, 501);
    EXPECT_EQ(search_row(rows[0]).empty(), change == RowChange::kDelistProduct);
  }
  apply_change(RowChange::kMaskMerchant, 7, 501);
  ASSERT_OK(index_->append_rows(rows.subspan(500)));
  EXPECT_EQ(index_->count_images({}), 500);
  apply_change(RowChange::kDelistProduct, 7, 1001);
  EXPECT_TRUE(search_row(rows[500]).empty());
  apply_change(RowChange::kMaskMerchant, 7, 1002);
  EXPECT_EQ(index_->count_images({}), 0);
}

TEST_F(HotIndexTest, ProductMaskReachesInterleavedRows) {
  generate_rows(3000);
  for (ImageRow& row : data_.rows) row.product_id = row.image_id / 3 % 100;
  create_index(1500);
  for (ProductId product_id = 0; product_id < 100; ++product_id) {
    apply_change(RowChange::kMaskProduct, product_id, 3001 + product_id);
    ASSERT_EQ(index_->count_images({}), 3000 - 30 * (product_id + 1));
  }
}

TEST_F(HotIndexTest, RepeatedUploadsOfOneImageTakeLinearTimeAndLeaveTheLastCopy) {
  generate_rows(75'000);
  for (ImageRow& row : data_.rows) {
    row.image_id = 5;
    row.vector = data_.rows[0].vector;
  }
  ASSERT_OK(index_->append_rows(std::span(data_.rows).first(1)));
  const auto upload_rows = [&](std::size_t begin, std::size_t end) {
    for (const ImageRow& row : std::span(data_.rows).subspan(begin, end - begin)) {
      ASSERT_OK(index_->append_rows({&row, 1}));
      apply_change(RowChange::kMaskImage, 5, row.position);
    }
  };
  const double first_seconds = measure_cpu_seconds([&] { upload_rows(1, 5000); });
  upload_rows(5000, 70'000);
  // Visiting every older copy would take 29 times as long. The constant covers a growing array.
  EXPECT_LT(measure_cpu_seconds([&] { upload_rows(70'000, 75'000); }), 5 * first_seconds + 0.1);
  EXPECT_EQ(index_->count_images({}), 1);
  EXPECT_THAT(search_row(data_.rows[0]), ElementsAre(Field(&Hit::position, 75'000)));
}

TEST_F(HotIndexTest, MemoryIsWithinBounds) {
  constexpr std::size_t kRowCount = 40'000;
  const auto measure_bytes_per_row = [&] {
    for (ImageRow& row : data_.rows) row.merchant_id %= 100;
    create_index(kRowCount - 1000);
    return index_->get_usage().memory_bytes / kRowCount;
  };
  generate_rows(kRowCount);
  EXPECT_LE(measure_bytes_per_row(), 150);
  for (ImageRow& row : data_.rows) row.product_id = row.image_id;
  EXPECT_LE(measure_bytes_per_row(), 224);
  generate_rows(kRowCount, "clustered");
  for (ImageRow& row : data_.rows) {
    row.product_id = row.image_id;
    row.category_id = row.image_id % 100;
  }
  EXPECT_LE(measure_bytes_per_row(), 242);  // These image IDs are sparse.
  static_assert(242 <= index::kMaxHotBytesPerRow);
  for (ImageRow& row : data_.rows) {
    row.merchant_id = row.image_id;
    row.category_id = row.position;
  }
  create_index(kRowCount - 1000);
  EXPECT_LE(index_->get_usage().memory_bytes / kRowCount,
            index::kMaxHotBytesPerRow +
                index::compute_key_bytes_per_row(Tier::kHot, {kRowCount, kRowCount}, kRowCount));
}

TEST_F(HotIndexTest, ReadersFindEveryAppendedRowDuringLinking) {
  constexpr std::size_t kBatchSize = 40;
  generate_rows(10'000, "clustered");
  std::atomic<std::size_t> appended_count = kBatchSize;
  ASSERT_OK(index_->append_rows(std::span(data_.rows).first(kBatchSize)));
  const auto read_rows = [&](const std::stop_token& stop) {
    for (std::size_t step = 0; !stop.stop_requested(); ++step) {
      const ImageRow& row = data_.rows[appended_count - 1 - step % kBatchSize];
      ASSERT_THAT(search_row(row), Contains(Field(&Hit::image_id, row.image_id)));
      ASSERT_TRUE(index_->find_image(row.image_id, {})->has_value());
      ASSERT_EQ(index_->list_merchant_images(row.merchant_id, row.image_id, 1, {})->size(), 1);
      const auto images = index_->list_product_images(row.product_id, 0, 1000, {}).value();
      ASSERT_EQ(std::ranges::count(images, row.image_id, &ImageRow::image_id), 1);
      index_->link_pending_rows(10);
    }
  };
  const std::array<std::jthread, 2> readers = {std::jthread(read_rows), std::jthread(read_rows)};
  while (appended_count < data_.rows.size()) {
    ASSERT_OK(index_->append_rows(std::span(data_.rows).subspan(appended_count, kBatchSize)));
    appended_count += kBatchSize;
    index_->link_pending_rows(kBatchSize);
  }
  EXPECT_EQ(index_->get_pending_row_count(), 0);
}

}  // namespace
}  // namespace kestrel::hot
