// Plans the production clusters with default settings. The tests print the figures that
// docs/capacity.md quotes.
#include <gmock/gmock.h>

#include "roles/controller/planner/capacity.h"
#include "support/sized_cluster_fixture.h"

namespace kestrel::planner {
namespace {

struct ClusterShape {
  std::string name;
  int machine_count;
  MachineShape machine;
  std::uint64_t row_count;
  double cold_disk_bytes_per_row = 213;
  bool has_all_roles = false;  // Otherwise log replicas and builders have machines of their own.
};

constexpr MachineShape kSmallDiskMachine = {8, 31, 24, /*has_gateway=*/true};
constexpr MachineShape kProductionMachine = {8, 31, 1000};
constexpr MachineShape kSmallMachine = {3, 11.6, 24};
constexpr std::uint64_t kBillion = 1'000'000'000;

class ClusterShapeTest : public SizedClusterFixture,
                         public testing::WithParamInterface<ClusterShape> {
 protected:
  void SetUp() override {
    const ClusterShape& shape = GetParam();
    cold_disk_bytes_per_row = shape.cold_disk_bytes_per_row;
    add_machines(shape.machine_count, shape.machine);
    if (shape.has_all_roles) {
      std::erase_if(nodes, [](const auto& node) { return node.second.status.role() == "builder"; });
      int machine_index = 0;
      for (const char* role : {"log", "log", "log", "gateway", "gateway", "builder", "builder"}) {
        add_role(role, machine_index++);
      }
    }
    import_rows(shape.row_count, shape.row_count / 4, 150);
    ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
    run_for_seconds(5);
    ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  }

  void print_usage(std::string_view state) {
    double memory_bytes = 0;
    double disk_bytes = 0;
    for (const auto& [name, machine] : machines) {
      memory_bytes =
          std::max(memory_bytes, machine.memory_bytes[kHot] + machine.memory_bytes[kCold]);
      disk_bytes = std::max(disk_bytes, machine.disk_bytes);
    }
    fmt::print(
        "{}: partitions={}+{} max_memory_gb={:.2f} max_disk_gb={:.1f} hot_capacity_rows={}M\n",
        state, current.hot().partitions_size(), current.cold().partitions_size(),
        memory_bytes / 1e9, disk_bytes / 1e9, current.hot_capacity_rows() / 1'000'000);
  }

  double sum_stored_bytes(const std::string& machine) const {
    return machines.at(machine).memory_bytes[kHot] + machines.at(machine).disk_bytes;
  }

  void check_import() {
    print_usage("imported");
    const double row_count = GetParam().row_count;
    EXPECT_EQ(current.watermark() / 1000, row_count * 0.75 / 1000);
    EXPECT_LT(count_rows(kHot) + get_hot_headroom_rows(current), current.hot_capacity_rows());
    EXPECT_EQ(current.hot().routing().nodes_size(), current.hot().partitions_size() > 1 ? 1 : 0);
    EXPECT_EQ(current.cold().routing().nodes_size(), 1);
    double stored_bytes = 0;
    for (const auto& [name, machine] : machines) stored_bytes += sum_stored_bytes(name);
    EXPECT_LT(sum_downloaded_bytes(), 1.03 * stored_bytes);
    const std::uint64_t version = current.version();
    run_for_seconds(40);
    EXPECT_EQ(current.version(), version);
  }

  void check_repair_plan_of_every_machine() {
    for (const auto& [lost_name, lost_machine] : machines) {
      std::vector<pb::NodeStatus> statuses;
      for (const auto& [name, node] : nodes) {
        statuses.push_back(node.status);
        if (node.status.machine() == lost_name) statuses.back().set_age_ms(100'000);
      }
      const pb::Manifest next = Planner({"controller-0", "hash", settings})
                                    .plan_next_manifest(current, log, statuses, 0)
                                    .value();
      EXPECT_TRUE(next.jobs().empty()) << lost_name;
      for (const pb::Partition* partition : manifest::list_partitions(next)) {
        std::set<std::string> holders;
        for (const auto* names : {&partition->replicas(), &partition->pending_replicas()}) {
          for (const std::string& name : *names) holders.insert(nodes.at(name).status.machine());
        }
        holders.erase(lost_name);
        ASSERT_GE(holders.size(), 2U) << lost_name << " partition_id=" << partition->id();
      }
    }
  }

  void check_repair_during_handoff() {
    const double lost_bytes = sum_stored_bytes("machine-3");
    for (auto& [name, machine] : machines) machine.downloaded_bytes = 0;
    const TimeMs start_ms = now_ms;
    const LogPosition watermark = current.watermark() + GetParam().row_count / 600;  // One day.
    set_machine_silent("machine-3", true);
    run_for_seconds(85);
    request_handoff(watermark);
    ASSERT_TRUE(run_until([&] { return count_min_replicas() == 2; }, 120));
    const double repair_s = (now_ms - start_ms) / 1000.0;
    ASSERT_TRUE(run_until([&] { return current.watermark() == watermark; }, 60));
    const double moved_bytes = sum_downloaded_bytes();
    ASSERT_TRUE(run_until([&] { return is_settled(); }, 900));
    print_usage("repaired");
    fmt::print("repair_s={} lost_gb={:.1f} downloaded_gb={:.1f}\n", repair_s, lost_bytes / 1e9,
               moved_bytes / 1e9);
    EXPECT_EQ(current.watermark(), watermark) << "memory pressure caused another handoff";
    EXPECT_LT(moved_bytes, 1.5 * lost_bytes);
  }
};

TEST_P(ClusterShapeTest, FitsAndRepairsTheLossOfAMachine) {
  check_import();
  check_repair_plan_of_every_machine();
  check_repair_during_handoff();
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, ClusterShapeTest,
    testing::Values(ClusterShape{"300M_on_7", 7, kSmallDiskMachine, 300'000'000},
                    ClusterShape{"300M_on_8", 8, kSmallDiskMachine, 300'000'000},
                    ClusterShape{"3B_on_42", 42, kSmallMachine, 3 * kBillion, 180},
                    ClusterShape{"3B_on_64", 64, {2, 7.7, 24}, 3 * kBillion},
                    ClusterShape{"3B_on_16", 16, kProductionMachine, 3 * kBillion, 213, true}),
    [](const auto& info) { return info.param.name; });

class SharedMachineTest : public SizedClusterFixture {
 protected:
  // The busiest machine's searches over the mean, if replicas share them equally.
  double compute_load_ratio(const std::string& lost_machine) {
    std::map<std::string, double> rates;
    double total_rate = 0;
    for (const auto& partition : current.hot().partitions()) {
      std::vector<std::string> holders;
      for (const auto& name : partition.replicas()) holders.push_back(nodes[name].status.machine());
      std::erase(holders, lost_machine);
      const double rate = searches_per_second[partition.id()];
      for (const std::string& machine : holders) rates[machine] += rate / holders.size();
      total_rate += rate;
    }
    return std::ranges::max_element(rates, {}, [](const auto& entry) { return entry.second; })
               ->second /
           (total_rate / (machines.size() - !lost_machine.empty()));
  }
};

TEST_F(SharedMachineTest, BusyTierWithFewPartitionsGainsReplicasAndConverges) {
  add_machines(7, {8, 19, 24, /*has_gateway=*/true});  // No machine holds the whole hot tier.
  settings.partition_max_rows = 16'000'000;
  planners.clear();
  import_rows(300'000'000, 75'000'000, 150);
  std::uint64_t rate = 10'000;
  for (const auto& partition : current.hot().partitions()) {
    searches_per_second[partition.id()] = rate += 2000;
  }
  run_for_seconds(100);
  EXPECT_GT(compute_load_ratio("machine-0"), 1.3);
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 2) << "the machines are idle";
  cpu_share = 0.25;
  run_for_seconds(300);
  EXPECT_LT(compute_load_ratio(""), 1.2);
  for (const auto& [name, machine] : machines) EXPECT_LT(compute_load_ratio(name), 1.25) << name;
  const std::uint64_t version = current.version();
  run_for_seconds(600);
  EXPECT_EQ(current.version(), version);
}

TEST_F(SharedMachineTest, EveryMachineHoldsAHotTierThatFitsUntilItHasGrown) {
  add_machines(8, kSmallDiskMachine);
  for (int index = 0; index < 3; ++index) add_role("log", index);
  import_rows(300'000'000, 75'000'000, 153);
  run_for_seconds(100);
  ASSERT_EQ(current.hot().partitions_size(), 1);
  EXPECT_EQ(current.hot().partitions(0).replicas_size(), 8);
  EXPECT_LE(current.cold().partitions_size(), 13);
  EXPECT_TRUE(is_settled());

  for (int step = 0; step < 14; ++step) {
    upload_rows(5'000'000);
    run_for_seconds(1);
    ASSERT_TRUE(run_until([&] { return is_settled(); }, 1200));
  }
  EXPECT_EQ(count_rows(kHot) / 10'000'000, 14);
  for (const auto& partition : current.hot().partitions()) EXPECT_EQ(partition.replicas_size(), 2);
}

TEST_F(SharedMachineTest, FullClusterBalancesSearchesByMovingFewReplicas) {
  add_machines(10, kSmallMachine);
  import_rows(680'000'000, 170'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  for (const auto& partition : current.hot().partitions()) {
    searches_per_second[partition.id()] =
        manifest::contains_name(partition.replicas(), "hot-0") ? 5000 : 2000;
  }
  const double initial_ratio = compute_load_ratio("");
  const double initial_bytes = sum_downloaded_bytes();
  cpu_share = 0.25;
  for (int step = 0; step < 600; ++step) {
    run_for_seconds(0.5);
    ASSERT_EQ(count_min_replicas(), 2U);
  }
  EXPECT_GT(initial_ratio, 1.6);
  EXPECT_LT(compute_load_ratio(""), 1.35);
  EXPECT_LT(sum_downloaded_bytes() - initial_bytes, 0.05 * initial_bytes);
  const std::uint64_t version = current.version();
  cpu_share = 0;
  planners.clear();
  run_for_seconds(600);
  EXPECT_EQ(current.version(), version) << "idle hours and a new controller move nothing back";
}

TEST_F(SharedMachineTest, ViralProductGainsReplicasWithinSecondsIfItsSearchesCostCpuTime) {
  add_machines(16, kSmallMachine);
  settings.partition_max_rows = 4'000'000;
  import_rows(200'000'000, 100'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  for (const auto& partition : current.hot().partitions())
    searches_per_second[partition.id()] = 450.0 / current.hot().partitions_size();
  const auto get_extra_count = [&] { return current.hot().partitions(0).extra_replica_count(); };
  searches_per_second[current.hot().partitions(0).id()] += 450;
  search_cpu_seconds = 20e-6;
  run_for_seconds(70);
  EXPECT_EQ(get_extra_count(), 0U);
  EXPECT_GT(compute_load_ratio(""), 3);
  search_cpu_seconds = 1e-3;
  EXPECT_TRUE(run_until([&] { return get_extra_count() > 0; }, 11));
  run_for_seconds(300);
  EXPECT_LT(compute_load_ratio(""), 1.5);
}

TEST_F(SharedMachineTest, UnevenSearchesOnManyMachinesMoveLittleAndGradually) {
  add_machines(32, {2, 7.7, 24});
  import_rows(1'500'000'000, 375'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  for (const auto& partition : current.hot().partitions()) {
    searches_per_second[partition.id()] = 300 + mix_bits(partition.id()) % 600;
  }
  searches_per_second[current.hot().partitions(0).id()] = 2000;
  const double initial_ratio = compute_load_ratio("");
  const double initial_bytes = sum_downloaded_bytes();
  cpu_share = 0.25;
  std::ptrdiff_t max_move_count = 0;
  for (int step = 0; step < 400; ++step) {
    run_for_seconds(0.5);
    max_move_count =
        std::max(max_move_count,
                 std::ranges::count_if(current.hot().partitions(), [](const auto& partition) {
                   return !partition.leaving_replica().empty();
                 }));
  }
  const double moved_share = (sum_downloaded_bytes() - initial_bytes) / (750e6 * 150);
  fmt::print("load_ratio={:.2f}, then {:.2f}; moved_share={:.3f} max_move_count={}\n",
             initial_ratio, compute_load_ratio(""), moved_share, max_move_count);
  ASSERT_TRUE(is_settled());
  EXPECT_GT(initial_ratio, 1.45);
  EXPECT_LT(compute_load_ratio(""), 1.3);
  EXPECT_LT(moved_share, 0.06);
  EXPECT_LE(max_move_count, 3) << "two for searches, and one that restores the balance of bytes";
}

TEST_F(SharedMachineTest, ImportOfLargerRowsKeepsFewerOfThemHot) {
  memory_bytes_per_row[kHot] = 230;
  add_machines(10, kSmallMachine);
  import_rows(700'000'000, 175'000'000, 230);
  const LogPosition watermark = current.watermark();
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  EXPECT_LT(count_rows(kHot), 130'000'000);
  EXPECT_EQ(current.watermark(), watermark);
}

TEST_F(SharedMachineTest, UnderestimatedImportIsServedAndThenHandedOff) {
  memory_bytes_per_row[kHot] = 230;
  add_machines(10, kSmallMachine);
  import_rows(700'000'000, 175'000'000, 150);
  const LogPosition watermark = current.watermark();
  ASSERT_TRUE(run_until([&] { return is_settled() && current.watermark() > watermark; }, 3600));
  EXPECT_LT(count_rows(kHot), current.hot_capacity_rows());
}

TEST_F(SharedMachineTest, JobsFinishAlthoughADiskRefusesAStagedFile) {
  checks_disk_space = true;
  memory_bytes_per_row[kHot] = 230;
  add_machines(10, kSmallMachine);
  run_for_seconds(5);
  // IDs decide the sizes of partitions. With these, a staged file exceeds the free space of a disk.
  edit_manifest([](pb::Manifest& next) { manifest::allocate_ids(next, 22); });
  import_rows(700'000'000, 175'000'000, 150);
  const LogPosition watermark = current.watermark();
  bool has_refusal = false;
  const auto is_finished = [&] {
    for (const auto& [name, node] : nodes) {
      has_refusal |=
          std::ranges::any_of(node.status.segments(), &pb::SegmentStatus::is_out_of_disk);
    }
    return is_settled() && current.watermark() > watermark &&
           manifest::count_pending_builds(current) == 0;
  };
  ASSERT_TRUE(run_until(is_finished, 3600));
  EXPECT_TRUE(has_refusal);
  EXPECT_LT(count_rows(kHot), current.hot_capacity_rows());
}

TEST_F(SharedMachineTest, SecondReplicasWaitForDiskSpace) {
  cold_disk_bytes_per_row = 240;
  add_machines(10, kSmallMachine);
  import_rows(700'000'000, 175'000'000, 150);
  run_for_seconds(100);
  EXPECT_EQ(count_min_replicas(), 1U);
  add_machines(4, kSmallMachine);
  EXPECT_TRUE(run_until([&] { return is_settled(); }, 600));
}

TEST_F(SharedMachineTest, HotNodeGetsWhatTheColdTierAndOtherRolesLeave) {
  add_machines(3, kSmallDiskMachine);
  add_nodes("builder", 1);
  pb::NodeStatus& builder = nodes["builder-10"].status;
  builder.set_address("machine-0:builder");
  builder.set_memory_capacity_bytes(8ULL << 30);
  import_rows(120'000'000, 30'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  for (const auto& [name, other_gib] : {std::pair("0", 8 + 31.0 / 8), {"1", 31.0 / 8}}) {
    const double left_bytes = (31 - other_gib) * (1 << 30) * index::kIndexMemoryShare -
                              machines[fmt::format("machine-{}", name)].memory_bytes[kCold];
    const auto node =
        std::ranges::find(current.nodes(), fmt::format("hot-{}", name), &pb::SearchNode::name);
    EXPECT_LE(node->memory_limit_bytes(), left_bytes + 1);
    EXPECT_GT(node->memory_limit_bytes(), 0.97 * left_bytes);
  }
}

TEST_F(SharedMachineTest, ImportBeyondTheColdMemoryIsRefused) {
  add_machines(2, kSmallMachine);
  run_for_seconds(5);
  EXPECT_TRUE(check_cold_capacity(current, 300'000'000).ok());
  EXPECT_THAT(check_cold_capacity(current, 400'000'000).message(),
              testing::HasSubstr("400000000 cold images need 12588 MB"));
}

TEST_F(SharedMachineTest, NewMachinesReceiveTheirShareAndNothingElseMoves) {
  add_machines(8, kSmallMachine);
  import_rows(500'000'000, 125'000'000, 150);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 600));
  for (auto& [name, machine] : machines) machine.downloaded_bytes = 0;
  add_machines(2, kSmallMachine);
  for (int step = 0; step < 600; ++step) {
    run_for_seconds(0.5);
    ASSERT_EQ(count_min_replicas(), 2U);
  }
  ASSERT_TRUE(is_settled());
  double new_bytes = 0;
  for (const char* name : {"machine-8", "machine-9"}) {
    EXPECT_GT(machines[name].disk_bytes, 0.75 * machines["machine-0"].disk_bytes);
    new_bytes += machines[name].memory_bytes[kHot] + machines[name].disk_bytes;
  }
  EXPECT_LT(sum_downloaded_bytes(), 1.1 * new_bytes);
}

}  // namespace
}  // namespace kestrel::planner
