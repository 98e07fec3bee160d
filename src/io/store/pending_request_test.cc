#include "io/store/pending_request.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/progress_timer.h"
#include "io/store/directory_store.h"
#include "io/store/retry.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace kestrel::store {
namespace {

TEST(PendingRequestTest, RetriedRequestIsReportedOnlyWhileNoneOfItsKindSucceeds) {
  const auto send_request = [](const char* kind) {
    EXPECT_OK(retry_request(
        {}, [] { return AttemptResult(); }, {}, kind));
  };
  int attempt_count = 0;
  const auto send_attempt = [&]() -> AttemptResult {
    if (++attempt_count == 1) return {absl::UnavailableError("SlowDown"), std::chrono::seconds(12)};
    const Clock::time_point report_time = Clock::now() + kRetriedErrorTimeout;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    send_request("GET");
    EXPECT_EQ(get_pending_request_error(report_time), "SlowDown");
    send_request("PUT");
    EXPECT_EQ(get_pending_request_error(report_time), "");
    return {};
  };
  EXPECT_OK(
      retry_request(kLongRetryTimeout, send_attempt, {.sleep_for = [](Clock::duration) {}}, "PUT"));
}

TEST(PendingRequestTest, BlockedDirectoryRequestIsReportedAlthoughOthersSucceed) {
  const TemporaryDirectory directory;
  const auto store = open_directory_store(directory.get_path());
  // Opening a FIFO blocks until it has a writer.
  const Path path = directory.get_path() / "blocked";
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  const auto has_error_after_timeout = [] {
    return !get_pending_request_error(Clock::now() + kStallTimeout).empty();
  };
  const std::function<void()> requests[] = {
      [&] { std::ignore = store->sync_object("blocked"); },
      [&] { std::ignore = store->get_object_range("blocked", 0, 0); }};
  for (const auto& send_request : requests) {
    std::jthread thread(send_request);
    EXPECT_TRUE(wait_until(has_error_after_timeout));
    const Clock::time_point report_time = Clock::now() + kStallTimeout;
    EXPECT_OK(store->put_object("other", ""));
    EXPECT_THAT(get_pending_request_error(report_time), testing::HasSubstr("makes no progress"));
    const Result<File> writer = File::open(path, O_RDWR);
    thread.join();
    EXPECT_FALSE(has_error_after_timeout());
  }
}

}  // namespace
}  // namespace kestrel::store
