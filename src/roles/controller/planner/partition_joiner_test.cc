#include <gmock/gmock.h>

#include "cluster/manifest/feature_level.h"
#include "support/sized_cluster_fixture.h"

namespace kestrel::planner {
namespace {

class JoinTest : public PlannerFixture {
 protected:
  // Gives 4 hot partitions, and then hands off most of their rows.
  void start_and_shrink() {
    start_with_rows(250'000);
    run_for_seconds(700);
    ASSERT_EQ(current.hot().partitions_size(), 4);
    request_handoff(220'000);
    run_for_seconds(500);
    ASSERT_EQ(current.hot().partitions_size(), 4);
  }

  const pb::Job* find_join() const { return manifest::find_job(current, pb::JOB_KIND_JOIN); }

  void run_until_join_starts() {
    for (int step = 0; step < 2000 && find_join() == nullptr; ++step) run_for_seconds(0.5);
    ASSERT_NE(find_join(), nullptr);
  }
};

TEST_F(JoinTest, ShrunkenSiblingsJoinAfterTheDelayAndSplitAgain) {
  start_and_shrink();
  run_for_seconds(200);
  ASSERT_EQ(current.hot().partitions_size(), 1);
  EXPECT_EQ(current.hot().routing().nodes_size(), 0);
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 2);
  upload_rows(200'000);
  run_for_seconds(20);
  EXPECT_GT(current.hot().partitions_size(), 1);
}

TEST_F(JoinTest, StandbyFinishesAJoinAfterItsBuilderIsLost) {
  start_and_shrink();
  run_until_join_starts();
  nodes[find_join()->tasks(0).builder()].is_silent = true;
  nodes[current.controller()].is_silent = true;
  run_for_seconds(30);
  EXPECT_EQ(current.hot().partitions_size(), 1);
}

TEST_F(JoinTest, CorruptOutputIsBuiltAgain) {
  start_and_shrink();
  run_until_join_starts();
  const SegmentId corrupt_id = find_join()->tasks(0).build().first_segment_id();
  corrupt_segment_ids.insert(corrupt_id);
  run_for_seconds(30);
  ASSERT_EQ(current.hot().partitions_size(), 1);
  EXPECT_NE(current.hot().partitions(0).segments(0).id(), corrupt_id);
}

TEST_F(JoinTest, JoinThatDoesNotFitIsCancelledAndRepeatedLater) {
  start_and_shrink();
  nodes["hot-0"].is_stalled = nodes["hot-1"].is_stalled = true;
  run_until_join_starts();
  nodes["hot-0"].status.set_is_out_of_memory(true);
  run_for_seconds(5);
  EXPECT_EQ(find_join(), nullptr);
  nodes["hot-0"].status.set_is_out_of_memory(false);
  nodes["hot-0"].is_stalled = nodes["hot-1"].is_stalled = false;
  run_for_seconds(500);
  EXPECT_EQ(current.hot().partitions_size(), 4);
  run_for_seconds(200);
  EXPECT_EQ(current.hot().partitions_size(), 1);
}

using ImportedJoinTest = SizedClusterFixture;

TEST_F(ImportedJoinTest, FlatTreeJoinsInGroupsOnlyAfterItHasShrunk) {
  settings.partition_max_rows = 1'000'000;
  add_machines(4, {8, 31, 100});
  import_rows(24'000'000, 16'000'000, 150);
  settings.partition_max_rows = 4'000'000;
  planners.clear();
  run_for_seconds(700);
  ASSERT_EQ(current.hot().partitions_size(), 20);
  request_handoff(current.watermark() + 10'000'000);
  run_for_seconds(900);
  EXPECT_THAT(current.hot().partitions_size(), testing::AllOf(testing::Ge(3), testing::Le(5)));
  EXPECT_EQ(current.hot().routing().nodes(0).child_ids_size(), 20);
  EXPECT_TRUE(is_settled());
}

TEST_F(ImportedJoinTest, LargePartitionsJoinAfterAnUpgradeHasRaisedTheLimit) {
  settings.partition_max_rows = 16'000'000;
  add_machines(8, {8, 31, 1000});
  import_rows(300'000'000, 75'000'000, 150);
  run_for_seconds(700);
  ASSERT_EQ(current.hot().partitions_size(), 6);
  ASSERT_EQ(current.cold().partitions_size(), 18);
  settings = {};
  planners.clear();
  run_for_seconds(2000);
  EXPECT_EQ(current.hot().partitions_size(), 1);
  EXPECT_LE(current.cold().partitions_size(), 7);
  EXPECT_TRUE(is_settled());
  const std::uint64_t version = current.version();
  run_for_seconds(700);
  EXPECT_EQ(current.version(), version);
}

}  // namespace
}  // namespace kestrel::planner
