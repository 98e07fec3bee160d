#include <gmock/gmock.h>

#include "index/common/row_costs.h"
#include "support/planner_fixture.h"

namespace kestrel::planner {
namespace {

class PlacementTest : public PlannerFixture {
 protected:
  // Gives 12 hot partitions.
  void start_with_hot_nodes(int node_count) {
    add_nodes("hot", node_count - 2);
    start_with_rows(1'050'000);
    ASSERT_EQ(current.hot().partitions_size(), 12);
  }

  std::size_t count_partitions(const std::string& name) const {
    return manifest::count_assigned_partitions(current, name);
  }
};

TEST_F(PlacementTest, NodesGetEqualSharesAndKeepThem) {
  start_with_hot_nodes(4);
  for (const char* name : {"hot-0", "hot-1", "hot-2", "hot-3"}) {
    EXPECT_EQ(count_partitions(name), 6) << name;
  }
  const std::uint64_t version = current.version();
  run_for_seconds(300);
  EXPECT_EQ(current.version(), version);
}

TEST_F(PlacementTest, NodeSharesItsPartitionsWithSeveralNodes) {
  start_with_hot_nodes(6);
  std::map<std::string, std::set<std::string>> peers;
  for (const auto& partition : current.hot().partitions()) {
    peers[partition.replicas(0)].insert(partition.replicas(1));
    peers[partition.replicas(1)].insert(partition.replicas(0));
  }
  ASSERT_EQ(peers.size(), 6U);
  for (const auto& [name, names] : peers) EXPECT_GE(names.size(), 2U) << name;
}

TEST_F(PlacementTest, LoadFollowsMemory) {
  nodes["hot-0"].status.set_memory_capacity_bytes(64ULL << 30);
  start_with_hot_nodes(5);
  EXPECT_NEAR(count_partitions("hot-0"), 8, 1);
}

TEST_F(PlacementTest, ReplicasAreOnDifferentMachines) {
  add_nodes("hot", 2);
  nodes["hot-1"].status.set_machine("hot-0");
  nodes["hot-3"].status.set_machine("hot-2");
  start_with_hot_nodes(2);
  for (const auto& partition : current.hot().partitions()) {
    ASSERT_EQ(partition.replicas_size(), 2);
    EXPECT_NE(nodes[partition.replicas(0)].status.machine(),
              nodes[partition.replicas(1)].status.machine());
  }
}

TEST_F(PlacementTest, ReplicasThatComeToShareAMachineAreSeparated) {
  start_with_hot_nodes(4);
  nodes["hot-1"].status.set_machine("hot-0");
  run_for_seconds(30);
  for (const auto& partition : current.hot().partitions()) {
    ASSERT_EQ(partition.replicas_size(), 2);
    EXPECT_NE(nodes[partition.replicas(0)].status.machine(),
              nodes[partition.replicas(1)].status.machine());
  }
}

TEST_F(PlacementTest, SixtySecondPauseMovesNothing) {
  start_with_hot_nodes(3);
  const std::uint64_t version = current.version();
  nodes["hot-0"].is_silent = true;
  run_for_seconds(60);
  nodes["hot-0"].is_silent = false;
  run_for_seconds(60);
  EXPECT_EQ(current.version(), version);
}

TEST_F(PlacementTest, EmptyHeartbeatTableAfterLogOutageMovesNothing) {
  start_with_hot_nodes(3);
  EXPECT_FALSE(
      planners.at("controller-0").plan_next_manifest(current, log, {}, now_ms + 3'600'000));
  Planner restarted({"controller-0", "hash", settings});
  const std::vector statuses = {nodes["hot-0"].status};
  EXPECT_FALSE(restarted.plan_next_manifest(current, log, statuses, now_ms));
}

TEST_F(PlacementTest, DeadNodeIsReplacedOnlyOnceNewReplicasAreReady) {
  start_with_hot_nodes(3);
  nodes["hot-0"].is_silent = true;
  nodes["hot-1"].is_stalled = nodes["hot-2"].is_stalled = true;
  run_for_seconds(100);
  EXPECT_EQ(count_partitions("hot-0"), 8);
  nodes["hot-1"].is_stalled = nodes["hot-2"].is_stalled = false;
  run_for_seconds(2);
  for (const auto& partition : current.hot().partitions()) {
    EXPECT_THAT(partition.replicas(), testing::UnorderedElementsAre("hot-1", "hot-2"));
  }
}

TEST_F(PlacementTest, ReplicaThatCannotLoadIsReplaced) {
  start_with_hot_nodes(3);
  nodes["hot-0"].is_stalled = true;
  nodes["hot-0"].status.mutable_segments(0)->set_is_ready(false);
  run_for_seconds(800);
  EXPECT_EQ(count_partitions("hot-0"), 8);
  run_for_seconds(200);
  EXPECT_EQ(count_partitions("hot-0"), 7);
}

TEST_F(PlacementTest, RepairDoesNotOverfillSurvivors) {
  start_with_hot_nodes(3);
  nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled = true;
  for (const char* name : {"hot-0", "hot-1", "hot-2"}) {
    nodes[name].status.set_memory_capacity_bytes(
        920'000 * index::kResidentBytesPerRow[Tier::kHot] / index::kIndexMemoryShare + 1);
  }
  nodes["hot-0"].is_silent = true;
  run_for_seconds(100);
  EXPECT_EQ(count_partitions("hot-1"), 9);
}

TEST_F(PlacementTest, DrainKeepsTwoReplicasThroughout) {
  start_with_hot_nodes(3);
  edit_manifest([](auto& next) { manifest::set_node_draining(next, "hot-0", true); });
  for (int step = 0; step < 10; ++step) {
    run_for_seconds(0.5);
    for (const auto& partition : current.hot().partitions())
      ASSERT_GE(partition.replicas_size(), 2);
  }
  EXPECT_EQ(count_partitions("hot-0"), 0);
}

TEST_F(PlacementTest, BusyPartitionGainsAndLosesAReplica) {
  start_with_hot_nodes(3);
  for (const auto& partition : current.hot().partitions())
    searches_per_second[partition.id()] = 200;
  searches_per_second[current.hot().partitions(5).id()] = 3000;
  run_for_seconds(100);
  EXPECT_EQ(current.hot().partitions(5).replicas_size(), 3);
  EXPECT_EQ(current.hot().partitions(4).replicas_size(), 2);
  searches_per_second.clear();
  run_for_seconds(1700);
  EXPECT_EQ(current.hot().partitions(5).replicas_size(), 3);
  run_for_seconds(200);
  EXPECT_EQ(current.hot().partitions(5).replicas_size(), 2);
}

}  // namespace
}  // namespace kestrel::planner
