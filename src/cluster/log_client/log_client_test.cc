// Tests failover against scripted replicas. src/roles/log tests the client against real ones.
#include "cluster/log_client/log_client.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/version.h"
#include "cluster/log_client/follower.h"
#include "cluster/log_client/record_fetcher.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/address.h"
#include "support/log_writes.h"
#include "support/replica_cluster.h"
#include "support/slow_proxy.h"

namespace kestrel::log_client {
namespace {

using namespace std::chrono_literals;

// Record p has the single position p. Leads if `term` is positive.
class FakeReplica {
 public:
  explicit FakeReplica(const rpc::Credentials& credentials) : server_({&loop_}, credentials) {
    add_method(log_methods::kDescribe, [this](auto& request, auto& response) {
      if (request.is_leader_unreachable()) has_cut_off_client = true;
      response.set_is_leader(term > 0);
      response.set_term(term);
    });
    add_method(log_methods::kConfirm, [this](auto&, auto& response) {
      response.set_commit_position(position);
      response.set_feature_level(1);
      response.set_log_time_ms(time_ms);
    });
    add_method(log_methods::kAppend, [this](auto& request, auto& response) {
      const bool is_expired = request.identity().deadline_ms() < time_ms;
      response.set_outcome(is_expired ? pb::APPEND_OUTCOME_EXPIRED : pb::APPEND_OUTCOME_ACCEPTED);
      response.set_entry_index(1);
      response.set_log_time_ms(time_ms);
      deadline_ms = request.identity().deadline_ms();
      request_id_hash = std::hash<std::string>()(request.identity().request_id());
    });
    add_method(log_methods::kGetStatePage,
               [this](auto&, auto& page) { page.set_position(position); });
    add_method(log_methods::kReadRecords, [this](auto& request, auto& response) {
      ++read_count;
      response.set_applied_position(position);
      pb::Record record;
      record.set_first_position(request.after_position() + 1);
      record.set_last_position(request.after_position() + 1);
      record.set_term(record_term);
      if (deleted_id_count > 0)
        record.mutable_write()->mutable_delete_images()->mutable_ids()->Resize(deleted_id_count,
                                                                               UINT64_MAX);
      if (!request.omits_writes()) std::this_thread::sleep_for(transfer_time_ms.load() * 1ms);
      if (request.after_position() < position) response.add_records(record.SerializeAsString());
    });
    address = fmt::format("127.0.0.1:{}", server_.listen("127.0.0.1:0").value());
  }

  std::string address;
  std::atomic<bool> is_silent = false;
  std::atomic<bool> has_cut_off_client = false;
  std::atomic<std::uint64_t> term = 0;
  std::atomic<LogPosition> position = 0;
  std::atomic<std::uint64_t> record_term = 0;
  std::atomic<int> deleted_id_count = 0;     // Of each record.
  std::atomic<TimeMs> transfer_time_ms = 0;  // Of a record with its write.
  std::atomic<TimeMs> time_ms = 1000;
  // Of the last append.
  std::atomic<TimeMs> deadline_ms = 0;
  std::atomic<std::size_t> request_id_hash = 0;
  std::atomic<int> read_count = 0;

 private:
  template <typename M, typename Fill>
  void add_method(const M& method, Fill fill_response) {
    server_.add_handler(method, [this, fill_response](auto request, auto respond) {
      typename M::Response response;
      fill_response(request, response);
      if (!is_silent) respond(response);
    });
  }

  rpc::EventLoop loop_;
  rpc::Server server_;
};

class LogClientTest : public testing::Test {
 protected:
  LogClientTest() {
    first.term = 1;
    EXPECT_TRUE(client.confirm_commit(make_deadline(60s)).ok());
  }

  // Returns once the first replica has received the append, which it never answers.
  std::future<Result<pb::AppendResponse>> append_to_silent_leader() {
    first.is_silent = true;
    auto response = std::async(std::launch::async, [this] {
      return client.append(make_delete_write(1), {.deadline = make_deadline(60s)});
    });
    EXPECT_TRUE(wait_until([&] { return first.request_id_hash != 0; }));
    return response;
  }

  // Returns the replica that the follower reads from, then the other one.
  std::pair<FakeReplica&, FakeReplica&> wait_for_tailing() {
    EXPECT_TRUE(wait_until([&] { return first.read_count + second.read_count > 0; }));
    if (first.read_count > 0) return {first, second};
    return {second, first};
  }

