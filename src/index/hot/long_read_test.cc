#include <gmock/gmock.h>

#include "index/hot/hot_index.h"
#include "support/status_assertions.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::hot {
namespace {

TEST(LongReadTest, ListsAndCountsReachCheckpoints) {
  constexpr std::uint64_t kRowCount = 5000;
  std::vector<ImageRow> rows;
  for (ImageId image_id = 0; image_id < kRowCount; ++image_id) {
    ImageRow& row = rows.emplace_back(synthetic::make_image_row(image_id, image_id + 1, 0));
    row.merchant_id = row.product_id = 1;
  }
  const std::unique_ptr<HotIndex> hot_index = HotIndex::create_empty();
  ASSERT_OK(hot_index->append_rows(rows));
  int checkpoint_count = 0;
  const auto count_checkpoint = [&](index::WorkUnits) {
    ++checkpoint_count;
    return Status();
  };
  index::WorkBudget budget(Deadline::max(), count_checkpoint);

  EXPECT_EQ(hot_index->count_images({}, &budget), kRowCount);
  EXPECT_EQ(std::exchange(checkpoint_count, 0), 1);
  for (const auto list_images : {&HotIndex::list_merchant_images, &HotIndex::list_product_images}) {
    const auto page = std::invoke(list_images, *hot_index, 1, 40, 2, index::ReadView(), &budget);
    EXPECT_THAT(page.value(), testing::ElementsAre(testing::Field(&ImageRow::image_id, 40),
                                                   testing::Field(&ImageRow::image_id, 41)));
    EXPECT_GT(std::exchange(checkpoint_count, 0), 5);
  }
}

}  // namespace
}  // namespace kestrel::hot
