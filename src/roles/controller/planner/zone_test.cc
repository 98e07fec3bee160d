#include <gmock/gmock.h>

#include "support/sized_cluster_fixture.h"

namespace kestrel::planner {
namespace {

using ReplicaSet = std::set<std::pair<PartitionId, std::string>>;

// The machine with index N is in zone N % zone_count.
class ZoneTest : public SizedClusterFixture {
 protected:
  static constexpr MachineShape kZoneMachine = {.core_count = 8, .memory_gib = 8, .disk_gb = 1000};

  void set_zone(int machine_index, const std::string& zone) {
    for (const char* role : {"hot", "cold"})
      nodes.at(fmt::format("{}-{}", role, machine_index)).status.set_zone(zone);
  }

  void declare_zones(int zone_count) {
    for (int index = 0; std::cmp_less(index, machines.size()); ++index)
      set_zone(index, std::to_string(index % zone_count));
  }

  void set_zone_silent(const std::string& zone, bool is_silent) {
    for (auto& [name, node] : nodes) {
      if (node.status.zone() == zone) node.is_silent = is_silent;
    }
  }

  // Imports into about 20 partitions per tier, and records the members as the controller does.
  void import_corpus(std::uint64_t row_count) {
    settings.partition_max_rows = row_count / 32;
    import_rows(row_count, row_count / 2, 150);
    ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
    edit_manifest([&](pb::Manifest& next) {
      for (const auto& [name, node] : nodes) {
        pb::Member& member = *next.add_members();
        member.set_name(name);
        member.set_role(node.status.role());
        member.set_zone(node.status.zone());
      }
    });
  }

  int count_partitions_in_one_zone() {
    return std::ranges::count_if(manifest::list_partitions(current), [&](const auto* partition) {
      std::set<std::string> zones;
      for (const std::string& name : partition->replicas()) {
        const std::string& zone = nodes.at(name).status.zone();
        zones.insert(zone.empty() ? name : zone);
      }
      return zones.size() == 1;
    });
  }

  ReplicaSet list_replicas() const {
    ReplicaSet replicas;
    for (const pb::Partition* partition : manifest::list_partitions(current)) {
      for (const auto* names : {&partition->replicas(), &partition->pending_replicas()}) {
        for (const std::string& name : *names) replicas.emplace(partition->id(), name);
      }
    }
    return replicas;
  }

  // Adds each replica that the manifest has meanwhile to `replicas`.
  void record_replicas(double seconds, ReplicaSet& replicas) {
    for (; seconds > 0; seconds -= 0.5) {
      run_for_seconds(0.5);
      replicas.merge(list_replicas());
    }
  }