  const rpc::Credentials credentials = make_test_credentials();
  FakeReplica first{credentials};
  FakeReplica second{credentials};
  LogClient client{credentials, {first.address, second.address}};
};

TEST_F(LogClientTest, AppendMovesFromASilentLeaderWithTheSameRequestId) {
  auto response = append_to_silent_leader();
  second.term = 2;
  EXPECT_EQ(response.get().value().outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(second.request_id_hash, first.request_id_hash);
}

TEST_F(LogClientTest, FollowerLearnsThatTheLeaderIsUnreachable) {
  auto response = append_to_silent_leader();
  EXPECT_TRUE(wait_until([&] { return second.has_cut_off_client.load(); }));
  second.term = 2;
  EXPECT_TRUE(response.get().ok());
}

TEST_F(LogClientTest, AppendFailsAtItsDeadlineWithoutALeader) {
  first.is_silent = true;
  const auto response = client.append(make_delete_write(1), {.deadline = make_deadline(100ms)});
  EXPECT_EQ(response.status().code(), StatusCode::kUnavailable);
}

TEST_F(LogClientTest, DeadlineFollowsAJumpOfTheLogClock) {
  first.time_ms = 9'000'000;
  const auto response = client.append(make_delete_write(1), {.deadline = make_deadline(60s)});
  EXPECT_EQ(response.value().outcome(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_LE(first.deadline_ms, 9'060'000);
}

TEST_F(LogClientTest, ExpiredAppendIsNotRenewedAfterAnAttemptWithUnknownOutcome) {
  auto response = append_to_silent_leader();
  second.time_ms = 9'000'000;
  second.term = 2;
  EXPECT_EQ(response.get().status().code(), StatusCode::kUnavailable);
}

TEST_F(LogClientTest, WriteThatArrivesAfterItsAuthorizationExpiredIsAuthorizedAgain) {
  first.time_ms = 7000;
  std::deque<Result<Authorization>> answers = {Authorization{5000}, absl::UnavailableError("stale"),
                                               absl::UnauthenticatedError("revoked")};
  const auto authorize = [&] {
    Result<Authorization> answer = answers.at(0);
    answers.pop_front();
    return answer;
  };
  const auto response =
      client.append(make_delete_write(1), {.deadline = make_deadline(60s), .authorize = authorize});
  EXPECT_EQ(response.status().code(), StatusCode::kUnauthenticated);
  EXPECT_EQ(first.deadline_ms, 5000);
}

TEST_F(LogClientTest, AuthorizedWriteIsNotRenewedAfterMoreLogTimeThanItsTimeout) {
  first.time_ms = 9'000'000;
  TimeMs expiry_ms = 5000;
  const auto authorize = [&] { return Authorization{std::exchange(expiry_ms, 9'004'000)}; };
  const auto response =
      client.append(make_delete_write(1), {.deadline = make_deadline(60s), .authorize = authorize});
  EXPECT_EQ(response.status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(first.deadline_ms, 5000);
}

TEST_F(LogClientTest, FollowerAdvancesThroughRecordsThatArriveSlowly) {
  const Follower follower(client, {});
  wait_for_tailing();
  first.transfer_time_ms = second.transfer_time_ms = 520;
  first.position = second.position = 3;
  EXPECT_TRUE(wait_until([&] { return follower.get_state().value_or(LogState()).position == 3; }));
}

TEST_F(LogClientTest, FetcherLeavesAReplicaWhoseResponseArrivesSlowly) {
  first.position = second.position = 1;
  first.deleted_id_count = 200'000;  // Takes over 15 s through the proxy.
  const SlowProxy proxy("127.0.0.1", rpc::parse_address(first.address)->port);
  ReplicaSet replicas(credentials, {proxy.get_address(), second.address}, nullptr);
  ASSERT_TRUE(
      replicas.call_replica(proxy.get_address(), log_methods::kDescribe, {}, make_deadline(60s))
          .ok());
  RecordFetcher fetcher(replicas, 250ms);
  // Every attempt begins at the proxy, also after a timeout.
  ASSERT_TRUE(wait_until([&] {
    replicas.select_read_address(proxy.get_address());
    return fetcher.fetch_records({}).ok();
  }));
  EXPECT_EQ(fetcher.get_address(), second.address);
}

TEST_F(LogClientTest, FollowerStopsIfTheNextReplicaHasItsLastRecordInAnotherTerm) {
  std::atomic<bool> has_diverged = false;
  const Follower follower(client, {.on_divergence = [&](const auto&) { has_diverged = true; }});
  wait_for_tailing();
  second.record_term = 1'000'000;
  first.position = second.position = 1;
  EXPECT_TRUE(wait_until([&] { return has_diverged.load(); }));
}

TEST_F(LogClientTest, FollowerLeavesASilentReplica) {
  const Follower follower(client, {});
  const auto [source, other] = wait_for_tailing();
  source.is_silent = true;
  source.position = other.position = 3;
  EXPECT_TRUE(wait_until([&] { return follower.get_state().value_or(LogState()).position == 3; }));
}

TEST_F(LogClientTest, FollowerLeavesAReplicaThatAnswersButLags) {
  const Follower follower(client, {});
  const auto [source, other] = wait_for_tailing();
  other.term = 2;
  other.time_ms = 2000;
  ASSERT_TRUE(wait_until(
      [&] { return client.confirm_commit(make_deadline(60s)).value().log_time_ms() == 2000; }));
  other.position = 3;
  EXPECT_TRUE(wait_until([&] { return follower.get_state().value_or(LogState()).position == 3; }));
}

// FakeReplica reports the level of the last release, and accepts everything.
TEST_F(LogClientTest, NewFieldIsNeverSentToALeaderOfTheLastRelease) {
  pb::Write write = make_mode_write();
  write.add_versions(1);
  EXPECT_EQ(client.append(write, {.deadline = make_deadline(60s)}).value().outcome(),
            pb::APPEND_OUTCOME_UPGRADE_PENDING);
  EXPECT_EQ(first.request_id_hash, 0);
}

}  // namespace
}  // namespace kestrel::log_client
