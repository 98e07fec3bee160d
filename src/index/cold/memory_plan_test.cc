#include <gtest/gtest-spi.h>

#include "index/common/row_costs.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using MemoryPlanTest = ColdSegmentFixture;

TEST_F(MemoryPlanTest, KnownIssueManyMerchantsExceedTheSizeOfAnUnbuiltRow) {
  std::vector<ImageRow> rows = make_rows(100'000);
  for (ImageRow& row : rows) {
    row.product_id = row.merchant_id = mix_bits(row.image_id);
    row.category_id = row.image_id;
  }
  const index::IndexUsage usage = add_segment(rows).get_usage();
  EXPECT_LE(usage.memory_bytes / rows.size(), index::kMaxResidentBytesPerRow[Tier::kCold]);
  EXPECT_LE(usage.disk_bytes / rows.size(), index::kMaxColdDiskBytesPerRow);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(usage.memory_bytes / rows.size(), index::kResidentBytesPerRow[Tier::kCold]),
      "kResidentBytesPerRow");
}

}  // namespace
}  // namespace kestrel::cold
