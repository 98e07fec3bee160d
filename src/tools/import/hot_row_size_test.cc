#include "tools/import/hot_row_size.h"

#include <gtest/gtest.h>

#include "index/common/row_costs.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::bulk_import {
namespace {

std::vector<ImageRow> make_rows(std::size_t row_count) {
  std::vector<ImageRow> rows;
  rows.reserve(row_count);
  for (ImageId id = 0; id < row_count; ++id) rows.push_back(synthetic::make_image_row(id, 0, id));
  return rows;
}

TEST(HotRowSizeTest, DependsOnPhotosPerProduct) {
  std::vector<ImageRow> rows = make_rows(20'000);
  const std::uint32_t grouped_bytes = measure_hot_bytes_per_row(rows, 1).value();
  for (ImageRow& row : rows) row.product_id = row.image_id;
  EXPECT_GT(measure_hot_bytes_per_row(rows, 1).value(), grouped_bytes * 1.25);
}

TEST(HotRowSizeTest, SmallSampleGivesTheBound) {
  EXPECT_EQ(measure_hot_bytes_per_row(make_rows(100), 1).value(),
            index::kResidentBytesPerRow[Tier::kHot]);
}

}  // namespace
}  // namespace kestrel::bulk_import
