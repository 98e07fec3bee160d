#include "roles/search_node/idle_quota.h"

#include <gtest/gtest.h>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

// Simulates a machine of 8 cores with endless background work.
class IdleQuotaTest : public testing::Test {
 protected:
  // Returns the cores that the background gets while other processes want `other_core_count`.
  double run_searches(int other_core_count, Clock::duration duration) {
    double total_count = 0;
    for (const Deadline end = now + duration; now < end; now += 1ms) {
      const int count = now < quota.get_resume_time() ? 0 : quota.get_thread_limit();
      idle_time += std::max(0, 8 - other_core_count - count) * 1ms;
      if (count > 0) quota.charge_time(count * 1ms, now);
      total_count += count;
    }
    return total_count / (duration / 1ms);
  }

  Clock::time_point now{1h};
  Clock::duration idle_time = {};
  IdleQuota quota{8, [this] { return idle_time; }, now};
};

TEST_F(IdleQuotaTest, BackgroundFollowsTheIdleCoresOfTheMachine) {
  for (const auto& [other_core_count, expected] :
       {std::pair(0, 6.8), {5, 1.8}, {8, IdleQuota::kMinCoreCount}, {2, 4.8}}) {
    run_searches(other_core_count, 20s);
    EXPECT_NEAR(run_searches(other_core_count, 5s), expected, 0.1 * expected);
  }
}

TEST_F(IdleQuotaTest, OccasionalSearchIsNotPausedOnABusyMachine) {
  run_searches(8, 1s);
  now += 10s;
  EXPECT_EQ(run_searches(8, 400ms), 1);
}

}  // namespace
}  // namespace kestrel::search_node
