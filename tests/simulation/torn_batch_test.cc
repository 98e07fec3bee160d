// A power loss keeps the second entry of an unsynced batch, but not all sectors of the first.
#include <gtest/gtest.h>

#include "simulation/log_scenario.h"

namespace kestrel::simulation {
namespace {

constexpr std::size_t kSectorBytes = 512;

// Replicas a and b store a batch that c lacks.
class TornBatchTest : public testing::Test, public Scenario {
 protected:
  TornBatchTest() : Scenario(3) { log.crash_replica(c); }

  void append_batch() {
    for (const char filler : {'x', 'y', 'z'})
      log.propose_command(a, make_command(filler), [](auto) {});
    scheduler.run_for(100);
  }

  // Stops the replica, and clears one sector of the command that consists of `filler`.
  void clear_sector(int index, char filler) {
    DiskImage image = log.get_machine(index).disk.copy_image();
    std::string& bytes = image.at("00000000000000000001.log");
    const std::size_t offset = bytes.find(make_command(filler));
    ASSERT_NE(offset, std::string::npos);
    bytes.replace((offset / kSectorBytes + 1) * kSectorBytes, kSectorBytes, kSectorBytes, '\0');
    log.replace_disk(index, image);
  }

  void start_replicas(std::initializer_list<int> indexes) {
    scheduler.run_for(100);
    log.network = {};
    for (const int index : indexes) log.start_replica(index);
  }

  static std::string make_command(char filler) {
    return fmt::format("{}!", std::string(2 * kSectorBytes, filler));
  }
};

TEST_F(TornBatchTest, LogStartsAlthoughAMajorityHasOne) {
  isolate_replica(b, true, false);
  append_batch();
  for (const int index : {a, b}) clear_sector(index, 'x');
  start_replicas({a, b, c});
  EXPECT_TRUE(commit_command());
}

TEST_F(TornBatchTest, CommittedEntriesThatLookTornWaitForTheirOtherCopy) {
  append_batch();
  clear_sector(a, 'x');
  clear_sector(b, 'y');
  start_replicas({a, c});
  scheduler.run_for(10'000);
  start_replicas({b});
  ASSERT_TRUE(commit_command());
  const std::string bytes = log.get_machine(a).disk.copy_image().begin()->second;
  for (const char filler : {'x', 'y', 'z'})
    EXPECT_NE(bytes.find(make_command(filler)), std::string::npos) << filler;
}

}  // namespace
}  // namespace kestrel::simulation
