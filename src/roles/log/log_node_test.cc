// Tests the log role together with its client.
#include "roles/log/log_node.h"

#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "base/sleep.h"
#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;
using log_client::Follower;
using log_client::LogState;

class LogNodeTest : public testing::Test, public LogCluster {
 protected:
  LogNodeTest() { start_and_allow_uploads(); }

  static bool wait_for_position(const Follower& follower, LogPosition position) {
    return wait_until(
        [&] { return follower.get_state().value_or(LogState()).position >= position; });
  }
};

TEST_F(LogNodeTest, WritesApplyExactlyOnceAndInOrderAcrossLeaderFailures) {
  std::vector<ImageId> actual_ids;
  const Follower follower(get_client(), {.on_record = [&](const pb::Record& record, const auto&) {
                            actual_ids.push_back(record.write().delete_images().ids(0));
                          }});
  ASSERT_TRUE(wait_for_position(follower, 2));
  std::atomic<ImageId> write_count = 0;
  std::jthread writer([&](const std::stop_token& token) {
    for (; !token.stop_requested(); ++write_count) commit_write(make_delete_write(write_count));
  });
  for (int round = 0; round < 2; ++round) {
    const int leader = find_leader();
    stop_nodes({leader});
    ASSERT_TRUE(wait_until([&, goal = write_count + 20] { return write_count >= goal; }));
    start_nodes({leader});
    ASSERT_TRUE(wait_until([&] {
      const auto replica =
          get_client().describe_replica(get_node_config(leader).address, get_deadline());
      return replica.ok() && !replica->is_recovering();
    }));
  }
  writer = {};
  ASSERT_TRUE(wait_for_position(follower, 2 + write_count));
  std::vector<ImageId> expected_ids(write_count);
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  EXPECT_EQ(actual_ids, expected_ids);
}

TEST_F(LogNodeTest, IdempotencyKeySurvivesAClusterRestart) {
  const log_client::AppendOptions options{.idempotency_key = "key", .deadline = get_deadline()};
  EXPECT_EQ(get_client().append(make_delete_write(1), options).value().last_position(), 3);
  stop_nodes();
  start_nodes();
  EXPECT_EQ(get_client().append(make_delete_write(1), options).value().last_position(), 3);
  EXPECT_EQ(get_client().append(make_delete_write(2), options).value().outcome(),
            pb::APPEND_OUTCOME_KEY_CONFLICT);
}

TEST_F(LogNodeTest, LowDiskStopsOnlyNewUploadsAndStoresNothingForThem) {
  const log_client::AppendOptions options{.idempotency_key = "key", .deadline = get_deadline()};
  ASSERT_OK(get_client().append(make_upload_write(1, 1), options));
  stop_nodes();
  context.cluster.settings.log_min_free_mb = 1ULL << 40;
  start_nodes();
  EXPECT_EQ(commit_write(make_delete_write(1)), 4);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const auto response =
        get_client().append(make_upload_write(1, 1), {.deadline = get_deadline()});
    ASSERT_EQ(response.value().outcome(), pb::APPEND_OUTCOME_NO_SPACE);
  }
  EXPECT_LT(get_client().confirm_commit(get_deadline()).value().entry_index(), 100);
  EXPECT_EQ(get_client().append(make_upload_write(1, 1), options).value().last_position(), 3);
  EXPECT_EQ(commit_write(make_listing_write(1, false)), 5);
}

TEST_F(LogNodeTest, LossOfEveryDiskDoesNotStartAnEmptyLog) {
  stop_nodes();
  for (int index = 0; index < 3; ++index)
    std::filesystem::remove_all(get_node_config(index).data_directory);
  start_nodes();
  EXPECT_EQ(get_client().confirm_commit(make_deadline(2s)).status().code(),
            StatusCode::kUnavailable);
}

