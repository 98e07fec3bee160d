// A disk that loses a write keeps valid frames of the entries that its replica truncated.
#include <gtest/gtest.h>

#include "simulation/simulated_log.h"

namespace kestrel::simulation {
namespace {

const std::string kSegmentName = "00000000000000000001.log";

// Requires that the first segment's `bytes` hold the entries up to `index`.
std::size_t find_frame_offset(const std::string& bytes, raft::Index index) {
  constexpr std::size_t kMagicOffset = 8;
  std::size_t offset = 0;
  for (; index > 0; --index) offset = bytes.find("KLOG", offset + 1);
  return offset - kMagicOffset;
}

// The parameter is the number of entries that are missing after the stale ones.
class StaleFrameTest : public testing::TestWithParam<int> {
 protected:
  void propose_commands(int index, const std::string& command, int count) {
    for (; count > 0; --count) log_->propose_command(index, command, [](const auto&) {});
    scheduler_.run_for(3000);
  }

  std::string read_segment(int index) {
    return log_->get_machine(index).disk.copy_image().at(kSegmentName);
  }

  void check_repair(const LogOptions& options) {
    log_.emplace(scheduler_, 3, 0, options);
    scheduler_.run_for(2000);
    const int victim = log_->find_leader();
    for (int other = 0; other < 3; ++other) {
      log_->network.blocked_links.insert({{victim, other}, {other, victim}});
    }
    propose_commands(victim, "lost", 2);
    const raft::Index stale_index = log_->get_consensus(victim).get_log().get_last_index();
    const std::string stale_bytes = read_segment(victim);
    log_->network = {};
    propose_commands(log_->find_leader(), "committed", 60);

    DiskImage image = log_->get_machine(victim).disk.copy_image();
    const std::string expected_bytes = image.at(kSegmentName);
    const std::size_t offset = find_frame_offset(expected_bytes, stale_index + 1 + GetParam());
    image[kSegmentName] = stale_bytes + expected_bytes.substr(offset);
    log_->replace_disk(victim, image);
    log_->start_replica(victim);
    scheduler_.run_for(10'000);
    EXPECT_TRUE(log_->has_recovered(victim));
    EXPECT_TRUE(read_segment(victim).starts_with(expected_bytes));
  }

 private:
  Scheduler scheduler_{1};
  std::optional<SimulatedLog> log_;
};

TEST_P(StaleFrameTest, StartReplacesThem) { check_repair({}); }

TEST_P(StaleFrameTest, StartReplacesThoseBeforeTheSnapshot) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 40;
  check_repair(options);
}

TEST_P(StaleFrameTest, ScrubberReplacesThoseOfAnOldSegment) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 40;
  options.replica.segment_bytes = 1000;
  check_repair(options);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAGap, StaleFrameTest, testing::Values(0, 1));

}  // namespace
}  // namespace kestrel::simulation
