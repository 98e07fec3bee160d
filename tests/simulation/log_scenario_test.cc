// Scripted schedules for known failure modes of replicated logs.
#include <gtest/gtest.h>

#include "simulation/log_scenario.h"

namespace kestrel::simulation {
namespace {

using raft::wire::Message;

// libraft 0.15 counts a former leader's uncommitted suffix as a match after an empty heartbeat.
TEST(LogScenarioTest, LibraftDefectHeartbeatDoesNotMatchUncommittedSuffix) {
  Scenario test(3);
  test.isolate_replica(test.a);
  for (int count = 0; count < 500; ++count) test.log.propose_command(test.a, "lost", [](auto) {});
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(100);
  test.log.crash_replica(test.log.find_leader() == test.b ? test.c : test.b);
  test.log.network.blocked_links.clear();
  test.log.network.should_drop = [](const Message& message) {
    return !message.append_request().slice().entries().empty();
  };
  EXPECT_FALSE(test.commit_command(2000));
  test.log.network = {};
  EXPECT_TRUE(test.commit_command());
}

// A and B hold an acknowledged entry, C lags, B loses it and A is paused.
TEST(LogScenarioTest, DangerousCaseElectsNoLeaderUntilHolderResumes) {
  for (const bool is_disk_empty : {false, true}) {
    Scenario test(3);
    const DiskImage image =
        is_disk_empty ? DiskImage() : test.log.get_machine(test.b).disk.copy_image();
    test.isolate_replica(test.c);
    ASSERT_TRUE(test.commit_command());
    test.log.pause_replica(test.a, 10'000);
    test.restart_with_disk(test.b, image);
    test.log.network = {};
    EXPECT_FALSE(test.commit_command(9000));
    EXPECT_TRUE(test.log.get_consensus(test.b).is_recovering());
    EXPECT_TRUE(test.commit_command());
  }
}

// Figure 8 of the Raft paper, which libraft 0.15 also gets wrong.
TEST(LogScenarioTest, EntryOfEarlierTermIsNotCommittedByCounting) {
  LogOptions options;
  options.replica.consensus.max_message_bytes = 1;
  Scenario test(3, 1, options);
  test.isolate_replica(test.a);
  test.log.propose_command(test.a, "overwritten later", [](const auto&) {});
  test.scheduler.run_for(0);
  const raft::EntryId entry = test.log.get_consensus(test.a).get_log().get_last_id();
  test.log.network.should_drop = [&](const Message& message) {
    const auto& entries = message.append_request().slice().entries();
    return !entries.empty() && entries[0].term() > entry.term;
  };
  test.scheduler.run_for(2000);
  const int second_leader = test.log.find_leader();
  test.log.network.blocked_links.clear();
  test.isolate_replica(second_leader);
  test.scheduler.run_for(3000);
  ASSERT_EQ(test.log.find_leader(), test.a);
  const int follower = second_leader == test.b ? test.c : test.b;
  ASSERT_TRUE(test.log.get_consensus(follower).get_log().contains(entry));
  EXPECT_LT(test.log.get_commit_index(), entry.index);
}

TEST(LogScenarioTest, DeposedLeaderCannotCommitWithReplicaThatForgotNewerTerm) {
  LogOptions options;
  options.replica.consensus.quorum_timeout_ms = 60'000;
  Scenario test(3, 1, options);
  test.isolate_replica(test.a);
  ASSERT_TRUE(test.commit_command());
  test.log.crash_replica(test.c);
  test.log.crash_replica(test.b);
  test.scheduler.run_for(100);
  test.restart_with_disk(test.b, {});
  test.log.network = {};
  EXPECT_FALSE(test.commit_command());
  EXPECT_EQ(test.log.find_leader(), test.a);
}

// B acknowledges an entry and loses it. C answers B's poll and then acknowledges the entry. A
// commits it, loses it too, and answers B last. No single answer mentions the entry.
TEST(LogScenarioTest, OnePollRoundDoesNotEndRecovery) {
  Scenario test(5);
  SimulatedLog& log = test.log;
  const DiskImage old_image = log.get_machine(test.a).disk.copy_image();
  log.network.blocked_links = {{test.a, test.c}, {test.a, test.d}, {test.a, test.e}};
  bool is_acknowledged = false;
  log.propose_command(test.a, "command", [&](const auto&) { is_acknowledged = true; });
  test.scheduler.run_for(0);
  const raft::EntryId entry = log.get_consensus(test.a).get_log().get_last_id();
  test.scheduler.run_for(20);
  log.network.blocked_links.insert({{test.a, test.b}, {test.b, test.a}});
  test.restart_with_disk(test.b, old_image);
  test.scheduler.run_for(100);

  log.network.blocked_links.erase({test.a, test.c});
  log.network.blocked_links.insert({{test.c, test.b}, {test.c, test.d}, {test.c, test.e}});
  ASSERT_TRUE(test.scheduler.run_until([&] { return is_acknowledged; }, 300));
  log.network.blocked_links.clear();
  test.isolate_replica(test.c);
  test.restart_with_disk(test.a, old_image);
  EXPECT_FALSE(test.commit_command());

  log.network = {};
  ASSERT_TRUE(test.commit_command());
  EXPECT_TRUE(log.get_consensus(log.find_leader()).get_log().contains(entry));
}

TEST(LogScenarioTest, ForcedRecoverySkipsTermsThatSilentMemberMayHaveUsed) {
  Scenario test(3);
  test.log.crash_replica(test.a);
  test.restart_with_disk(test.b, {});
  EXPECT_FALSE(test.commit_command());
  test.get_driver(test.b).force_recovery();
  EXPECT_FALSE(test.commit_command()) << "one replica of three was forced";
  test.get_driver(test.c).force_recovery();
  EXPECT_TRUE(test.commit_command());
  EXPECT_GT(test.log.get_consensus(test.c).get_term(), 100'000);
}

TEST(LogScenarioTest, MajorityOfEmptyDisksRecoversOnlyByForce) {
  Scenario test(3);
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(100);
  test.log.crash_replica(test.a);
  test.restart_with_disk(test.b, {});
  test.scheduler.run_for(3000);
  // The copy of the survivor's log does not hide the loss, even after a restart.
  ASSERT_GT(test.log.get_consensus(test.b).get_log().get_durable_index(), 0);
  test.log.crash_replica(test.b);
  test.log.start_replica(test.b);
  test.restart_with_disk(test.a, {});
  EXPECT_FALSE(test.commit_command());
  for (const int index : {0, 1, 2}) test.get_driver(index).force_recovery();
  EXPECT_TRUE(test.commit_command());
}

TEST(LogScenarioTest, LeaderResignsOnlyIfWaitingClientsDoNotReachIt) {
  for (const bool is_reachable : {true, false}) {
    Scenario test(3);
    test.scheduler.repeat_task(40, [&] {
      test.get_driver(test.b).report_waiting_client();
      if (is_reachable) test.log.confirm_read(test.a, [](const auto&) {});
    });
    test.scheduler.run_for(1200);
    EXPECT_EQ(test.log.is_leader(test.a), is_reachable);
    EXPECT_GE(test.log.find_leader(), 0);
  }
}

TEST(LogScenarioTest, RemovalBesideDeadVoterIsRefused) {
  Scenario test(3);
  test.log.crash_replica(test.c);
  test.scheduler.run_for(1000);
  test.get_driver(test.a).remove_member(SimulatedLog::get_name(test.b), [](const Status&) {});
  EXPECT_TRUE(test.commit_command());
}

TEST(LogScenarioTest, LeaderYieldsIfSomeClientsCannotReachIt) {
  Scenario test(3);
  bool is_served = false;
  test.scheduler.repeat_task(40, [&] {
    test.log.confirm_read(test.a, [](const auto&) {});
    for (const int index : {test.b, test.c}) {
      test.get_driver(index).report_waiting_client();
      test.get_driver(index).report_unreachable_leader();
      test.log.confirm_read(index, [&](const auto&) { is_served = true; });
    }
  });
  EXPECT_TRUE(test.scheduler.run_until([&] { return is_served; }, 1000));
}

TEST(LogScenarioTest, LeaderYieldsAgainAfterASuccessorHasServedEveryClient) {
  Scenario test(3);
  bool is_cut_off = true;
  test.scheduler.repeat_task(40, [&] {
    if (!is_cut_off || !test.log.is_leader(test.a)) return;
    for (const int index : {test.b, test.c}) {
      if (test.log.has_recovered(index)) test.get_driver(index).report_unreachable_leader();
    }
  });
  ASSERT_TRUE(test.scheduler.run_until([&] { return !test.log.is_leader(test.a); }, 1000));
  is_cut_off = false;
  test.scheduler.run_for(7000);
  test.log.network.should_drop = [&](const raft::wire::Message& message) {
    return message.has_vote_request() && message.sender() != SimulatedLog::get_name(test.a);
  };
  test.log.crash_replica(test.log.find_leader());
  ASSERT_TRUE(test.scheduler.run_until([&] { return test.log.is_leader(test.a); }, 2000));
  is_cut_off = true;
  EXPECT_TRUE(test.scheduler.run_until([&] { return !test.log.is_leader(test.a); }, 1000));
}

TEST(LogScenarioTest, ElectionsAreBoundedIfEveryLeaderMissesSomeClient) {
  Scenario test(3);
  const raft::Term first_term = test.log.get_consensus(test.a).get_term();
  test.scheduler.repeat_task(40, [&] {
    for (const int index : {0, 1, 2}) {
      if (!test.log.is_leader(index)) test.get_driver(index).report_unreachable_leader();
    }
  });
  test.scheduler.run_for(25'000);
  EXPECT_LE(test.log.get_consensus(test.a).get_term(), first_term + 3);
}

TEST(LogScenarioTest, RemovalBesideFullDiskIsRefused) {
  Scenario test(3);
  test.log.get_machine(test.c).disk.is_full = true;
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(4000);
  Status removal;
  test.get_driver(test.a).remove_member(SimulatedLog::get_name(test.b),
                                        [&](const Status& status) { removal = status; });
  EXPECT_TRUE(test.commit_command());
  EXPECT_TRUE(absl::IsInvalidArgument(removal)) << removal;
}

TEST(LogScenarioTest, AppliedEntryIsNotReadFromADiskThatStillHoldsAnUncommittedOne) {
  LogOptions options;
  options.replica.cached_entry_bytes = 0;
  Scenario test(3, 1, options);
  test.isolate_replica(test.a);
  for (int count = 0; count < 5; ++count) test.log.propose_command(test.a, "lost", [](auto) {});
  ASSERT_TRUE(test.commit_command());
  ReplicaMachine& machine = test.log.get_machine(test.a);
  machine.min_write_latency_ms = machine.max_write_latency_ms = 60'000;
  test.log.network = {};
  test.scheduler.run_for(1000);
  replica::Driver& driver = test.get_driver(test.a);
  ASSERT_EQ(driver.get_status().applied_index, test.log.get_commit_index());
  for (replica::EntryIndex index = 1; index <= test.log.get_commit_index();) {
    const auto entries = driver.read_entries(index, 1 << 20).value();
    for (const replica::CommittedEntry& entry : entries) EXPECT_NE(entry.command, "lost");
    index += entries.size();
  }
}

// The snapshot held the only record that the configuration has two voters.
TEST(LogScenarioTest, OneOfTwoVotersRecoversFromLosingTheSnapshotOfATrimmedLog) {
  LogOptions options;
  options.replica.segment_bytes = 1;
  options.replica.snapshot_interval_entries = 5;
  Scenario test(3, 1, options);
  test.get_driver(test.a).remove_member(SimulatedLog::get_name(test.c), [](const Status&) {});
  test.scheduler.run_for(100);
  test.log.crash_replica(test.c);
  // These commands produce no records, so they need no archive.
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(test.commit_command());
  for (const int index : {test.a, test.b}) test.get_driver(index).trim_prefix(10);
  test.scheduler.run_for(2000);
  ASSERT_GT(test.log.get_consensus(test.b).get_log().get_first_index(), 5);

  // An uncommitted entry makes the damaged log the more up-to-date one.
  test.log.crash_replica(test.b);
  test.log.propose_command(test.a, "uncommitted", [](const auto&) {});
  test.scheduler.run_for(100);
  test.restart_without_snapshot(test.a);
  test.log.start_replica(test.b);
  EXPECT_TRUE(test.commit_command(10'000));
}

// In a membership change, the peers that wait for a replica may be the only ones that it hears.
TEST(LogScenarioTest, UnrepairableLogIsDiscardedOnlyForAPeerThatIsAsUpToDate) {
  for (const bool is_peer_lagging : {false, true}) {
    LogOptions options;
    options.replica.segment_bytes = 1;
    options.replica.snapshot_interval_entries = 5;
    Scenario test(3, 1, options);
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(test.commit_command());
    for (const int index : {test.a, test.b, test.c}) test.get_driver(index).trim_prefix(10);
    test.scheduler.run_for(2000);
    test.log.crash_replica(test.c);
    ASSERT_TRUE(!is_peer_lagging || test.commit_command());
    test.log.crash_replica(test.a);
    // The leader's last messages arrive before the restart.
    test.scheduler.run_for(100);
    test.restart_without_snapshot(test.b);
    test.log.start_replica(test.c);
    test.scheduler.run_for(5000);
    EXPECT_EQ(test.log.find_consensus(test.b) == nullptr, is_peer_lagging);
  }
}

// The archiver compares each chunk with the local entries, so it would stop at the unreadable one.
TEST(LogScenarioTest, UnreadableEntryIsAbandonedIfEveryPeerHasTrimmedIt) {
  constexpr raft::Index kUnreadableIndex = 20;
  LogOptions options;
  options.replica.cached_entry_bytes = 0;
  options.replica.segment_bytes = 1;
  options.replica.snapshot_interval_entries = 5;
  Scenario test(3, 1, options);
  const auto get_first_index = [&](int index) {
    return test.log.get_consensus(index).get_log().get_first_index();
  };
  // These commands produce no records, so they need no archive.
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(test.commit_command());
  for (const int index : {test.a, test.b}) test.get_driver(index).trim_prefix(2 * kUnreadableIndex);
  test.scheduler.run_for(2000);
  ASSERT_GT(std::min(get_first_index(test.a), get_first_index(test.b)), kUnreadableIndex);
  ASSERT_EQ(get_first_index(test.c), 1);

  SimulatedFileSystem& disk = test.log.get_machine(test.c).disk;
  disk.should_fail_read = [](auto) { return true; };
  ASSERT_FALSE(test.get_driver(test.c).read_entries(kUnreadableIndex, 1).ok());
  disk.should_fail_read = [](auto) { return false; };
  test.scheduler.run_for(2000);
  EXPECT_GT(get_first_index(test.c), kUnreadableIndex);
}

TEST(LogScenarioTest, FiveReplicasReadmitEmptyOneWhileAnotherIsDead) {
  Scenario test(5);
  test.log.crash_replica(test.a);
  test.restart_with_disk(test.b, {});
  test.scheduler.run_for(2000);
  EXPECT_FALSE(test.log.get_consensus(test.b).is_recovering());
}

TEST(LogScenarioTest, WholeClusterRestartDoesNotWaitForRemovedMember) {
  Scenario test(5);
  test.open_log();
  test.log.crash_replica(test.e);
  const Status removal = test.remove_replica(test.e);
  ASSERT_TRUE(removal.ok()) << removal;
  for (const int index : {test.a, test.b, test.c, test.d}) {
    test.log.crash_replica(index);
    test.log.start_replica(index);
  }
  EXPECT_TRUE(test.commit_command());
}

TEST(LogScenarioTest, SlowDisksAndReturningFollowerCauseNoElection) {
  Scenario test(3);
  const raft::Term expected_term = test.log.get_consensus(test.a).get_term();
  for (const int index : {0, 1, 2}) test.log.get_machine(index).max_write_latency_ms = 2500;
  test.isolate_replica(test.c);
  for (int count = 0; count < 20; ++count) {
    if (count == 10) test.log.network = {};
    ASSERT_TRUE(test.commit_command(10'000));
  }
  EXPECT_EQ(test.log.get_consensus(test.c).get_term(), expected_term);
}

TEST(LogScenarioTest, ElectionCompletesWhenEveryWriteOutlastsElectionTimeout) {
  Scenario test(3);
  for (const int index : {0, 1, 2}) {
    ReplicaMachine& machine = test.log.get_machine(index);
    machine.min_write_latency_ms = machine.max_write_latency_ms = 1000 + 500 * index;
  }
  test.log.crash_replica(test.a);
  EXPECT_TRUE(test.commit_command(10'000));
}

TEST(LogScenarioTest, LeaderWithStalledDiskResigns) {
  Scenario test(3);
  ReplicaMachine& machine = test.log.get_machine(test.a);
  machine.min_write_latency_ms = machine.max_write_latency_ms = 60'000;
  EXPECT_TRUE(test.commit_command(50));
  test.scheduler.run_for(4000);
  EXPECT_NE(test.log.find_leader(), test.a);
  EXPECT_TRUE(test.commit_command(50));
}

TEST(LogScenarioTest, StatusReportsAHungWriteButNotAFullDisk) {
  Scenario test(5);
  ReplicaMachine& machine = test.log.get_machine(test.b);
  machine.min_write_latency_ms = machine.max_write_latency_ms = 60'000;
  test.log.get_machine(test.c).disk.is_full = true;
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(21'000);
  EXPECT_GT(test.get_driver(test.b).get_status().pending_write_ms, 20'000);
  EXPECT_EQ(test.get_driver(test.c).get_status().pending_write_ms, 0);
}

TEST(LogScenarioTest, VoterWithAHungWriteIsDemotedUntilItsDiskWorks) {
  Scenario test(5, 1, {.replica = {.consensus = {.voter_timeout_ms = 10'000}}});
  const auto count_voters = [&] {
    return raft::count_voters(test.log.get_consensus(test.a).get_log().get_configuration());
  };
  ReplicaMachine& machine = test.log.get_machine(test.b);
  machine.min_write_latency_ms = machine.max_write_latency_ms = 60'000;
  ASSERT_TRUE(test.commit_command());
  EXPECT_FALSE(test.scheduler.run_until([&] { return count_voters() == 4; }, 10'000));
  ASSERT_TRUE(test.scheduler.run_until([&] { return count_voters() == 4; }, 5000));
  EXPECT_FALSE(test.scheduler.run_until([&] { return count_voters() == 5; }, 5000));

  for (const int index : {test.a, test.c, test.d, test.e}) test.log.crash_replica(index);
  for (const int index : {test.a, test.c, test.d, test.e}) test.log.start_replica(index);
  EXPECT_TRUE(test.commit_command());
  machine.min_write_latency_ms = machine.max_write_latency_ms = 1;
  EXPECT_TRUE(test.scheduler.run_until([&] { return count_voters() == 5; }, 60'000));
}

TEST(LogScenarioTest, EntryTimeIgnoresLeaderWithWrongClock) {
  for (const TimeMs error_ms : {-1'000'000'000, 1'000'000'000}) {
    Scenario test(3);
    test.log.get_machine(test.a).wall_clock_error_ms = error_ms;
    ASSERT_TRUE(test.commit_command());
    EXPECT_NEAR(test.log.get_consensus(test.a).get_log().get_time_ms(),
                test.scheduler.get_true_wall_time_ms(), 20);
  }
}

TEST(LogScenarioTest, WritesResumeWithinTwoSecondsOfLeaderFailure) {
  const std::map<std::string, void (*)(Scenario&)> failures{
      {"killed", [](Scenario& test) { test.log.crash_replica(test.a); }},
      {"paused", [](Scenario& test) { test.log.pause_replica(test.a, 60'000); }},
      {"isolated", [](Scenario& test) { test.isolate_replica(test.a); }},
      {"cannot send", [](Scenario& test) { test.isolate_replica(test.a, true, false); }},
      {"cannot receive", [](Scenario& test) { test.isolate_replica(test.a, false, true); }}};
  for (const auto& [name, inject_failure] : failures) {
    std::vector<TimeMs> outages_ms;
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      Scenario test(seed % 2 == 0 ? 3 : 5, seed);
      const TimeMs start_time_ms = test.scheduler.get_time_ms();
      inject_failure(test);
      EXPECT_TRUE(test.commit_command(2000)) << name << " seed=" << seed;
      outages_ms.push_back(test.scheduler.get_time_ms() - start_time_ms);
    }
    std::sort(outages_ms.begin(), outages_ms.end());
    fmt::print("leader {}: median_ms={} max_ms={}\n", name, outages_ms[100], outages_ms.back());
  }
}

}  // namespace
}  // namespace kestrel::simulation