TEST_F(LogNodeTest, BootstrapPagesLargeRuleSets) {
  constexpr BuyerId kFirstBuyerId = 1ULL << 63;
  for (MerchantId merchant_id = 100; merchant_id < 120; ++merchant_id) {
    pb::Write write = make_mode_write(merchant_id, pb::MERCHANT_MODE_APPROVED_ONLY);
    for (int index = 0; index < 20'000; ++index) {
      write.mutable_change_visibility()->mutable_changes(0)->add_approve_buyers(kFirstBuyerId +
                                                                                index);
    }
    commit_write(write);
  }
  const LogState state = get_client().get_state(get_deadline()).value();
  ASSERT_NE(state.export_page(0).next_cursor(), 0);
  EXPECT_EQ(state.manifest->version(), 1);
  for (MerchantId id = 100; id < 120; ++id) {
    EXPECT_EQ(state.rules->find_rule(id)->approved_buyers.get_size(), 20'000) << id;
  }
}

TEST_F(LogNodeTest, ManifestUpdateRetriesAfterAConflict) {
  const auto increment_limit = [](pb::ManifestUpdate& update) {
    update.mutable_manifest()->set_upload_limit(update.manifest().upload_limit() + 1);
    return Status();
  };
  int attempt_count = 0;
  const auto race_and_increment = [&](pb::ManifestUpdate& update) {
    if (++attempt_count == 1)
      RETURN_IF_ERROR(get_client().update_manifest(increment_limit, get_deadline()).status());
    return increment_limit(update);
  };
  EXPECT_EQ(get_client().update_manifest(race_and_increment, get_deadline()).value().upload_limit(),
            1'000'000'002);
}

TEST_F(LogNodeTest, FindsRecordsByPositionAndByTime) {
  commit_write(make_upload_write(1, 10));
  const pb::Record first = get_client().read_record(5, get_deadline()).value();
  EXPECT_EQ(first.write().upload_images().image_ids_size(), 10);
  EXPECT_EQ(first.write().upload_images().vectors(), "");
  ASSERT_TRUE(wait_until([&] {
    return get_client().confirm_commit(get_deadline()).value().log_time_ms() > first.time_ms();
  }));
  commit_write(make_delete_write(1));
  const TimeMs time_ms = get_client().read_record(13, get_deadline()).value().time_ms();
  EXPECT_EQ(get_client().find_position_before(0, get_deadline()).value(), 0);
  EXPECT_EQ(get_client().find_position_before(time_ms, get_deadline()).value(), 12);
  EXPECT_EQ(get_client().find_position_before(time_ms + 1, get_deadline()).value(), 13);
}

TEST_F(LogNodeTest, LeaderListsHeartbeats) {
  config::NodeConfig node = get_node_config(0);
  node.name = "hot-0";
  const log_client::HeartbeatReporter reporter(
      get_client(), {context, node}, [](auto& status) { status.set_applied_position(42); });
  pb::ClusterStatus status;
  ASSERT_TRUE(wait_until([&] {
    status = get_client().get_cluster_status(get_deadline()).value();
    return status.nodes_size() == 4;
  }));
  EXPECT_EQ(status.nodes(0).applied_position(), 42);
  EXPECT_GT(status.nodes(0).resident_bytes(), 0);
  EXPECT_EQ(status.members_size(), 3);
}

TEST_F(LogNodeTest, ClientOutlivesTheReplacementOfItsOnlySeed) {
  log_client::LogClient client(context.credentials, {get_node_config(0).address});
  start_nodes({3});
  ASSERT_OK(client.add_member("log-3", get_node_config(3).address, get_deadline()));
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::all_of(client.get_cluster_status(get_deadline()).value().members(),
                               &pb::LogMember::is_voter);
  }));
  ASSERT_OK(client.remove_member("log-0", get_deadline()));
  stop_nodes({0, 1});
  EXPECT_EQ(
      client.append(make_delete_write(1), {.deadline = get_deadline()}).value().last_position(), 3);
  EXPECT_OK(client.read_record(3, get_deadline()));
}

