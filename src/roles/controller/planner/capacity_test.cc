#include "roles/controller/planner/capacity.h"

#include <gtest/gtest.h>

#include "index/common/row_costs.h"
#include "roles/controller/planner/resource_pools.h"
#include "support/planner_fixture.h"

namespace kestrel::planner {
namespace {

TEST(BuilderLimitTest, CountsOnScratchFilesOnlyAsFarAsTheDiskAllows) {
  pb::NodeStatus builder;
  builder.set_memory_capacity_bytes(8ULL << 30);
  const auto get_limit_rows = [&](double disk_bytes, Tier tier) {
    builder.set_disk_size_bytes(disk_bytes);
    return get_builder_limit_rows(builder, tier);
  };
  EXPECT_NEAR(get_limit_rows(24e9, Tier::kHot), 22e6, 0.5e6);
  EXPECT_NEAR(get_limit_rows(48e9, Tier::kHot), 25e6, 1);
  EXPECT_NEAR(get_limit_rows(1e12, Tier::kHot), 36.5e6, 0.5e6);
  EXPECT_EQ(get_limit_rows(1e12, Tier::kCold), get_limit_rows(24e9, Tier::kCold));
}

class HotCapacityTest : public PlannerFixture {};

TEST_F(HotCapacityTest, RowsOfTheLargestSizeLeaveHalfOfTheSwapReserve) {
  settings.partition_max_rows = 100'000'000;
  run_for_seconds(60);
  const double index_bytes =
      nodes["hot-0"].status.memory_capacity_bytes() * index::kIndexMemoryShare;
  const double share = current.hot_capacity_rows() * index::kMaxHotBytesPerRow / index_bytes;
  EXPECT_LE(share, 1 - kMemoryReserveShare / 2);
  EXPECT_GT(share, 1 - kMemoryReserveShare);
}

}  // namespace
}  // namespace kestrel::planner
