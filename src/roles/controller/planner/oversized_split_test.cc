// The split of a hot partition that has outgrown its nodes while the builders were slow.
#include <gtest/gtest-spi.h>

#include "support/limited_cluster_fixture.h"

namespace kestrel::planner {
namespace {

using OversizedSplitTest = LimitedClusterFixture;

// Both replicas serve the partition from their margins, and neither may stage all its children.
TEST_F(OversizedSplitTest, KnownIssuePartitionWithinTheMarginsIsHandedOffBesideEmptyNodes) {
  constexpr double kMemoryBytes = 31ULL << 30;
  create_machines(/*machine_count=*/6, {kMemoryBytes, kMemoryBytes}, /*disk_bytes=*/1e12);
  run_for_seconds(5);
  builder_resume_time_ms = now_ms + 60'000;
  upload_allowed_rows(1.002 * index::kIndexMemoryShare * kMemoryBytes / kMemoryBytesPerRow[kHot]);
  ASSERT_TRUE(wait_for_recovery(300));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(current.watermark(), 0), "watermark");
}

}  // namespace
}  // namespace kestrel::planner