TEST_F(LogNodeTest, FollowerStopsIfAForcedRecoveryLosesItsRecords) {
  const TemporaryDirectory old_disk;
  stop_nodes();
  std::filesystem::copy(get_node_config(0).data_directory, old_disk.get_path(),
                        std::filesystem::copy_options::recursive);
  start_nodes();
  std::atomic<bool> has_diverged = false;
  const Follower follower(get_client(),
                          {.on_divergence = [&](const auto&) { has_diverged = true; }});
  ASSERT_TRUE(wait_for_position(follower, commit_write(make_delete_write(1))));
  stop_nodes();
  EXPECT_FALSE(has_diverged);

  for (const int index : {0, 1}) std::filesystem::remove_all(get_node_config(index).data_directory);
  std::filesystem::rename(old_disk.get_path(), get_node_config(0).data_directory);
  start_nodes({0, 1});
  for (const int index : {0, 1}) {
    ASSERT_TRUE(wait_until([&] {
      return get_client().force_recovery(get_node_config(index).address, get_deadline()).ok();
    }));
  }
  EXPECT_LE(commit_write(make_delete_write(2)), 3);
  EXPECT_TRUE(wait_until([&] { return has_diverged.load(); }));
}

TEST_F(LogNodeTest, RetriesDoNotWaitBehindABacklog) {
  const auto make_options = [](const char* key) {
    return log_client::AppendOptions{.idempotency_key = key, .deadline = get_deadline()};
  };
  const pb::Write upload = make_upload_write(1, 1);
  ASSERT_EQ(get_client().append(upload, make_options("saved")).value().last_position(), 3);
  // A hot node with too many unlinked rows stops all uploads.
  std::atomic<bool> is_node_full = true;
  const std::jthread node([&](const std::stop_token& token) {
    pb::NodeStatus status;
    status.set_name("hot-0");
    status.set_role("hot");
    status.add_segments()->set_is_ready(true);
    status.mutable_segments(0)->set_segment_id(
        manifest::make_initial_manifest().hot().partitions(0).segments(0).id());
    do {
      status.set_applied_position(status.applied_position() + 1);
      (*status.mutable_metrics())["unlinked_rows"] = is_node_full ? 1e6 : 0;
      get_client().send_heartbeat(status, get_deadline());
    } while (sleep_unless_stopped(token, 20ms));
  });
  ASSERT_TRUE(wait_until([&] {
    return get_client().append(upload, {.deadline = get_deadline()}).value().outcome() ==
           pb::APPEND_OUTCOME_UPLOAD_LIMIT;
  }));
  EXPECT_EQ(get_client().append(upload, make_options("saved")).value().last_position(), 3);
  EXPECT_EQ(get_client().append(make_upload_write(2, 1), make_options("saved")).value().outcome(),
            pb::APPEND_OUTCOME_KEY_CONFLICT);

  // The retries of a waiting write share its entry.
  const pb::CommitConfirmation before = get_client().confirm_commit(get_deadline()).value();
  std::vector<std::future<pb::AppendResponse>> attempts(10);
  for (auto& attempt : attempts) {
    attempt = std::async(std::launch::async,
                         [&] { return get_client().append(upload, make_options("new")).value(); });
  }
  EXPECT_EQ(attempts[0].wait_for(300ms), std::future_status::timeout);
  const auto start_time = Clock::now();
  EXPECT_EQ(get_client().append(upload, make_options("saved")).value().last_position(), 3);
  EXPECT_LT(Clock::now() - start_time, 1s);  // A paced upload waits for 1.5 s.
  is_node_full = false;
  for (auto& attempt : attempts)
    EXPECT_EQ(attempt.get().last_position(), before.commit_position() + 1);
  EXPECT_EQ(get_client().confirm_commit(get_deadline()).value().entry_index(),
            before.entry_index() + 1);
}

}  // namespace
}  // namespace kestrel::log