  void expect_stable_placement() {
    const ReplicaSet before = list_replicas();
    ReplicaSet replicas;
    record_replicas(20, replicas);
    EXPECT_EQ(replicas, before);
    EXPECT_TRUE(is_settled());
  }
};

TEST_F(ZoneTest, ImportSpansZonesInAFullCluster) {
  add_machines(9, kZoneMachine);
  declare_zones(3);
  import_corpus(300'000'000);
  EXPECT_EQ(count_partitions_in_one_zone(), 0);
  expect_stable_placement();
}

TEST_F(ZoneTest, ThreeReplicasSpanThreeZones) {
  settings.partition_replicas = 3;
  add_machines(7, kZoneMachine);
  declare_zones(3);
  import_corpus(16'000'000);
  for (const pb::Partition* partition : manifest::list_partitions(current)) {
    std::multiset<std::string> zones;
    for (const std::string& name : partition->replicas()) zones.insert(nodes[name].status.zone());
    EXPECT_THAT(zones, testing::ElementsAre("0", "1", "2"));
  }
}

TEST_F(ZoneTest, NodeWithoutAZoneIsItsOwn) {
  add_machines(4, kZoneMachine);
  set_zone(0, "a");
  set_zone(1, "a");
  import_corpus(16'000'000);
  EXPECT_EQ(count_partitions_in_one_zone(), 0);
  EXPECT_GT(manifest::count_assigned_partitions(current, "hot-2"), 0);
}

TEST_F(ZoneTest, SmallZoneHoldsWhatFitsAndCostsNoReplicaOrCapacity) {
  add_machines(5, kZoneMachine);
  import_corpus(120'000'000);
  const std::uint64_t capacity_rows = current.hot_capacity_rows();
  declare_zones(1);
  set_zone(4, "small");
  run_for_seconds(120);
  EXPECT_GT(count_partitions_in_one_zone(), 0);
  const Machine& small = machines.at("machine-4");
  EXPECT_GT(small.memory_bytes[kHot] + small.memory_bytes[kCold], 0.75 * (8ULL << 30));
  EXPECT_NEAR(current.hot_capacity_rows(), capacity_rows, capacity_rows / 100.0);
  expect_stable_placement();
}

TEST_F(ZoneTest, RollingDeclarationMovesOnlyTheReplicasThatMustMove) {
  add_machines(9, kZoneMachine);
  import_corpus(16'000'000);
  const ReplicaSet before = list_replicas();
  ReplicaSet replicas;
  // One zone after another, so that the nodes without a zone are the only targets for a while.
  for (int step = 0; step < 8; ++step) {
    set_zone(step % 3 * 3 + step / 3, std::to_string(step / 3));
    record_replicas(15, replicas);
  }
  set_zone(8, "2");
  const int required_count = count_partitions_in_one_zone();
  ASSERT_GT(required_count, 5);
  record_replicas(60, replicas);
  EXPECT_EQ(count_partitions_in_one_zone(), 0);
  // The moves can leave a node so far from its share that the balance needs another one.
  EXPECT_LE(replicas.size() - before.size(), required_count + 1);
}

TEST_F(ZoneTest, LargePartitionsOfUnequalSizesNeedNoFurtherMoves) {
  add_machines(21, {.core_count = 8, .memory_gib = 31, .disk_gb = 1000});
  import_rows(1'000'000'000, 250'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  run_for_seconds(100);
  const ReplicaSet before = list_replicas();
  ReplicaSet replicas = before;
  declare_zones(3);
  const int required_count = count_partitions_in_one_zone();
  ASSERT_GT(required_count, 3);
  record_replicas(100, replicas);
  EXPECT_EQ(count_partitions_in_one_zone(), 0);
  EXPECT_EQ(replicas.size() - before.size(), required_count);
}

TEST_F(ZoneTest, RestartedControllerWaitsForTheRemainingZoneDeclarations) {
  add_machines(6, kZoneMachine);
  import_corpus(16'000'000);
  for (int index = 0; index < 3; ++index) set_zone(index, "a");
  ASSERT_GT(count_partitions_in_one_zone(), 0);
  expect_stable_placement();
  planners.clear();
  expect_stable_placement();
  EXPECT_TRUE(run_until([&] { return count_partitions_in_one_zone() == 0; }, 120));
}

TEST_F(ZoneTest, RepairAndReturnOfAZoneKeepTwoZones) {
  add_machines(9, kZoneMachine);
  declare_zones(3);
  import_corpus(16'000'000);
  set_zone_silent("1", true);
  EXPECT_EQ(count_min_replicas(), 1);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 120));
  EXPECT_EQ(count_partitions_in_one_zone(), 0);
  set_zone_silent("1", false);
  EXPECT_FALSE(run_until([&] { return count_partitions_in_one_zone() > 0; }, 60));
  EXPECT_GE(manifest::count_assigned_partitions(current, "hot-1"), 3);
}

TEST_F(ZoneTest, LastZoneHoldsBothReplicasUntilTheOtherReturns) {
  add_machines(4, kZoneMachine);
  declare_zones(2);
  import_corpus(16'000'000);
  set_zone_silent("1", true);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 120));
  set_zone_silent("1", false);
  EXPECT_TRUE(run_until([&] { return count_partitions_in_one_zone() == 0; }, 120));
}

