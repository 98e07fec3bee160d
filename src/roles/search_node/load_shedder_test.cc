#include "roles/search_node/load_shedder.h"

#include <gtest/gtest.h>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

constexpr auto kServiceTime = 2000us;
constexpr auto kTimeout = 300ms;
constexpr auto kDuration = 20s;

// Simulates one worker that starts after `stall`, and returns the number of reads that it finishes.
int count_finished_reads(Clock::duration arrival_interval, Clock::duration stall) {
  LoadShedder shedder;
  Clock::time_point now(stall);
  int finished_count = 0;
  for (Clock::time_point arrival; arrival < Deadline(kDuration); arrival += arrival_interval) {
    const Deadline deadline = arrival + kTimeout;
    now = std::max(now, arrival);
    if (shedder.should_shed(arrival, deadline, now) || now >= deadline) continue;
    finished_count += now + kServiceTime <= deadline;
    now = std::min(now + kServiceTime, deadline);
  }
  return finished_count;
}

TEST(LoadShedderTest, KeepsFullThroughputAtFourTimesCapacity) {
  EXPECT_GT(count_finished_reads(kServiceTime / 4, 0ms), 0.98 * (kDuration / kServiceTime));
}

TEST(LoadShedderTest, ShedsNothingAfterShortStall) {
  EXPECT_EQ(count_finished_reads(2 * kServiceTime, 200ms), kDuration / (2 * kServiceTime));
}

}  // namespace
}  // namespace kestrel::search_node
