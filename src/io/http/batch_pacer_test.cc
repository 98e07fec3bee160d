#include "io/http/batch_pacer.h"

#include <gtest/gtest.h>

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;

// Returns the interval after 100 ms in which each connection sent a request per `cycle_time`.
Clock::duration compute_interval(int connection_count, Clock::duration cycle_time,
                                 bool is_concurrent = true) {
  BatchPacer pacer(2ms);
  for (int index = 0; index < connection_count * 100ms / cycle_time; ++index)
    pacer.record_request(cycle_time, is_concurrent);
  const Clock::duration interval = pacer.finish_window(100ms);
  EXPECT_EQ(pacer.finish_window(100ms), 0ms);
  return interval;
}

TEST(BatchPacerTest, FewOrSequentialClientsGetNoDelay) {
  EXPECT_EQ(compute_interval(1, 300us, /*is_concurrent=*/false), 0ms);
  EXPECT_EQ(compute_interval(8, 1ms), 0ms);
  EXPECT_EQ(compute_interval(100, 30ms, /*is_concurrent=*/false), 0ms);
}

TEST(BatchPacerTest, LowRateGetsNoDelay) { EXPECT_EQ(compute_interval(400, 1s), 0ms); }

TEST(BatchPacerTest, IntervalIsATenthOfTheCycleUpToTheMaximum) {
  EXPECT_EQ(compute_interval(64, 4ms), 400us);
  EXPECT_EQ(compute_interval(1000, 1s), 2ms);
}

}  // namespace
}  // namespace kestrel::http
