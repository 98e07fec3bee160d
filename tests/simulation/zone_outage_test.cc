// Five replicas, two of which have been unreachable for longer than the voter timeout.
#include <gtest/gtest.h>

#include "simulation/log_faults.h"
#include "simulation/log_scenario.h"

namespace kestrel::simulation {
namespace {

constexpr std::uint64_t kZoneSeedCount = 10;

struct ZoneOutage : Scenario {
  explicit ZoneOutage(std::uint64_t seed) : Scenario(5, seed, make_options()) {
    open_log();
    log.network.should_drop = [this](const raft::wire::Message& message) {
      const auto is_in_zone = [this](const std::string& name) {
        return name == SimulatedLog::get_name(d) || name == SimulatedLog::get_name(e);
      };
      return is_zone_down && is_in_zone(message.sender()) != is_in_zone(message.recipient());
    };
    scheduler.run_for(3000);
  }

  static LogOptions make_options() {
    LogOptions options;
    options.replica.consensus.voter_timeout_ms = 2000;
    options.replica.sealing_feature_level = 0;
    return options;
  }

  bool is_zone_down = true;
};

TEST(ZoneOutageTest, RestartedReplicaWaitsForTheZone) {
  ZoneOutage outage(1);
  const DiskImage old_disk = outage.log.get_machine(outage.c).disk.copy_image();
  ASSERT_TRUE(outage.commit_command());
  outage.restart_with_disk(outage.c, old_disk);
  outage.scheduler.run_for(100);
  EXPECT_FALSE(outage.commit_command());
  outage.is_zone_down = false;
  EXPECT_TRUE(outage.commit_command()) << outage.log.describe_replicas();
}

TEST(ZoneOutageTest, RandomFaultsLoseNoEntryWhileTheZoneReturnsAndFails) {
  for (std::uint64_t seed = 1; seed <= kZoneSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ZoneOutage outage(seed);
    Scheduler& scheduler = outage.scheduler;
    LogFaultInjector faults(scheduler, outage.log, scheduler.draw_option({500, 2000}));
    scheduler.repeat_task(3000, [&] { outage.is_zone_down = scheduler.draw_percent(70); });
    for (int count = 0; count < 40; ++count) {
      outage.commit_command(10);
      scheduler.run_for(400);
    }
    faults.stop_faults();
    ASSERT_TRUE(outage.commit_command(20'000)) << outage.log.describe_replicas();
  }
}

// The demoted replica `e` replaces a voter in a forced recovery with `a` and `b`, which `c` and `d`
// miss in a partition. The store is down, so the commit marker lacks the new entries too.
TEST(ZoneOutageTest, VotersThatMissedAForcedRecoveryEndNoRecovery) {
  Scenario test(5, 1, ZoneOutage::make_options());
  test.open_log();
  test.log.crash_replica(test.e);
  test.scheduler.run_for(4000);
  for (const int index : {test.c, test.d}) test.isolate_replica(index);
  test.log.store->is_down = true;
  test.log.start_replica(test.e);
  ASSERT_FALSE(test.commit_command(3000));
  for (const int index : {test.a, test.b, test.e}) test.get_driver(index).force_recovery();
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(3000);
  const raft::EntryId expected_entry = test.log.get_consensus(test.b).get_log().get_last_id();

  for (const int index : {test.a, test.b, test.e}) test.log.crash_replica(index);
  test.scheduler.run_for(100);
  test.log.network = {};
  test.restart_with_disk(test.a, {});
  EXPECT_FALSE(test.commit_command());
  EXPECT_FALSE(test.log.has_recovered(test.a));

  test.log.store->is_down = false;
  for (const int index : {test.b, test.e}) test.log.start_replica(index);
  ASSERT_TRUE(test.commit_command(10'000)) << test.log.describe_replicas();
  EXPECT_TRUE(test.log.get_consensus(test.log.find_leader()).get_log().contains(expected_entry));
}

}  // namespace
}  // namespace kestrel::simulation
