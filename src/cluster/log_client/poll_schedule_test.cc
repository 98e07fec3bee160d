#include "cluster/log_client/poll_schedule.h"

#include <gtest/gtest.h>

namespace kestrel::log_client {
namespace {

using namespace std::chrono_literals;

class PollScheduleTest : public testing::Test {
 protected:
  // Polls at the scheduled time, and returns the interval that follows.
  Clock::duration run_poll(LogPosition position_count = 10) {
    now = std::max(now, schedule.get_next_poll_time());
    schedule.add_poll({now, now, position, position + position_count, position_count});
    position += position_count;
    return schedule.get_next_poll_time() - now;
  }

  void reach_steady_state() {
    for (int count = 0; count < 6; ++count) run_poll();
    ASSERT_EQ(run_poll(), kMaxPollInterval);
  }

  PollSchedule schedule;
  Clock::time_point now = Clock::now() + 1h;
  LogPosition position = 0;
};

TEST_F(PollScheduleTest, IdlePeriodAndLargeBatchResetTheInterval) {
  reach_steady_state();
  EXPECT_EQ(run_poll(1), 20ms);
  EXPECT_EQ(run_poll(0), PollSchedule::kMinInterval);
  reach_steady_state();
  EXPECT_EQ(run_poll(5000), PollSchedule::kMinInterval);
}

TEST_F(PollScheduleTest, RequestedPositionIsUrgentUntilItIsReached) {
  reach_steady_state();
  schedule.request_position(position, now);
  EXPECT_EQ(schedule.get_next_poll_time() - now, kMaxPollInterval);
  schedule.request_position(position + 15, now);
  EXPECT_EQ(schedule.get_next_poll_time() - now, PollSchedule::kMinInterval);
  EXPECT_EQ(run_poll(), PollSchedule::kMinInterval);
  EXPECT_EQ(run_poll(), kMaxPollInterval);
}

TEST_F(PollScheduleTest, UnreachablePositionExpiresAlthoughOthersAreRequested) {
  reach_steady_state();
  schedule.request_position(UINT64_MAX, now);
  now += PollSchedule::kUrgencyDuration - 1ms;
  schedule.request_position(position + 15, now);
  now += 2ms;
  EXPECT_EQ(run_poll(), PollSchedule::kMinInterval);
  EXPECT_EQ(run_poll(), kMaxPollInterval);
}

}  // namespace
}  // namespace kestrel::log_client
