#include <gmock/gmock.h>

#include "cluster/manifest/expiry.h"
#include "index/common/format_version.h"
#include "index/common/row_costs.h"
#include "support/planner_fixture.h"

namespace kestrel::planner {
namespace {

using testing::UnorderedElementsAre;
using PlannerTest = PlannerFixture;

constexpr TimeMs kDayMs = 86'400'000;

TEST_F(PlannerTest, FirstManifestIsPlacedAndThenStable) {
  run_for_seconds(600);
  EXPECT_EQ(current.version(), 1);
  EXPECT_THAT(current.hot().partitions(0).replicas(), UnorderedElementsAre("hot-0", "hot-1"));
  EXPECT_THAT(current.cold().partitions(0).replicas(), UnorderedElementsAre("cold-0", "cold-1"));
  EXPECT_EQ(current.api_keys(0).sha256(), "hash");
  EXPECT_EQ(current.upload_limit(), current.hot_capacity_rows());
  EXPECT_GT(current.upload_limit(), 100'000'000);
}

TEST_F(PlannerTest, StandbyFinishesHandoffOfSilentController) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(1);
  nodes["controller-0"].is_silent = true;
  run_for_seconds(10);
  EXPECT_EQ(current.watermark(), 500);
  nodes["controller-0"].is_silent = false;
  run_for_seconds(10);
  EXPECT_EQ(current.controller(), "controller-1");
}

TEST_F(PlannerTest, StalledControllerReplacesAStalledOneOnlyAfterItsExit) {
  start_with_rows(1000);
  ASSERT_EQ(current.controller(), "controller-0");
  Planner standby({.controller_name = "controller-1"});
  std::vector statuses = {nodes["controller-0"].status, nodes["controller-1"].status};
  TimeMs time_ms = 0;
  for (; time_ms < 30'000; time_ms += 100) {
    for (pb::NodeStatus& status : statuses) {
      status.set_stalled_component("disk");
      status.set_age_ms(time_ms);
    }
    ASSERT_FALSE(standby.plan_next_manifest(current, {1000}, statuses, time_ms).has_value());
  }
  statuses[0].set_is_disconnected(true);
  EXPECT_TRUE(standby.plan_next_manifest(current, {1000}, statuses, time_ms).has_value());
}

TEST_F(PlannerTest, WatermarkWaitsForAReadyColdReplica) {
  start_with_rows(1000);
  nodes["cold-0"].is_stalled = nodes["cold-1"].is_stalled = true;
  request_handoff(500);
  run_for_seconds(1000);
  EXPECT_EQ(current.watermark(), 0);
  nodes["cold-0"].is_stalled = false;
  run_for_seconds(10);
  EXPECT_EQ(current.watermark(), 0) << "cold-1 is responsive and still loading";
  run_for_seconds(10);
  EXPECT_EQ(current.watermark(), 500);
}

TEST_F(PlannerTest, SegmentsOfAnOlderFormatAreRebuiltOnce) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(20);
  const auto get_segment = [&](Tier tier) -> pb::Segment& {
    return *manifest::get_mutable_layout(current, tier).mutable_partitions(0)->mutable_segments(0);
  };
  get_segment(Tier::kHot).mutable_index_file()->set_key("index");
  get_segment(Tier::kHot).clear_format_version();
  const SegmentId first_id = get_segment(Tier::kHot).id();
  run_for_seconds(20);
  ASSERT_EQ(get_segment(Tier::kHot).id(), first_id) << "the feature level is too low";
  edit_manifest([](pb::Manifest& next) { next.set_feature_level(kFeatureLevel); });
  for (const Tier tier : {Tier::kHot, Tier::kCold}) {
    const SegmentId old_id = get_segment(tier).id();
    get_segment(tier).mutable_index_file()->set_key("index");
    get_segment(tier).set_format_version(index::kFormatVersion[tier]);
    run_for_seconds(20);
    EXPECT_EQ(get_segment(tier).id(), old_id);
    get_segment(tier).clear_format_version();
    run_for_seconds(20);
    EXPECT_NE(get_segment(tier).id(), old_id);
    EXPECT_EQ(manifest::count_pending_builds(current), 0);
  }
}

