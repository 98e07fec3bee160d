#include "support/planner_fixture.h"
#include "support/status_assertions.h"

namespace kestrel::planner {
namespace {

using HandoffRestartTest = PlannerFixture;

TEST_F(HandoffRestartTest, BuildWithoutItsShuffleOutputRestartsTheHandoff) {
  const auto find_handoff = [&] { return manifest::find_job(current, pb::JOB_KIND_HANDOFF); };
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(1);
  ASSERT_EQ(find_handoff()->tasks_size(), 2);
  const pb::Job failed = *find_handoff();
  edit_manifest([&](pb::Manifest& next) {
    next.set_feature_level(kFeatureLevel);
    ASSERT_OK(manifest::fail_attempt(next, failed.tasks(1).attempt_id(),
                                     manifest::make_job_restart_error("")));
  });
  run_for_seconds(0.5);
  EXPECT_EQ(manifest::find_by_id(current.jobs(), failed.id()), nullptr);
  EXPECT_EQ(current.watermark(), 0);
  run_for_seconds(10);
  EXPECT_EQ(current.watermark(), 500);
}

TEST_F(HandoffRestartTest, BuilderRestartKeepsTheFinishedTasks) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(1);
  const pb::Job job = *manifest::find_job(current, pb::JOB_KIND_HANDOFF);
  ASSERT_EQ(job.tasks_size(), 2);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  pb::NodeStatus& builder = nodes[job.tasks(1).builder()].status;
  builder.set_incarnation(builder.incarnation() + 1);
  run_for_seconds(2);
  const pb::Job* kept = manifest::find_by_id(current.jobs(), job.id());
  ASSERT_NE(kept, nullptr);
  EXPECT_EQ(kept->tasks(1).failure_count(), 1);
}

}  // namespace
}  // namespace kestrel::planner
