#include "io/store/retry.h"

#include <gtest/gtest.h>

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