TEST_F(PlannerTest, PartitionsBehindTheRefreshPositionAreRebuiltOnce) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(20);
  const LogPosition position = log.position;
  ASSERT_LT(current.cold().partitions(0).segments(0).reflected_position(), position);
  edit_manifest([&](pb::Manifest& next) { next.set_refresh_position(position); });
  run_for_seconds(20);
  EXPECT_GE(manifest::find_replay_position(current), position);
  const std::uint64_t version = current.version();
  run_for_seconds(20);
  EXPECT_EQ(current.version(), version);
}

TEST_F(PlannerTest, HandoffEvictsHotRows) {
  start_with_rows(1000);
  request_handoff(900);
  run_for_seconds(10);
  EXPECT_EQ(current.hot().partitions(0).segments(0).after_position(), 900);
  EXPECT_EQ(manifest::count_pending_builds(current), 0);
}

TEST_F(PlannerTest, SplitThatDoesNotFitInMemoryRestartsAfterAHandoff) {
  start_with_rows(1000);
  nodes["hot-0"].is_stalled = nodes["hot-1"].is_stalled = true;
  nodes["hot-0"].status.mutable_segments(0)->set_row_count(2 * settings.partition_max_rows);
  run_for_seconds(5);
  request_handoff(900);
  run_for_seconds(10);
  ASSERT_EQ(current.jobs_size(), 1);
  EXPECT_EQ(current.jobs(0).tasks(0).after_position(), 0);
  nodes["hot-0"].status.set_is_out_of_memory(true);
  run_for_seconds(5);
  ASSERT_EQ(current.jobs_size(), 1);
  EXPECT_EQ(current.jobs(0).tasks(0).after_position(), 900);
}

