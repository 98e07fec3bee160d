#include <gmock/gmock.h>

#include "support/planner_fixture.h"

namespace kestrel::planner {
namespace {

using TaskAssignerTest = PlannerFixture;

TEST_F(TaskAssignerTest, BuilderWithoutTheStoreLosesItsTaskOnlyToOneWithIt) {
  start_with_rows(1000);
  for (const char* name : {"builder-0", "builder-1"}) {
    nodes[name].is_stalled = true;
    nodes[name].status.set_store_error("timeout");
  }
  request_handoff(500);
  run_for_seconds(1);
  const pb::Task task = current.jobs(0).tasks(0);
  run_for_seconds(60);
  EXPECT_EQ(current.jobs(0).tasks(0).attempt_id(), task.attempt_id());

  FakeNode& other = nodes[task.builder() == "builder-0" ? "builder-1" : "builder-0"];
  other.is_stalled = false;
  other.status.clear_store_error();
  run_for_seconds(20);
  EXPECT_EQ(current.watermark(), 500);
}

TEST_F(TaskAssignerTest, StoreErrorCancelsAnAttemptOnlyAfterAsLongAsItHadRun) {
  start_with_rows(1000);
  for (const char* name : {"builder-0", "builder-1"}) nodes[name].is_stalled = true;
  request_handoff(500);
  run_for_seconds(100);
  const pb::Task task = current.jobs(0).tasks(0);
  nodes[task.builder()].status.set_store_error("SlowDown");
  run_for_seconds(90);
  EXPECT_EQ(current.jobs(0).tasks(0).attempt_id(), task.attempt_id());
  run_for_seconds(20);
  EXPECT_NE(current.jobs(0).tasks(0).builder(), task.builder());
}

TEST_F(TaskAssignerTest, StoreErrorThatFollowsATaskDoublesItsTimeout) {
  start_with_rows(1000);
  for (const char* name : {"builder-0", "builder-1"}) nodes[name].is_stalled = true;
  request_handoff(500);
  std::set<std::uint64_t> attempt_ids;
  for (int second = 0; second < 200; ++second) {
    run_for_seconds(1);
    const pb::Task& task = current.jobs(0).tasks(0);
    attempt_ids.insert(task.attempt_id());
    for (const char* name : {"builder-0", "builder-1"})
      nodes[name].status.set_store_error(task.builder() == name ? "SlowDown" : "");
  }
  EXPECT_EQ(attempt_ids.size(), 5);  // Four ended after 10, 20, 40 and 80 s.
}

TEST_F(TaskAssignerTest, IdleBuilderWithAnEarlierStoreErrorGetsATask) {
  nodes["builder-0"].status.set_store_error("timeout");
  start_with_rows(150'000);
  edit_manifest(manifest::request_rebuild);
  run_for_seconds(0.5);
  ASSERT_GT(current.jobs_size(), 1);
  EXPECT_EQ(current.jobs(0).tasks(0).builder(), "builder-1");
  EXPECT_EQ(current.jobs(1).tasks(0).builder(), "builder-0");
}

TEST_F(TaskAssignerTest, BuildWaitsForASearchNodeOfAnEarlierRelease) {
  start_with_rows(1000);
  nodes["hot-1"].status.set_feature_level(kPreviousFeatureLevel);
  const SegmentId segment_id = current.hot().partitions(0).segments(0).id();
  edit_manifest(manifest::request_rebuild);
  run_for_seconds(60);
  EXPECT_EQ(current.hot().partitions(0).segments(0).id(), segment_id);
  EXPECT_THAT(planners.at("controller-0").list_blocked_jobs(),
              testing::ElementsAre(testing::HasSubstr("hot-1 runs an earlier release")));
  nodes["hot-1"].status.set_feature_level(kFeatureLevel);
  run_for_seconds(10);
  EXPECT_NE(current.hot().partitions(0).segments(0).id(), segment_id);
}

}  // namespace
}  // namespace kestrel::planner
