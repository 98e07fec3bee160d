// The commit marker, with the production updater on a simulated store.
#include "roles/log/archive/commit_marker.h"

#include <gmock/gmock.h>

#include "simulation/log_scenario.h"

namespace kestrel::simulation {
namespace {

struct CommitMarkerTest : testing::Test, Scenario {
  CommitMarkerTest() : Scenario(3, 1, {.replica = {.consensus = {.quorum_timeout_ms = 60'000}}}) {
    pb::LogCommand command;
    command.mutable_open_log();
    log.propose_command(a, command.SerializeAsString(), [](const auto&) {});
    scheduler.run_for(1000);
  }

  raft::EntryId read_marked_entry() {
    const auto marker = log::read_commit_marker(*log.store, get_driver(b).get_status().log_id);
    return raft::get_entry_id(marker.value().entry());
  }
};

TEST_F(CommitMarkerTest, FollowsCommitsAndReplacesACorruptObject) {
  const std::string key = log::format_commit_marker_key(get_driver(a).get_status().log_id);
  for (const bool is_corrupt : {false, true}) {
    ASSERT_TRUE(is_corrupt ? log.store->put_object(key, "corrupt").ok() : commit_command());
    scheduler.run_for(2500);
    EXPECT_EQ(read_marked_entry().index, log.get_commit_index());
  }
}

TEST_F(CommitMarkerTest, OnlyALastingReadErrorReplacesIt) {
  log.store->unreadable_key = log::format_commit_marker_key(get_driver(a).get_status().log_id);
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
