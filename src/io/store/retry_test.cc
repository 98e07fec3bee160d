#include "io/store/retry.h"

#include <gtest/gtest.h>

#include "io/store/object_store.h"
#include "support/status_assertions.h"

namespace kestrel::store {
namespace {

using namespace std::chrono_literals;

TEST(RetryTest, OutlastsAnOutageAndHonorsRetryAfter) {
  std::vector<Clock::time_point> attempt_times;
  ASSERT_OK(retry_request(1h, [&] {
    attempt_times.push_back(Clock::now());
    return AttemptResult{attempt_times.size() < 4 ? absl::UnavailableError("") : Status(),
                         attempt_times.size() == 1 ? 600ms : 0ms};
  }));
  EXPECT_GE(attempt_times[1] - attempt_times[0], 600ms);
  EXPECT_GE(attempt_times[3] - attempt_times[2], 400ms);
}

// A store that throttles every request for `outage`, in simulated time.
struct ThrottledRequest {
  ThrottledRequest(Clock::duration outage, Clock::duration retry_after) {
    const auto send_attempt = [&] {
      attempt_times.push_back(elapsed);
      return AttemptResult{elapsed < outage ? absl::UnavailableError("SlowDown") : Status(),
                           retry_after};
    };
    status = retry_request(kLongRetryTimeout, send_attempt,
                           {[&] { return Clock::time_point(elapsed); },
                            [&](Clock::duration delay) { elapsed += delay; }});
  }

  Clock::duration elapsed{};
  std::vector<Clock::duration> attempt_times;
  Status status;
};

TEST(RetryTest, OutlastsMinutesOfThrottlingAtALowRateAndResumesPromptly) {
  for (const Clock::duration outage : {1min, 5min, 29min}) {
    const ThrottledRequest request(outage, 0s);
    EXPECT_OK(request.status);
    EXPECT_LE(request.elapsed, outage + 10s);
    EXPECT_LE(request.attempt_times.size(), 8 + outage / 5s);
  }
}

TEST(RetryTest, HonorsALongRetryAfterThroughoutAnOutage) {
  const ThrottledRequest request(10min, 2min);
  EXPECT_OK(request.status);
  EXPECT_EQ(request.attempt_times,
            (std::vector<Clock::duration>{0min, 2min, 4min, 6min, 8min, 10min}));
}

TEST(RetryTest, GivesUpAfterThirtyMinutesWithTheLastError) {
  const ThrottledRequest request(1h, 0s);
  EXPECT_EQ(request.status, absl::UnavailableError("SlowDown"));
  EXPECT_GT(request.elapsed, 30min - 10s);
  EXPECT_LE(request.elapsed, 30min);
}

TEST(RetryTest, StopsAtOnceIfWaitingCannotHelp) {
  for (const AttemptResult& result : {AttemptResult{absl::FailedPreconditionError("")},
                                      AttemptResult{absl::UnavailableError(""), 2h}}) {
    int attempt_count = 0;
    const auto send_attempt = [&] {
      ++attempt_count;
      return result;
    };
    EXPECT_EQ(retry_request(1h, send_attempt), result.status);
    EXPECT_EQ(attempt_count, 1);
  }
}

}  // namespace
}  // namespace kestrel::store
