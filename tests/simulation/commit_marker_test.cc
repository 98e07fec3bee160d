// The commit marker, with the production updater on a simulated store.
#include "roles/log/archive/commit_marker.h"

#include <gmock/gmock.h>

#include "simulation/log_scenario.h"
#include "support/status_assertions.h"

namespace kestrel::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct CommitMarkerTest : testing::Test, Scenario {
  explicit CommitMarkerTest(std::uint32_t ordered_marker_feature_level = 0)
      : Scenario(3, 1,
                 {.replica = {.ordered_marker_feature_level = ordered_marker_feature_level,
                              .consensus = {.quorum_timeout_ms = 60'000}}}) {
    open_log();
    scheduler.run_for(1000);
  }

  raft::EntryId read_marked_entry() {
    const auto marker = log::read_commit_marker(*log.store, get_driver(b).get_status().log_id);
    return marker.ok() ? raft::get_entry_id(marker->entry()) : raft::EntryId();
  }

  std::vector<store::ObjectInfo> list_markers(const char* prefix = log::kOrderedMarkerKeyPrefix) {
    return log.store->list_objects(prefix).value();
  }

  void commit_and_mark(int update_count = 1) {
    for (; update_count > 0; --update_count) {
      ASSERT_TRUE(commit_command());
      scheduler.run_for(2500);
    }
  }

  void restart_replicas() {
    for (const int index : {a, b, c}) log.crash_replica(index);
    for (const int index : {a, b, c}) log.start_replica(index);
  }

  void force_recovery() {
    for (const int index : {a, b, c}) get_driver(index).force_recovery();
  }

  std::string get_recovery_problem() {
    return std::string(get_driver(a).get_status().recovery_problem);
  }
};

TEST_F(CommitMarkerTest, FollowsCommitsAndReplacesACorruptObject) {
  for (const bool is_corrupt : {false, true}) {
    ASSERT_TRUE(is_corrupt ? log.store->put_object(list_markers().back().key, "corrupt").ok()
                           : commit_command());
    scheduler.run_for(2500);
    EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  }
}

TEST_F(CommitMarkerTest, OnlyALastingReadErrorReplacesIt) {
  log.store->unreadable_key = list_markers().back().key;
  ASSERT_TRUE(commit_command());
  const auto is_replaced = [&] { return list_markers().back().key != log.store->unreadable_key; };
  EXPECT_FALSE(scheduler.run_until(is_replaced, 8000));
  ASSERT_TRUE(scheduler.run_until(is_replaced, 8000));
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
}

TEST_F(CommitMarkerTest, FullRestartWaitsUntilItIsReadable) {
  for (const bool is_corrupt : {false, true}) {
    commit_and_mark();
    const auto restore_store = log.store->capture_copy();
    ASSERT_TRUE(!is_corrupt || log.store->put_object(list_markers().back().key, "corrupt").ok());
    log.store->is_down = !is_corrupt;
    restart_replicas();
    EXPECT_FALSE(commit_command(30'000));
    EXPECT_THAT(get_recovery_problem(), HasSubstr("waits for the object store"));
    log.store->is_down = false;
    restore_store();
    EXPECT_TRUE(commit_command());
  }
}

TEST_F(CommitMarkerTest, NoKeyExceedsItsWriteLimitAndOldKeysAreDeleted) {
  constexpr int kWriteCount = log::CommitMarkerUpdater::kMaxWritesPerKey;
  const std::string first_key = list_markers().back().key;
  log.store->max_version_count = kWriteCount;
  for (int count = 0; count < 2 * kWriteCount; ++count) {
    commit_and_mark();
    ASSERT_EQ(read_marked_entry().index, log.get_commit_index()) << "count=" << count;
  }
  ASSERT_THAT(list_markers(), SizeIs(2));
  EXPECT_GT(list_markers().front().key, first_key);
  EXPECT_THAT(list_markers(log::kDuplicateMarkerKeyPrefix), SizeIs(2));
}

TEST_F(CommitMarkerTest, AdvancesInABucketWithALowerVersionLimit) {
  log.store->max_version_count = 3;
  commit_and_mark(20);
  scheduler.run_for(2500);
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  EXPECT_THAT(list_markers(), SizeIs(2));
}

TEST_F(CommitMarkerTest, LateWriteOfAnEarlierLeaderDoesNotLowerIt) {
  const std::string key = list_markers().back().key;
  const std::string bytes = log.store->get_object(key).value();
  log.crash_replica(a);
  commit_and_mark();
  ASSERT_OK(log.store->put_object(key, bytes));
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
}

TEST_F(CommitMarkerTest, LateAttemptOfARetriedWriteDoesNotLowerIt) {
  log.store->first_attempt_delay_ms = 10'000;
  commit_and_mark(3);
  scheduler.run_for(10'000);
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  EXPECT_FALSE(get_driver(a).get_status().is_store_outdated);
}

TEST_F(CommitMarkerTest, RemovalSucceedsOnlyOnceItIsMarked) {
  const auto remove_replica = [this] {
    Status result = absl::UnknownError("no reply");
    get_driver(a).remove_member(SimulatedLog::get_name(c),
                                [&](Status status) { result = std::move(status); });
    scheduler.run_for(3000);
    return result;
  };
  log.store->is_down = true;
  for (int count = 0; count < 2; ++count)
    EXPECT_THAT(get_message(remove_replica()), HasSubstr("commit marker"));
  log.store->is_down = false;
  scheduler.run_for(2500);
  EXPECT_OK(remove_replica());
}

TEST_F(CommitMarkerTest, LeaderLeavesAnOutdatedCopyUnchangedUntilItIsAccepted) {
  const auto use_copy = log.store->capture_copy();
  const raft::EntryId copied_entry = read_marked_entry();
  commit_and_mark(2);
  use_copy();
  // The next leader knows the marker only from the log.
  for (const bool has_election : {false, true}) {
    if (has_election) log.crash_replica(a);
    commit_and_mark(2);
    EXPECT_EQ(read_marked_entry(), copied_entry);
    EXPECT_TRUE(get_driver(log.find_leader()).get_status().is_store_outdated);
  }
  get_driver(log.find_leader()).force_recovery();
  scheduler.run_for(1000);
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());

  // The acceptance does not extend to the next outdated copy.
  commit_and_mark();
  use_copy();
  commit_and_mark();
  EXPECT_EQ(read_marked_entry(), copied_entry);
}

TEST_F(CommitMarkerTest, OutdatedCopyWithADamagedMarkerIsNotAccepted) {
  for (const bool has_later_key : {false, true}) {
    const std::string key = list_markers().back().key;
    const auto use_copy = log.store->capture_copy();
    if (has_later_key) log.crash_replica(a);
    commit_and_mark(2);
    const auto use_current_store = log.store->capture_copy();
    use_copy();
    ASSERT_OK(log.store->put_object(key, ""));
    commit_and_mark(2);
    EXPECT_TRUE(get_driver(log.find_leader()).get_status().is_store_outdated);
    EXPECT_EQ(list_markers().back().key, key);
    use_current_store();
    commit_and_mark();
    EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  }
}

TEST_F(CommitMarkerTest, DamagedMarkerWithADamagedDuplicateNeedsAnOperator) {
  commit_and_mark();
  for (const char* prefix : {log::kOrderedMarkerKeyPrefix, log::kDuplicateMarkerKeyPrefix})
    ASSERT_OK(log.store->put_object(list_markers(prefix).back().key, ""));
  commit_and_mark(2);
  ASSERT_TRUE(get_driver(a).get_status().is_store_outdated);
  get_driver(a).force_recovery();
  commit_and_mark();
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
}

TEST_F(CommitMarkerTest, FullRestartDoesNotTrustAnOutdatedCopy) {
  const auto use_copy = log.store->capture_copy();
  commit_and_mark(2);
  const auto use_current_store = log.store->capture_copy();
  for (const bool is_accepted : {false, true}) {
    use_copy();
    restart_replicas();
    EXPECT_FALSE(commit_command());
    EXPECT_THAT(get_recovery_problem(), HasSubstr("outdated copy"));
    is_accepted ? force_recovery() : use_current_store();
    commit_and_mark();
    EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  }
}

TEST_F(CommitMarkerTest, FullRestartDoesNotTrustAStoreThatHasLostIt) {
  commit_and_mark(2);
  for (const auto& object : list_markers()) ASSERT_OK(log.store->delete_object(object.key));
  restart_replicas();
  EXPECT_FALSE(commit_command());
}

// Earlier releases could give entry 1 the time 0, which is then the log's ID.
TEST(LogWithIdZeroTest, RecoversFromAFullRestart) {
  Scheduler scheduler(1);
  SimulatedLog log(scheduler, 3, 0, {});
  raft::wire::Entry entry;
  entry.set_index(1);
  entry.set_term(1);
  *entry.mutable_configuration() = log.get_consensus(0).get_log().get_configuration();
  for (const int index : {0, 1, 2}) {
    log.crash_replica(index);
    replica::Storage storage(
        {.cluster_id = kClusterId, .file_system = &log.get_machine(index).disk});
    ASSERT_OK(storage.load_state());
    raft::WriteBatch batch;
    batch.term = 1;
    batch.clears_log_loss = true;
    batch.entries = {std::make_shared<raft::wire::Entry>(entry)};
    ASSERT_OK(storage.write_batch(batch));
  }
  for (const int index : {0, 1, 2}) log.start_replica(index);
  EXPECT_TRUE(scheduler.run_until([&] { return log.get_commit_index() > 1; }, 5000));
}

struct FixedMarkerKeyTest : CommitMarkerTest {
  FixedMarkerKeyTest() : CommitMarkerTest(/*ordered_marker_feature_level=*/UINT32_MAX) {}
};

// Replicas of release 0.4.0 read only that key, and a deposed leader may lower it.
TEST_F(FixedMarkerKeyTest, ServesUntilTheFeatureLevelRisesAndShowsNoOutdatedCopy) {
  const auto use_copy = log.store->capture_copy();
  commit_and_mark(2);
  use_copy();
  commit_and_mark();
  EXPECT_THAT(list_markers(), IsEmpty());
  EXPECT_THAT(list_markers("log/commit-"), SizeIs(1));
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());

  for (const int index : {a, b, c}) {
    log.get_machine(index).edit_options = [](auto& options) {
      options.ordered_marker_feature_level = 0;
    };
  }
  restart_replicas();
  commit_and_mark();
  EXPECT_THAT(list_markers(), SizeIs(1));
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
}

TEST_F(FixedMarkerKeyTest, FollowsCommitsAndReplacesACorruptObject) {
  const std::string key = list_markers("log/commit-").back().key;
  for (const bool is_corrupt : {false, true}) {
    ASSERT_TRUE(is_corrupt ? log.store->put_object(key, "corrupt").ok() : commit_command());
    scheduler.run_for(2500);
    EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  }
  EXPECT_THAT(list_markers(), IsEmpty());
}

TEST_F(FixedMarkerKeyTest, OnlyALastingReadErrorReplacesIt) {
  log.store->unreadable_key = list_markers("log/commit-").back().key;
  ASSERT_TRUE(commit_command());
  const auto is_replaced = [&] { return log.store->unreadable_key.empty(); };
  EXPECT_FALSE(scheduler.run_until(is_replaced, 8000));
  ASSERT_TRUE(scheduler.run_until(is_replaced, 8000));
  EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
}

TEST_F(CommitMarkerTest, LastingFailureIsAProblemUntilASuccessOrTheEndOfTheLeadership) {
  log::CommitMarkerUpdater updater(log.store, get_driver(a));
  const auto run_updater = [&](TimeMs duration_ms) {
    Clock::time_point now;
    for (; duration_ms > 0; duration_ms -= 200) {
      scheduler.run_for(200);
      now = Clock::time_point(std::chrono::milliseconds(scheduler.get_time_ms()));
      updater.run_step(now, /*is_open=*/true).IgnoreError();
    }
    return updater.get_problem(now);
  };
  for (const bool loses_leadership : {false, true}) {
    log.store->is_down = true;
    EXPECT_EQ(run_updater(8000), "");
    EXPECT_THAT(run_updater(5000), testing::HasSubstr("cannot update the commit marker"));
    loses_leadership ? log.pause_replica(a, 2000) : void(log.store->is_down = false);
    EXPECT_EQ(run_updater(3000), "");
  }
}

TEST_F(CommitMarkerTest, DeposedLeaderNeitherStopsNorLowersIt) {
  isolate_replica(a);
  ASSERT_TRUE(commit_command());
  scheduler.run_for(1000);
  const raft::Term expected_term = log.get_consensus(b).get_term();
  EXPECT_FALSE(
      scheduler.run_until([&] { return read_marked_entry().term != expected_term; }, 5000));
  ASSERT_TRUE(log.is_leader(a));
  log.network = {};
  scheduler.run_for(1000);
  EXPECT_EQ(log.get_consensus(a).get_term(), expected_term);
}

}  // namespace
}  // namespace kestrel::simulation