TEST_F(ZoneTest, ExtraReplicasLeaveWithoutLosingAZone) {
  add_machines(6, kZoneMachine);
  declare_zones(2);
  settings.partition_replicas = 4;
  import_corpus(16'000'000);
  settings.partition_replicas = 2;
  planners.clear();
  EXPECT_FALSE(run_until([&] { return count_partitions_in_one_zone() > 0; }, 20));
  EXPECT_EQ(list_replicas().size(), 2 * manifest::list_partitions(current).size());
}

TEST_F(ZoneTest, ZoneOutageStartsNoHandoffUntilItsNodesAreRemoved) {
  add_machines(3, kZoneMachine);
  declare_zones(3);
  import_corpus(90'000'000);
  const LogPosition watermark = current.watermark();
  const std::uint64_t capacity_rows = current.hot_capacity_rows();
  set_zone_silent("1", true);
  run_for_seconds(1100);
  EXPECT_EQ(current.watermark(), watermark);
  EXPECT_GE(current.hot_capacity_rows(), capacity_rows);
  edit_manifest([](pb::Manifest& next) { manifest::set_node_draining(next, "hot-1", true); });
  EXPECT_TRUE(run_until([&] { return current.watermark() > watermark; }, 300));
}

TEST_F(ZoneTest, PartitionWithoutAReplicaGetsOneAtOnce) {
  add_machines(6, kZoneMachine);
  import_corpus(16'000'000);
  const ReplicaSet before = list_replicas();
  const auto lost_names = current.hot().partitions(0).replicas();
  const std::size_t lost_count =
      std::ranges::count_if(current.hot().partitions(), [&](const pb::Partition& partition) {
        return std::ranges::is_permutation(partition.replicas(), lost_names);
      });
  for (const std::string& name : lost_names) nodes[name].is_silent = true;
  run_for_seconds(4);
  // It is listed while it loads, so the node does not pace its download.
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 3);
  EXPECT_EQ(count_min_replicas(), 1);
  run_for_seconds(60);
  EXPECT_EQ(list_replicas().size(), before.size() + lost_count);
  for (const std::string& name : lost_names) nodes[name].is_silent = false;
  run_for_seconds(20);
  EXPECT_EQ(list_replicas().size(), before.size());
}

TEST_F(ZoneTest, ReplicaWithoutAStatusDelaysTheRepairOnlyIfNoOtherHasOne) {
  add_machines(6, kZoneMachine);
  import_corpus(16'000'000);
  const auto lost_names = current.hot().partitions(0).replicas();
  // A new log leader has no status of a node that stopped before its term.
  nodes.erase(lost_names[0]);
  auto late_node = nodes.extract(lost_names[1]);
  planners.clear();
  run_for_seconds(10);
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 2);
  nodes.insert(std::move(late_node));
  run_for_seconds(5);
  nodes.at(lost_names[1]).is_silent = true;
  run_for_seconds(4);
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 3);
}

TEST_F(ZoneTest, PauseOfEveryNodeMovesNothing) {
  add_machines(6, kZoneMachine);
  declare_zones(3);
  import_corpus(16'000'000);
  const ReplicaSet before = list_replicas();
  for (const char* zone : {"0", "1", "2"}) set_zone_silent(zone, true);
  ReplicaSet replicas;
  record_replicas(20, replicas);
  // Their heartbeats do not arrive together.
  for (int index = 0; index < 6; ++index) {
    set_machine_silent(fmt::format("machine-{}", index), false);
    record_replicas(0.5, replicas);
  }
  record_replicas(10, replicas);
  EXPECT_EQ(replicas, before);
}

}  // namespace
}  // namespace kestrel::planner