TEST_F(PlannerTest, ColdPartitionKeepsAtMostTwoSegmentsAndMergesThem) {
  start_with_rows(50'000);
  std::multiset<int> segment_counts;
  for (LogPosition position = 20'000; position < 30'000; position += 1000) {
    request_handoff(position);
    run_for_seconds(10);
    ASSERT_EQ(current.watermark(), position);
    segment_counts.insert(current.cold().partitions(0).segments_size());
  }
  EXPECT_EQ(*segment_counts.rbegin(), 2);
  EXPECT_GT(segment_counts.count(1), 1);
}

TEST_F(PlannerTest, LargeHandoffSplitsColdTierBetweenSteps) {
  start_with_rows(3'000'000);
  request_handoff(2'900'000);
  while (current.watermark() <= 1'000'000 && now_ms < 100'000) run_for_seconds(0.5);
  EXPECT_GT(current.cold().partitions_size(), 10);
  run_for_seconds(200);
  EXPECT_EQ(current.watermark(), 2'900'000);
  for (const auto& partition : current.cold().partitions()) {
    EXPECT_LE(manifest::count_built_rows(partition), settings.partition_max_rows);
  }
}

TEST_F(PlannerTest, HandoffIsShortenedToFitTheBuilders) {
  for (const char* name : {"builder-0", "builder-1"}) {
    nodes[name].status.set_memory_capacity_bytes(256 << 20);
  }
  start_with_rows(900'000);
  request_handoff(800'000);
  while (current.watermark() == 0 && now_ms < 100'000) run_for_seconds(0.5);
  EXPECT_EQ(current.watermark(), 400'000);
  run_for_seconds(100);
  EXPECT_EQ(current.watermark(), 800'000);
}

TEST_F(PlannerTest, WaitingSnapshotBecomesASplitIfThePartitionOutgrowsIt) {
  nodes["builder-0"].is_silent = nodes["builder-1"].is_silent = true;
  start_with_rows(1000);
  edit_manifest(manifest::request_rebuild);
  run_for_seconds(1);
  upload_rows(500'000);
  nodes["builder-0"].is_silent = false;
  run_for_seconds(0.5);
  EXPECT_GT(current.jobs(0).tasks(0).build().max_child_count(), 0);
  EXPECT_EQ(current.jobs(0).tasks(0).estimated_row_count(), 501'000);
}

TEST_F(PlannerTest, HandoffByAgeRunsInWeeklyBatches) {
  start_with_rows(1000);
  const auto advance_days = [&](int day_count) {
    const LogPosition watermark = current.watermark();
    log.time_ms += day_count * kDayMs;
    run_for_seconds(10);
    return current.watermark() > watermark;
  };
  EXPECT_FALSE(advance_days(157));
  EXPECT_TRUE(advance_days(1));
  EXPECT_FALSE(advance_days(7));
  EXPECT_TRUE(advance_days(1));
}

TEST_F(PlannerTest, UploadLimitRisesOnlyAfterMemoryIsFreed) {
  settings.hot_capacity_rows = 10'000;
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  start_with_rows(10'000);
  EXPECT_EQ(current.upload_limit(), 10'000);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = false;
  run_for_seconds(20);
  const std::uint64_t hot_row_count = manifest::count_built_rows(current.hot().partitions(0));
  EXPECT_NEAR(hot_row_count, 7000, 100);
  EXPECT_EQ(current.upload_limit(), 20'000 - hot_row_count);
}

TEST_F(PlannerTest, ReservedPositionsCountAsNoRowsAndDoNotAge) {
  reserves_positions = true;
  settings.hot_capacity_rows = 10'000;
  run_for_seconds(1);
  log.time_ms += 200 * kDayMs;
  run_for_seconds(20);
  EXPECT_EQ(current.watermark(), 0);
  EXPECT_EQ(current.last_id(), manifest::make_initial_manifest().last_id()) << "a job has run";

  log.time_ms -= 200 * kDayMs;
  upload_rows(10'000);
  run_for_seconds(20);
  EXPECT_NEAR(current.watermark() - manifest::kReservedPositionCount, 3000, 100);
  EXPECT_NEAR(manifest::count_built_rows(current.hot().partitions(0)), 7000, 100);
}

TEST_F(PlannerTest, IdenticalVectorsAreNotSplitAgainUntilTheyDouble) {
  are_vectors_identical = true;
  start_with_rows(150'000);
  const std::uint64_t version = current.version();
  upload_rows(100'000);
  run_for_seconds(100);
  EXPECT_EQ(current.version(), version);
  are_vectors_identical = false;
  upload_rows(100'000);
  run_for_seconds(10);
  EXPECT_GT(current.hot().partitions_size(), 1);
}

TEST_F(PlannerTest, NodeSwapsOneLargePartitionAtATime) {
  settings.partition_max_rows = 1'000'000;
  start_with_rows(4'000'000);
  edit_manifest(manifest::request_rebuild);
  for (int step = 0; step < 60; ++step) {
    run_for_seconds(0.5);
    ASSERT_LE(std::ranges::count_if(
                  current.jobs(),
                  [](const pb::Job& job) { return !job.staged_hot().partitions().empty(); }),
              1);
  }
  EXPECT_EQ(manifest::count_pending_builds(current), 0);
}

TEST_F(PlannerTest, BuilderOfThePreviousReleaseGetsNoTask) {
  start_with_rows(1000);
  for (const char* name : {"builder-0", "builder-1"}) {
    nodes[name].status.set_feature_level(kPreviousFeatureLevel);
  }
  request_handoff(500);
  run_for_seconds(30);
  ASSERT_EQ(current.jobs_size(), 1);
  EXPECT_EQ(current.jobs(0).tasks(0).builder(), "");
  nodes["builder-1"].status.set_feature_level(kFeatureLevel);
  run_for_seconds(30);
  EXPECT_EQ(current.watermark(), 500);
}

TEST_F(PlannerTest, SilentBuilderLosesItsAttempt) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(0.5);
  const pb::Task task = current.jobs(0).tasks(0);
  nodes[task.builder()].is_silent = true;
  run_for_seconds(10);
  pb::Manifest next = current;
  EXPECT_TRUE(absl::IsNotFound(manifest::complete_attempt(next, task.attempt_id(), {})));
  run_for_seconds(5);
  EXPECT_EQ(current.watermark(), 500);
}

TEST_F(PlannerTest, RestartedBuilderGetsANewAttempt) {
  start_with_rows(1000);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  request_handoff(500);
  run_for_seconds(1);
  const pb::Task task = current.jobs(0).tasks(0);
  nodes[task.builder()].status.set_incarnation(99);
  run_for_seconds(0.5);
  EXPECT_GT(current.jobs(0).tasks(0).attempt_id(), task.attempt_id());
}

TEST_F(PlannerTest, FailedTaskIsRetriedOnAnotherBuilder) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(0.5);
  const pb::Task task = current.jobs(0).tasks(0);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  edit_manifest([&](auto& next) {
    ASSERT_TRUE(
        manifest::fail_attempt(next, task.attempt_id(), absl::InternalError("disk error")).ok());
  });
  run_for_seconds(2);
  EXPECT_NE(current.jobs(0).tasks(0).attempt_id(), 0);
  EXPECT_NE(current.jobs(0).tasks(0).builder(), task.builder());
}

TEST_F(PlannerTest, CorruptCommittedSegmentIsRebuiltAndBlocksNoHandoff) {
  start_with_rows(10'000);
  request_handoff(5000);
  run_for_seconds(10);
  const SegmentId corrupt_id = current.cold().partitions(0).segments(0).id();
  request_handoff(5100);
  corrupt_segment_ids.insert(corrupt_id);
  run_for_seconds(10);
  EXPECT_EQ(current.watermark(), 5100);
  EXPECT_NE(current.cold().partitions(0).segments(0).id(), corrupt_id);
}

TEST_F(PlannerTest, CorruptStagedSegmentIsBuiltAgain) {
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(1);
  const SegmentId corrupt_id = current.jobs(0).tasks(1).build().first_segment_id();
  corrupt_segment_ids.insert(corrupt_id);
  while (current.watermark() == 0 && now_ms < 100'000) run_for_seconds(0.5);
  ASSERT_EQ(current.watermark(), 500);
  EXPECT_NE(current.cold().partitions(0).segments(0).id(), corrupt_id);
}

TEST_F(PlannerTest, ImportSplitsAHotPartitionThatExceedsTheBuilderAndRepeatsACorruptSplit) {
  reserves_positions = true;
  run_for_seconds(1);
  edit_manifest([&](pb::Manifest& next) {
    next.set_feature_level(kFeatureLevel);
    pb::Job& job = manifest::add_job(next, pb::JOB_KIND_IMPORT, log.time_ms);
    job.mutable_import_plan()->set_row_count(120'000);
    job.mutable_import_plan()->set_are_files_written(true);
    *job.mutable_staged_hot() = make_layout(2, next);
    next.mutable_pending_import()->set_id(job.id());
    next.mutable_pending_import()->set_first_position(next.reserved_position_count() - 119'999);
    next.mutable_pending_import()->set_last_position(next.reserved_position_count());
  });
  run_for_seconds(0.5);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  edit_manifest([&](pb::Manifest& next) {
    ASSERT_TRUE(manifest::fail_attempt(next, next.jobs(0).tasks(0).attempt_id(),
                                       absl::ResourceExhaustedError("too many rows"))
                    .ok());
  });
  run_for_seconds(0.5);
  const pb::BuildSpec split = current.jobs(0).tasks(0).build();
  corrupt_segment_ids.insert(split.first_segment_id());
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = false;
  run_for_seconds(20);
  ASSERT_FALSE(current.has_pending_import());
  EXPECT_NE(manifest::find_by_id(current.hot().routing().nodes(), split.partition_id()), nullptr);
  EXPECT_EQ(manifest::find_by_id(current.hot().partitions(), split.first_child_id()), nullptr);
  EXPECT_EQ(current.hot().partitions_size(), 3);
  for (const auto& partition : current.hot().partitions()) EXPECT_EQ(partition.replicas_size(), 2);
}

TEST_F(PlannerTest, ColdRebuildThatCrashesItsBuilderBlocksNoHandoff) {
  start_with_rows(10'000);
  request_handoff(5000);
  run_for_seconds(10);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  edit_manifest(manifest::request_rebuild);
  run_for_seconds(1);
  request_handoff(6000);
  for (int incarnation = 100; incarnation < 110; ++incarnation) {
    for (const char* name : {"builder-0", "builder-1"}) {
      nodes[name].status.set_incarnation(incarnation);
    }
    run_for_seconds(10);
  }
  EXPECT_NE(manifest::find_job(current, pb::JOB_KIND_HANDOFF), nullptr);
}

class LargePlannerTest : public PlannerFixture {
 protected:
  // About 20 partitions of over 500,000 rows in each tier.
  LargePlannerTest() {
    settings.partition_max_rows = 1'000'000;
    start_with_rows(30'000'000);
    request_handoff(15'000'000);
    run_for_seconds(300);
    KESTREL_CHECK(manifest::count_pending_builds(current) == 0, "jobs={}", current.jobs_size());
  }

  void stall_builders(bool is_stalled) {
    nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = is_stalled;
  }
};

TEST_F(LargePlannerTest, ShuffleIsDividedAmongBuilders) {
  stall_builders(true);
  upload_rows(1000);
  request_handoff(16'000'000);
  run_for_seconds(1);
  const auto& tasks = current.jobs(0).tasks();
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_NE(tasks[0].builder(), tasks[1].builder());
  EXPECT_EQ(tasks[0].row_sets_size() + tasks[1].row_sets_size(), current.hot().partitions_size());
  stall_builders(false);
  run_for_seconds(30);
  EXPECT_EQ(current.watermark(), 16'000'000);
}

TEST_F(LargePlannerTest, FailingDividedShuffleIsRepeatedAsOneTask) {
  stall_builders(true);
  request_handoff(16'000'000);
  for (int failure_count = 0; failure_count < 2; ++failure_count) {
    run_for_seconds(1);
    ASSERT_EQ(current.jobs(0).tasks_size(), 2);
    edit_manifest([&](pb::Manifest& next) {
      const std::uint64_t attempt_id = next.jobs(0).tasks(1).attempt_id();
      ASSERT_TRUE(manifest::fail_attempt(next, attempt_id, absl::DataLossError("")).ok());
    });
  }
  run_for_seconds(1);
  ASSERT_EQ(current.jobs(0).tasks_size(), 1);
  EXPECT_FALSE(current.jobs(0).tasks(0).shuffle().skips_log());
}

TEST_F(LargePlannerTest, EvictionRaisesTheUploadLimitOnceEveryResponsiveReplicaReportsIt) {
  const std::uint64_t upload_limit = current.upload_limit();
  nodes["hot-0"].is_stalled = true;
  request_handoff(16'000'000);
  run_for_seconds(20);
  ASSERT_EQ(current.watermark(), 16'000'000);
  EXPECT_EQ(manifest::get_evicted_position(current), 15'000'000);
  EXPECT_GT(manifest::count_pending_builds(current), 0);
  EXPECT_EQ(current.upload_limit(), upload_limit);

  nodes["hot-0"].is_silent = true;
  run_for_seconds(5);
  EXPECT_EQ(manifest::get_evicted_position(current), 16'000'000);
  EXPECT_EQ(manifest::count_pending_builds(current), 0);
  std::uint64_t evicted_row_count = 0;
  for (const auto& partition : current.hot().partitions()) {
    EXPECT_EQ(partition.segments(0).after_position(), 15'000'000);
    EXPECT_GT(partition.segments(0).evicted_row_count(), 0);
    evicted_row_count += partition.segments(0).evicted_row_count();
  }
  EXPECT_EQ(current.upload_limit(), upload_limit + evicted_row_count);
}

TEST_F(LargePlannerTest, RestartedReplicaThatCannotLoadItsEvictedRowsGetsSnapshots) {
  request_handoff(15'100'000);
  run_for_seconds(60);
  ASSERT_EQ(manifest::get_evicted_position(current), 15'100'000);
  FakeNode& node = nodes["hot-0"];
  node.is_stalled = true;
  node.status.set_is_out_of_memory(true);
  for (pb::SegmentStatus& status : *node.status.mutable_segments()) {
    status.set_is_ready(false);
    status.clear_reusable_memory_bytes();
  }
  run_for_seconds(5);
  EXPECT_GT(current.jobs_size(), 0);
  for (const pb::Job& job : current.jobs()) {
    EXPECT_EQ(job.kind(), pb::JOB_KIND_SNAPSHOT);
    EXPECT_EQ(job.tasks(0).after_position(), 15'100'000);
  }
}

TEST_F(PlannerTest, SnapshotsAreRarerOnNodesThatLinkFaster) {
  settings.partition_max_rows = 16'000'000;
  for (const char* name : {"hot-0", "hot-1"}) nodes[name].status.set_thread_count(8);
  start_with_rows(12'000'000);
  const auto get_snapshot_id = [&] { return current.hot().partitions(0).segments(0).id(); };
  const SegmentId snapshot_id = get_snapshot_id();
  upload_rows(700'000);
  run_for_seconds(20);
  EXPECT_EQ(get_snapshot_id(), snapshot_id);
  nodes["hot-0"].status.set_thread_count(1);
  upload_rows(310'000);
  run_for_seconds(20);
  EXPECT_NE(get_snapshot_id(), snapshot_id);
}

TEST_F(LargePlannerTest, SmallHandoffRewritesNoHotPartitionUntilItsNodesAreOutOfMemory) {
  request_handoff(15'100'000);
  run_for_seconds(60);
  EXPECT_EQ(current.watermark(), 15'100'000);
  EXPECT_EQ(manifest::count_pending_builds(current), 0);
  for (const auto& partition : current.hot().partitions()) {
    EXPECT_EQ(partition.segments(0).after_position(), 15'000'000);
  }
  for (auto& [name, node] : nodes) node.status.set_is_out_of_memory(node.status.role() == "hot");
  run_for_seconds(100);
  EXPECT_EQ(current.watermark(), 15'100'000);
  for (const auto& partition : current.hot().partitions()) {
    EXPECT_EQ(partition.segments(0).after_position(), 15'100'000);
  }
}

TEST_F(LargePlannerTest, HandoffDoesNotWaitForQueuedRebuilds) {
  const std::uint64_t last_id = current.last_id();
  const auto count_rebuilt = [&] {
    return std::ranges::count_if(current.cold().partitions(), [&](const pb::Partition& partition) {
      return partition.segments(0).id() > last_id;
    });
  };
  edit_manifest(manifest::request_rebuild);
  run_for_seconds(0.5);
  request_handoff(15'001'000);
  while (current.watermark() == 15'000'000 && now_ms < 1'000'000) run_for_seconds(0.5);
  EXPECT_EQ(count_rebuilt(), 1);
  run_for_seconds(300);
  EXPECT_EQ(count_rebuilt(), current.cold().partitions_size());
}

TEST_F(LargePlannerTest, ColdRewritesFallDueAtDifferentPositions) {
  stall_builders(true);
  std::set<std::size_t> job_counts;
  for (int step = 0; step < 20; ++step) {
    log.position += 40'000'000;
    run_for_seconds(1);
    job_counts.insert(current.jobs_size());
  }
  EXPECT_GT(job_counts.size(), 10);
  EXPECT_EQ(*job_counts.rbegin(), manifest::list_partitions(current).size());
}

TEST_F(PlannerTest, SmallHotNodesDoNotLimitColdPartitions) {
  settings.partition_max_rows = 16'000'000;
  nodes["hot-0"].status.set_memory_capacity_bytes(1 << 30);
  run_for_seconds(1);
  // The other node is empty, so a partition may take the small one's indexes less their reserve.
  constexpr double kFittingRowCount = (1 << 30) * 0.92 * 15 / 16 / 236;
  EXPECT_LE(manifest::get_partition_max_rows(current, Tier::kHot), kFittingRowCount);
  EXPECT_GE(manifest::get_partition_max_rows(current, Tier::kHot), 0.95 * kFittingRowCount);
  EXPECT_EQ(manifest::get_partition_max_rows(current, Tier::kCold), 16'000'000);

  // Two copies must fit in the indexes of the median node.
  nodes["hot-1"].status.set_memory_capacity_bytes(1 << 30);
  run_for_seconds(1);
  EXPECT_LE(manifest::get_partition_max_rows(current, Tier::kHot), (1 << 30) * 0.92 / 2 / 236);
  EXPECT_EQ(manifest::get_partition_max_rows(current, Tier::kCold), 16'000'000);
}

TEST_F(PlannerTest, HotPartitionThatNoBuilderCanHoldIsHandedOff) {
  for (const char* name : {"builder-0", "builder-1"}) {
    nodes[name].status.set_memory_capacity_bytes(64 << 20);
    nodes[name].is_stalled = true;
  }
  start_with_rows(500'000);
  ASSERT_TRUE(current.handoff_requests().empty());
  edit_manifest([&](pb::Manifest& next) {
    const std::uint64_t attempt_id = next.jobs(0).tasks(0).attempt_id();
    ASSERT_TRUE(manifest::fail_attempt(next, attempt_id, absl::ResourceExhaustedError("")).ok());
  });
  run_for_seconds(1);
  ASSERT_EQ(current.handoff_requests_size(), 1);
  EXPECT_NEAR(current.handoff_requests(0).max_position(), 250'000, 10);
}

TEST_F(PlannerTest, SmallHotTierMakesRoomForTheLargestUpload) {
  settings.hot_capacity_rows = 2500;
  start_with_rows(2000);
  EXPECT_GE(current.upload_limit(), log.uploaded_image_count + 1000);
}

}  // namespace
}  // namespace kestrel::planner
