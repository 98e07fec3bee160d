// The split of a hot partition that has outgrown its nodes while the builders were slow.
#include "support/limited_cluster_fixture.h"

namespace kestrel::planner {
namespace {

using OversizedSplitTest = LimitedClusterFixture;

// Both replicas serve the partition from their margins, and neither may stage all its children.
TEST_F(OversizedSplitTest, PartitionWithinTheMarginsSpreadsToEmptyNodes) {
  constexpr double kMemoryBytes = 31ULL << 30;
  create_machines(/*machine_count=*/6, {kMemoryBytes, kMemoryBytes}, /*disk_bytes=*/1e12);
  run_for_seconds(5);
  builder_resume_time_ms = now_ms + 60'000;
  upload_allowed_rows(1.002 * index::kIndexMemoryShare * kMemoryBytes / kMemoryBytesPerRow[kHot]);
  int unavailable_s = 0;
  for (int elapsed_s = 0; elapsed_s < 300; ++elapsed_s) {
    run_for_seconds(1);
    unavailable_s += count_unavailable_partitions() > 0;
  }
  EXPECT_TRUE(has_recovered());
  EXPECT_EQ(current.watermark(), 0);
  EXPECT_GT(current.hot().partitions_size(), 1);
  EXPECT_LE(unavailable_s, 10);
}

}  // namespace
}  // namespace kestrel::planner
