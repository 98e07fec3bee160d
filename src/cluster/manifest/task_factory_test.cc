#include "cluster/manifest/task_factory.h"

#include <gtest/gtest.h>

namespace kestrel::manifest {
namespace {

// Returns the rows that a handoff of `moved_row_count` rows builds. Each position has one row.
std::uint64_t count_rebuilt_rows(const std::vector<std::uint64_t>& segment_row_counts,
                                 std::uint64_t moved_row_count) {
  pb::Partition partition;
  LogPosition position = 0;
  for (const std::uint64_t row_count : segment_row_counts) {
    pb::Segment& segment = *partition.add_segments();
    segment.set_row_count(row_count);
    segment.set_through_position(position += row_count);
  }
  pb::Segment shuffled;
  shuffled.set_row_count(moved_row_count);
  shuffled.set_through_position(position + moved_row_count);
  const pb::Task task = make_handoff_build_task(partition, shuffled);
  EXPECT_EQ(task.build().through_position() - task.after_position(), task.estimated_row_count());
  return task.estimated_row_count();
}

TEST(TaskFactoryTest, HandoffMergesOnlySegmentsOfComparableSize) {
  EXPECT_EQ(count_rebuilt_rows({}, 10), 10);
  EXPECT_EQ(count_rebuilt_rows({5}, 10), 10);
  EXPECT_EQ(count_rebuilt_rows({5, 1000}, 10), 1010);
  EXPECT_EQ(count_rebuilt_rows({12'000'000, 1'000'000}, 200'000), 1'200'000);
  EXPECT_EQ(count_rebuilt_rows({12'000'000, 1'000'000}, 25'000), 25'000);
  EXPECT_EQ(count_rebuilt_rows({12'000'000, 1'000'000, 25'000}, 25'000), 50'000);
  EXPECT_EQ(count_rebuilt_rows({12'000'000, 1'000'000, 50'000}, 25'000), 1'075'000);
}

TEST(TaskFactoryTest, HotJoinReadsTheLogAfterItsOldestSnapshot) {
  std::array<pb::Partition, 3> partitions;
  partitions[0].add_segments()->set_through_position(300);
  partitions[1].add_segments()->set_through_position(100);
  partitions[2].add_segments()->set_through_position(200);
  for (pb::Partition& partition : partitions) partition.mutable_segments(0)->add_row_sets();
  const pb::Task task =
      make_join_task({}, Tier::kHot, 9, {&partitions[0], &partitions[1], &partitions[2]});
  EXPECT_EQ(task.log_after_position(), 100);
  EXPECT_EQ(task.row_sets_size(), 3);
}

}  // namespace
}  // namespace kestrel::manifest
