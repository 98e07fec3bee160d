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
    old_disks = {log.get_machine(a).disk.copy_image(), log.get_machine(b).disk.copy_image(),
                 log.get_machine(c).disk.copy_image()};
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

  std::vector<DiskImage> old_disks;
  bool is_zone_down = true;
};

// Gateways refuse searches after 4 s without a confirmation.
TEST(ZoneOutageTest, WritesResumeSoonAfterARestartWithAnOldDisk) {
  ZoneOutage outage(1);
  for (const int ordinal : {0, 1, 2}) {
    ASSERT_TRUE(outage.commit_command());
    outage.restart_with_disk((outage.a + ordinal) % 5, outage.old_disks[ordinal]);
    EXPECT_TRUE(outage.commit_command(2500)) << outage.log.describe_replicas();
  }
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

}  // namespace
}  // namespace kestrel::simulation
