// Deadlines that log time does not enforce, as when it stands still.
#include <gtest/gtest.h>

#include "cluster/proto/log_methods.h"
#include "io/rpc/channel.h"
#include "support/log_cluster.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

class LeaderClockTest : public testing::Test, public LogCluster {
 protected:
  LeaderClockTest() { start_and_allow_uploads(); }

  LogPosition get_commit_position() {
    return get_client().confirm_commit(get_deadline()).value().commit_position();
  }
};

TEST_F(LeaderClockTest, WriteThatArrivesAfterItsAuthorizationExpiredIsNotSaved) {
  int call_count = 0;
  const auto authorize = [&]() -> Result<log_client::Authorization> {
    if (++call_count > 1) return absl::UnauthenticatedError("revoked");
    return log_client::Authorization{get_wall_time_ms() + 3'600'000, Clock::now() - 1s};
  };
  EXPECT_FALSE(
      get_client()
          .append(make_delete_write(1), {.deadline = get_deadline(), .authorize = authorize})
          .ok());
  EXPECT_EQ(get_commit_position(), 2);
}

TEST_F(LeaderClockTest, DeadlineOnTheClockOfAnotherProcessHasPassed) {
  pb::AppendRequest request;
  *request.mutable_write() = make_delete_write(1);
  request.mutable_identity()->set_deadline_ms(INT64_MAX);
  request.mutable_identity()->set_deadline_entry_index(UINT64_MAX);
  request.mutable_leader_deadline()->set_time_ms(3'600'000);
  rpc::EventLoop loop;
  Result<pb::AppendResponse> response;
  ASSERT_TRUE(wait_until([&] {
    rpc::Channel channel(loop, context.credentials, get_node_config(find_leader()).address);
    response = channel.call_and_wait(log_methods::kAppend, request, get_deadline());
    return response.ok();
  }));
  EXPECT_EQ(response->outcome(), pb::APPEND_OUTCOME_EXPIRED);
  EXPECT_EQ(get_commit_position(), 2);
}

}  // namespace
}  // namespace kestrel::log
