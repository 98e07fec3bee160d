
#include "index/common/row_costs.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

class MemoryPlanTest : public ColdSegmentFixture {
 protected:
  // Returns the memory of a row.
  std::uint64_t check_planned_size(index::KeyCounts keys) {
    std::vector<ImageRow> rows = make_rows(100'000);
    for (ImageRow& row : rows) {
      row.product_id = mix_bits(row.image_id);
      row.merchant_id = mix_bits(row.image_id % keys.merchant_count);
      row.category_id = row.image_id % keys.category_count;
    }
    const index::IndexUsage usage = add_segment(rows).get_usage();
    const double key_bytes = index::compute_key_bytes_per_row(Tier::kCold, keys, rows.size());
    const double max_bytes = index::kResidentBytesPerRow[Tier::kCold] + key_bytes;
    EXPECT_LE(max_bytes, index::kMaxResidentBytesPerRow[Tier::kCold]);
    EXPECT_LE(usage.memory_bytes, rows.size() * max_bytes);
    EXPECT_LE(usage.disk_bytes, rows.size() * (index::kColdDiskBytesPerRow + key_bytes));
    EXPECT_LE(usage.disk_bytes, rows.size() * index::kMaxColdDiskBytesPerRow);
    return usage.memory_bytes / rows.size();
  }
};

TEST_F(MemoryPlanTest, MerchantsAndCategoriesCostAtMostTheirPlannedSize) {
  check_planned_size({5000, 20'000});
}

TEST_F(MemoryPlanTest, OneMerchantPerRowCostsAtMostItsPlannedSize) {
  const std::uint64_t bytes_per_row = check_planned_size({100'000, 65'536});
  EXPECT_GT(bytes_per_row, index::kResidentBytesPerRow[Tier::kCold]);
}

}  // namespace
}  // namespace kestrel::cold
