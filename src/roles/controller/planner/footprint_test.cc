#include "roles/controller/planner/footprint.h"

#include <gtest/gtest.h>

namespace kestrel::planner {
namespace {

TEST(FootprintTest, RowsWithAMerchantEachCountAtTheirMeasuredSize) {
  constexpr double kRowCount = 250'000;
  EXPECT_EQ(compute_row_footprint(Tier::kHot, Footprint{1, 345} * kRowCount).memory_bytes, 345);
  const Footprint cold = compute_row_footprint(Tier::kCold, Footprint{1, 56, 260} * kRowCount);
  EXPECT_EQ(cold.memory_bytes, 56);
  EXPECT_EQ(cold.disk_bytes, 260);
}

}  // namespace
}  // namespace kestrel::planner
