// Five replicas, two of which have been unreachable for longer than the voter timeout.
#include <gtest/gtest-spi.h>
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

TEST(ZoneOutageTest, ForcedRecoveryAfterAnOrdinaryRestartLosesNothing) {
  ZoneOutage outage(1);
  ASSERT_TRUE(outage.commit_command());
  const raft::EntryId expected_entry = outage.log.get_consensus(outage.a).get_log().get_last_id();
  outage.log.crash_replica(outage.c);
  outage.scheduler.run_for(100);
  outage.log.start_replica(outage.c);
  EXPECT_FALSE(outage.commit_command());
  EXPECT_FALSE(outage.log.has_recovered(outage.c));

  for (const int index : {outage.a, outage.b, outage.c}) outage.get_driver(index).force_recovery();
  ASSERT_TRUE(outage.commit_command()) << outage.log.describe_replicas();
  EXPECT_TRUE(outage.log.get_consensus(outage.c).get_log().contains(expected_entry));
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
// miss in a partition. With `is_store_down`, the commit marker lacks the new entries too.
void force_recovery_in_partition(Scenario& test, bool is_store_down) {
  test.open_log();
  test.log.crash_replica(test.e);
  test.scheduler.run_for(4000);
  for (const int index : {test.c, test.d}) test.isolate_replica(index);
  test.log.store->is_down = is_store_down;
  test.log.start_replica(test.e);
  ASSERT_FALSE(test.commit_command(3000));
  for (const int index : {test.a, test.b, test.e}) test.get_driver(index).force_recovery();
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(3000);
}

TEST(ZoneOutageTest, VotersThatMissedAForcedRecoveryEndNoRecovery) {
  Scenario test(5, 1, ZoneOutage::make_options());
  ASSERT_NO_FATAL_FAILURE(force_recovery_in_partition(test, /*is_store_down=*/true));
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

// Only `e`, which stays down, then holds the entries of the forced recovery.
void expect_two_erased_voters_to_wait(Scenario& test) {
  for (const int index : {test.a, test.b, test.e}) test.log.crash_replica(index);
  test.scheduler.run_for(100);
  test.log.network = {};
  test.log.store->is_down = false;
  for (const int index : {test.a, test.b}) test.restart_with_disk(index, {});
  EXPECT_NO_THROW(EXPECT_FALSE(test.commit_command(10'000)));
}

TEST(ZoneOutageTest, MarkerRevealsAForcedRecoveryToTwoErasedVoters) {
  Scenario test(5, 1, ZoneOutage::make_options());
  ASSERT_NO_FATAL_FAILURE(force_recovery_in_partition(test, /*is_store_down=*/false));
  expect_two_erased_voters_to_wait(test);
  test.log.start_replica(test.e);
  EXPECT_TRUE(test.commit_command(10'000)) << test.log.describe_replicas();
}

// K93 in docs/known-issues.md.
TEST(ZoneOutageTest, ForcedRecoveryWithoutTheStoreSurvivesTwoErasedVoters) {
  Scenario test(5, 1, ZoneOutage::make_options());
  ASSERT_NO_FATAL_FAILURE(force_recovery_in_partition(test, /*is_store_down=*/true));
  EXPECT_NONFATAL_FAILURE(expect_two_erased_voters_to_wait(test),
                          "recovery ended without a committed entry");
}

}  // namespace
}  // namespace kestrel::simulation
