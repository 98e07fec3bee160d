// Every job must finish once the live rows fit the running nodes.
#include <gmock/gmock.h>
#include <numeric>

#include "support/limited_cluster_fixture.h"

namespace kestrel::planner {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

constexpr double kMemoryBytes = 31ULL << 30;
constexpr double kLargeDiskBytes = 1e12;
constexpr double kRecoveryTimeoutS = 3600;

class BlockedJobTest : public LimitedClusterFixture {
 protected:
  void start_cluster(int machine_count, double disk_bytes = kLargeDiskBytes) {
    create_machines(machine_count, {kMemoryBytes, kMemoryBytes}, disk_bytes);
    run_for_seconds(5);
  }

  // Lets the hot tier split as it grows.
  void fill_hot_tier(double capacity_share) {
    const double row_count =
        capacity_share * current.memory_capacity().hot_bytes() / kMemoryBytesPerRow[kHot];
    for (int step = 0; step < 10; ++step) {
      upload_allowed_rows(row_count / 10);
      ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
    }
    run_for_seconds(200);
    ASSERT_EQ(current.watermark(), 0);
  }

  // As a restore does.
  void clear_placement() {
    planners.clear();
    current.clear_nodes();
    for (const Tier tier : kTiers) {
      for (auto& partition : *manifest::get_mutable_layout(current, tier).mutable_partitions()) {
        partition.clear_replicas();
      }
    }
  }
};

TEST_F(BlockedJobTest, PartitionThatOutgrowsItsNodesIsSplitAndSpreadWithoutAHandoff) {
  start_cluster(6);
  builder_resume_time_ms = now_ms + 60'000;
  upload_allowed_rows(1.2 * kMemoryBytes / kMemoryBytesPerRow[kHot]);
  EXPECT_TRUE(wait_for_recovery(300));
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(BlockedJobTest, HandoffIntoFullDisksIsReportedAndFinishesAfterDeletes) {
  start_cluster(2, 20e9);
  upload_allowed_rows(70'000'000);
  request_handoff(log.position);
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  upload_allowed_rows(50'000'000);
  request_handoff(log.position);
  run_for_seconds(3000);
  EXPECT_THAT(list_blocked_jobs(),
              Contains(AllOf(HasSubstr("lacks disk space"), HasSubstr("add cold nodes"))));
  EXPECT_EQ(count_unavailable_partitions(), 0);
  delete_cold_rows(0.3);
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
}

TEST_F(BlockedJobTest, UncommittedCancellationDoesNotLengthenTheBackoff) {
  start_cluster(2, 20e9);
  upload_allowed_rows(70'000'000);
  request_handoff(log.position);
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  upload_allowed_rows(50'000'000);
  request_handoff(log.position);
  loses_cancellations = true;
  for (int step = 0; step < 3000 && list_blocked_jobs().empty(); ++step) run_for_seconds(1);
  run_for_seconds(30);
  ASSERT_NE(manifest::find_job(current, pb::JOB_KIND_HANDOFF), nullptr);
  loses_cancellations = false;
  const std::uint64_t job_id = manifest::find_job(current, pb::JOB_KIND_HANDOFF)->id();
  run_for_seconds(5);
  const pb::Job* retry = manifest::find_job(current, pb::JOB_KIND_HANDOFF);
  ASSERT_NE(retry, nullptr);
  EXPECT_GT(retry->id(), job_id);
}

TEST_F(BlockedJobTest, CorruptPartitionOfDeadReplicasIsRebuilt) {
  start_cluster(4);
  upload_allowed_rows(1'000'000);
  request_handoff(log.position);
  ASSERT_TRUE(wait_for_recovery(300));
  corrupt_segment_ids.insert(current.cold().partitions(0).segments(0).id());
  for (const auto& name : current.cold().partitions(0).replicas()) nodes[name].is_silent = true;
  upload_allowed_rows(1000);
  request_handoff(log.position);
  EXPECT_TRUE(wait_for_recovery(300));
}

TEST_F(BlockedJobTest, ImportIntoAFilledHotTierCommits) {
  start_cluster(6);
  fill_hot_tier(0.75);
  start_import(1000);
  upload_allowed_rows(current.hot_capacity_rows() / 10);
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.imported_through_position(), current.reserved_position_count());
}

TEST_F(BlockedJobTest, RestoreOnSmallerNodesServesEveryPartition) {
  start_cluster(2);
  upload_allowed_rows(60'000'000);
  request_handoff(log.position - 30'000'000);
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  const LogPosition watermark = current.watermark();
  create_machines(10, {3e9, 3e9}, 4e9);
  clear_placement();
  EXPECT_TRUE(wait_for_recovery(300));
  EXPECT_EQ(current.watermark(), watermark);
}

TEST_F(BlockedJobTest, OutageOfTheHotTierStartsNoHandoffAndRefusesNoUpload) {
  start_cluster(8);
  fill_hot_tier(0.5);
  for (const bool is_silent : {true, false}) {
    for (int index = 0; index < 8; ++index) {
      get_node(kHot, index).is_silent = is_silent;
      run_for_seconds(20);
    }
    run_for_seconds(1200);
    EXPECT_GT(current.upload_limit(), log.uploaded_image_count);
  }
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(BlockedJobTest, OutageOfHalfOfTheHotNodesStartsNoHandoff) {
  for (int index = 0; index < 8; ++index) hot_node_names.push_back(fmt::format("hot-{}", index));
  start_cluster(8);
  fill_hot_tier(0.45);
  for (const bool is_silent : {true, false}) {
    for (int index = 0; index < 4; ++index) get_node(kHot, index).is_silent = is_silent;
    run_for_seconds(600);
  }
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(BlockedJobTest, RebootOfOneHotNodeOfAFullTierStartsNoHandoff) {
  for (int index = 0; index < 5; ++index) hot_node_names.push_back(fmt::format("hot-{}", index));
  start_cluster(5);
  fill_hot_tier(0.75);
  for (const bool is_silent : {true, false}) {
    get_node(kHot, 0).is_silent = is_silent;
    run_for_seconds(120);
  }
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(BlockedJobTest, HotNodesThatTimeOutInTurnStartNoHandoff) {
  for (int index = 0; index < 4; ++index) hot_node_names.push_back(fmt::format("hot-{}", index));
  start_cluster(4);
  fill_hot_tier(0.7);
  for (const bool is_silent : {true, false}) {
    for (const int index : {0, 1}) {
      get_node(kHot, index).is_silent = is_silent;
      run_for_seconds(10);
    }
    run_for_seconds(600);
  }
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(BlockedJobTest, PermanentLossOfOneHotNodeOfAFullTierEndsInAHandoff) {
  for (int index = 0; index < 5; ++index) hot_node_names.push_back(fmt::format("hot-{}", index));
  start_cluster(5);
  fill_hot_tier(0.75);
  get_node(kHot, 0).is_silent = true;
  run_for_seconds(1000);
  ASSERT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_GT(current.watermark(), 0);
}

TEST_F(BlockedJobTest, GradualStartAfterARestoreStartsNoHandoff) {
  start_cluster(8);
  fill_hot_tier(0.6);
  const int partition_count = current.hot().partitions_size();
  create_machines(8, {kMemoryBytes, kMemoryBytes}, kLargeDiskBytes);
  clear_placement();
  std::map<std::string, FakeNode> stopped_nodes;
  for (int index = 0; index < 8; ++index) {
    stopped_nodes.insert(nodes.extract(hot_node_names.emplace_back(fmt::format("hot-{}", index))));
  }
  for (const auto& node : stopped_nodes) {
    nodes.insert(node);
    run_for_seconds(60);
  }
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_EQ(current.watermark(), 0);
  EXPECT_EQ(current.hot().partitions_size(), partition_count);
}

TEST_F(BlockedJobTest, PermanentLossOfMostHotNodesEndsInAHandoff) {
  start_cluster(6);
  fill_hot_tier(0.5);
  for (int index = 2; index < 6; ++index) get_node(kHot, index).is_silent = true;
  run_for_seconds(1000);
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
  EXPECT_GT(current.watermark(), 0);
}

class HotRepairTest : public BlockedJobTest {
 protected:
  // Lets the repair fill the other hot nodes.
  void stop_hot_nodes(int node_count, int silent_count, double capacity_share) {
    for (int index = 0; index < node_count; ++index) {
      hot_node_names.push_back(fmt::format("hot-{}", index));
    }
    start_cluster(node_count);
    fill_hot_tier(capacity_share);
    for (int index = 0; index < silent_count; ++index) get_node(kHot, index).is_silent = true;
    run_for_seconds(200);
  }

  void complete_status(pb::NodeStatus& status) override {
    if (status.role() != "hot") return BlockedJobTest::complete_status(status);
    status.set_memory_capacity_bytes(kMemoryBytes - unreported_overhead_bytes_);
    BlockedJobTest::complete_status(status);
    status.set_memory_capacity_bytes(kMemoryBytes);
    for (pb::SegmentStatus& segment : *status.mutable_segments()) {
      const auto* partition =
          manifest::find_by_id(current.hot().partitions(), segment.partition_id());
      if (!refuses_pending_replicas_ || partition == nullptr ||
          !manifest::contains_name(partition->pending_replicas(), status.name())) {
        continue;
      }
      segment.set_is_ready(false);
      segment.set_is_out_of_memory(true);
      status.set_is_out_of_memory(true);
    }
  }

  double unreported_overhead_bytes_ = 0;
  bool refuses_pending_replicas_ = false;
};

TEST_F(HotRepairTest, RefusedCopyStartsNoHandoff) {
  stop_hot_nodes(/*node_count=*/3, /*silent_count=*/0, /*capacity_share=*/0.7);
  get_node(kHot, 0).is_silent = refuses_pending_replicas_ = true;
  run_for_seconds(200);
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(HotRepairTest, SurvivorsThatStopIndexingStartAHandoff) {
  stop_hot_nodes(/*node_count=*/3, /*silent_count=*/1, /*capacity_share=*/0.65);
  ASSERT_EQ(current.watermark(), 0);
  unreported_overhead_bytes_ = 0.15 * kMemoryBytes;
  upload_allowed_rows(100'000);
  run_for_seconds(5);
  EXPECT_TRUE(wait_for_recovery(300));
  EXPECT_GT(current.watermark(), 0);
}

TEST_F(HotRepairTest, SurvivingHalfHandsOffBeforeItStopsIndexing) {
  stop_hot_nodes(/*node_count=*/4, /*silent_count=*/2, /*capacity_share=*/0.45);
  ASSERT_EQ(current.watermark(), 0);
  for (int step = 0; step < 30; ++step) {
    upload_allowed_rows(0.005 * kMemoryBytes / kMemoryBytesPerRow[kHot]);
    run_for_seconds(20);
    ASSERT_EQ(count_unavailable_partitions(), 0) << "step=" << step;
  }
  EXPECT_GT(current.watermark(), 0);
}

using BuilderOutageTest = PlannerFixture;

TEST_F(BuilderOutageTest, HotPartitionThatOnlyTheLostBuilderHeldIsSplitAndStaysHot) {
  nodes["builder-1"].status.set_memory_capacity_bytes(64 << 20);
  start_with_rows(500'000);
  run_for_seconds(30);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  edit_manifest([](pb::Manifest& next) { manifest::request_rebuild(next); });
  run_for_seconds(1);
  nodes["builder-0"].is_silent = true;
  run_for_seconds(100);
  ASSERT_NE(current.jobs(0).kind(), pb::JOB_KIND_SPLIT);
  edit_manifest([](pb::Manifest& next) {
    const std::uint64_t attempt_id = next.jobs(0).tasks(0).attempt_id();
    ASSERT_TRUE(manifest::fail_attempt(next, attempt_id, absl::ResourceExhaustedError("")).ok());
  });
  nodes["builder-1"].is_stalled = false;
  run_for_seconds(60);
  EXPECT_EQ(current.watermark(), 0);
  EXPECT_GT(current.hot().partitions_size(), 1);
}

// The replicas of the first cold segment serve it, but finish no other load.
class StalledLoadTest : public PlannerFixture {
 protected:
  void complete_status(pb::NodeStatus& status) override {
    if (!manifest::contains_name(source_.replicas(), status.name())) return;
    for (pb::SegmentStatus& segment : *status.mutable_segments()) {
      segment.set_is_ready(segment.segment_id() == source_.segments(0).id());
    }
  }

  pb::Partition source_;
};

TEST_F(StalledLoadTest, PartitionLeavesTheNodesThatCannotLoadItsSuccessor) {
  add_nodes("cold", 2);
  start_with_rows(1000);
  request_handoff(500);
  run_for_seconds(10);
  source_ = current.cold().partitions(0);
  request_handoff(600);
  run_for_seconds(1000);
  EXPECT_EQ(current.watermark(), 600);
}

// The parameter is the seed of the cluster's shape, its workload and its faults.
class LivenessTest : public LimitedClusterFixture, public testing::WithParamInterface<int> {
 protected:
  int draw_index(int count) { return random_() % count; }

  void start_cluster() {
    machine_count_ = 2 + draw_index(7);
    const bool shares_memory = draw_index(2) == 0;
    const double cold_row_count = kMemoryBytes / kMemoryBytesPerRow[kHot] * (2 + draw_index(3));
    const bool is_disk_bound = draw_index(2) == 0;
    const double disk_bytes = cold_row_count * kDiskBytesPerRow * (is_disk_bound ? 1 : 10);
    const double cold_bytes =
        shares_memory ? kMemoryBytes : cold_row_count * 33 * (is_disk_bound ? 3 : 1);
    cold_rows_per_node_ = std::min(disk_bytes / kDiskBytesPerRow, cold_bytes * 0.86 / 33);
    create_machines(machine_count_, {kMemoryBytes, cold_bytes}, disk_bytes, shares_memory);
    const std::uint64_t builder_bytes = 16ULL << (30 + draw_index(2));
    for (const char* name : {"builder-0", "builder-1"}) {
      nodes[name].status.set_memory_capacity_bytes(builder_bytes);
    }
    run_for_seconds(5);
  }

  void inject_event(int event) {
    if (event < 2) {
      builder_resume_time_ms = now_ms + TimeMs{20'000} * (1 + draw_index(12));
    } else if (event == 2 && current.handoff_requests_size() < 4) {
      request_handoff(std::midpoint(manifest::skip_unused_positions(current, current.watermark()),
                                    log.position));
    } else if (event == 3) {
      delete_cold_rows(0.7);
    } else if (event == 4) {
      edit_manifest(manifest::request_rebuild);
    } else if (event == 5) {
      planners.clear();
    } else if (event == 6 && machine_count_ > 3 && !std::exchange(has_lost_machine_, true)) {
      --machine_count_;
      for (const Tier tier : kTiers) get_node(tier, machine_count_).is_silent = true;
    } else if (event == 7) {
      const auto partitions = manifest::list_partitions(current);
      const pb::Partition& partition = *partitions[draw_index(partitions.size())];
      if (manifest::count_built_rows(partition) > 0) {
        corrupt_segment_ids.insert(partition.segments(0).id());
      }
    } else if (event == 8 && !std::exchange(has_imported_, true)) {
      start_import(1'000'000);
    } else if (event == 9) {
      // A node whose disk hangs stops its heartbeats.
      const Tier tier = kTiers[draw_index(2)];
      FakeNode& node = get_node(tier, draw_index(machine_count_));
      node.is_stalled = true;
      run_for_seconds(20);
      node.is_silent = true;
      run_for_seconds(120);
      node.is_stalled = node.is_silent = false;
    }
  }

  void run_workload() {
    const double row_count = current.hot_capacity_rows() * 0.02 * (1 + draw_index(6));
    if (draw_index(4) == 0) inject_event(0);
    for (int step = 0; step < 60; ++step) {
      upload_allowed_rows(row_count);
      inject_event(draw_index(40));
      run_for_seconds(20);
    }
  }

  // Leaves at most 60% of the cold capacity in use.
  void delete_excess_rows() {
    const double max_row_count =
        0.6 * cold_rows_per_node_ * machine_count_ / settings.partition_replicas;
    for (int step = 0; step < 50 && count_live_rows(0, log.position) > max_row_count; ++step) {
      delete_cold_rows(0.9);
    }
    ASSERT_LE(count_live_rows(0, log.position), max_row_count);
  }

 private:
  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  int machine_count_ = 0;
  bool has_lost_machine_ = false;
  bool has_imported_ = false;
  double cold_rows_per_node_ = 0;
};

TEST_P(LivenessTest, EveryJobFinishesOnceResourcesSuffice) {
  start_cluster();
  run_workload();
  delete_excess_rows();
  edit_manifest(manifest::request_rebuild);
  EXPECT_TRUE(wait_for_recovery(kRecoveryTimeoutS));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LivenessTest, testing::Range(0, 3));
// Run these with --gtest_also_run_disabled_tests after a change to the planner.
INSTANTIATE_TEST_SUITE_P(DISABLED_MoreSeeds, LivenessTest, testing::Range(3, 120));

}  // namespace
}  // namespace kestrel::planner
