// One test per rule of consensus_membership.cc, and of recovery after a membership change.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/log/raft/consensus.h"
#include "support/status_assertions.h"

namespace kestrel::raft {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimeMs kVoterTimeoutMs = 20'000;
constexpr TimeMs kJoinTimeoutMs = 10'000;
constexpr TimeMs kSettleTimeMs = 3000;

// Replicas named by one letter, with instant disks by default and a network that takes one step.
class MembershipTest : public testing::Test {
 protected:
  struct Replica {
    std::optional<Consensus> process;
    Term term = 0;
    Entries entries;
    std::set<std::string> configured_names;
    bool has_lost_log = false;
    bool reaches_store = true;
    bool may_write_marker = true;
    TimeMs write_latency_ms = 0;
    std::optional<TimeMs> write_end_ms = std::nullopt;
  };

  // Replica "a" becomes the leader.
  void start_cluster(const std::string& names) {
    for (const char name : names) {
      wire::Member& member = *initial_configuration.add_members();
      member.set_name({name});
      member.set_address({name});
      member.set_is_voter(true);
    }
    should_drop = [](const wire::Message& message) {
      return message.has_vote_request() && message.sender() != "a";
    };
    start_replicas(names);
    run_for(kSettleTimeMs);
    should_drop = {};
    ASSERT_TRUE(get_consensus('a').is_leader());
  }

  ClockReading read_clocks() const { return {time_ms, time_ms + clock_error_ms}; }

  // Restarts those that run.
  void start_replicas(const std::string& names) {
    for (const char name : names) {
      Replica& replica = replicas[name];
      StoredState state{.term = replica.term, .has_lost_log = replica.has_lost_log};
      for (const EntryPointer& entry : replica.entries) extend_summary(state.summary, *entry);
      replica.process.emplace(Options{.name = {name},
                                      .incarnation = ++incarnation,
                                      .initial_configuration = initial_configuration,
                                      .configured_names = replica.configured_names,
                                      .uses_commit_marker = uses_commit_marker,
                                      .quorum_timeout_ms = quorum_timeout_ms,
                                      .voter_timeout_ms = kVoterTimeoutMs,
                                      .join_timeout_ms = kJoinTimeoutMs},
                              state, read_clocks());
      replica.process->allow_cluster_creation();
    }
  }

  void stop_replicas(const std::string& names) {
    for (const char name : names) replicas[name].process.reset();
  }

  void update_commit_marker(Consensus& process, bool may_write) {
    auto source = MarkerObservation::Source::kRead;
    if (may_write && process.is_leader() && process.has_commit_in_term()) {
      source = MarkerObservation::Source::kWriteOfOrderedKey;
      const Log& log = process.get_log();
      *commit_marker.mutable_entry() = encode_entry_id(log.get_id(process.get_commit_index()));
      commit_marker.set_leader_incarnation(log.get_leader_incarnation(process.get_commit_index()));
      *commit_marker.mutable_configuration() = log.get_configuration();
    }
    process.observe_commit_marker({commit_marker, process.get_marker_request_id(), source});
  }

  void step_replica(Replica& replica) {
    replica.process->advance_clock(read_clocks());
    if (uses_commit_marker && replica.reaches_store)
      update_commit_marker(*replica.process, replica.may_write_marker);
    Output output = replica.process->take_output();
    for (wire::Message& message : output.messages) messages.push_back(std::move(message));
    for (const LoadRequest& load : output.loads) {
      const auto first = replica.entries.begin() + static_cast<int>(load.first_index - 1);
      replica.process->handle_loaded_entries(load, {first, replica.entries.end()});
    }
    if (output.write) store_batch(replica, *output.write);
    if (replica.write_end_ms.value_or(INT64_MAX) > time_ms) return;
    replica.write_end_ms.reset();
    replica.process->handle_write_completed();
  }

  void store_batch(Replica& replica, const WriteBatch& batch) const {
    replica.term = batch.term;
    replica.has_lost_log &= !batch.clears_log_loss;
    for (const EntryPointer& entry : batch.entries) {
      replica.entries.resize(entry->index() - 1);
      replica.entries.push_back(entry);
    }
    replica.write_end_ms = time_ms + replica.write_latency_ms;
  }

  void run_step() {
    time_ms += 10;
    for (auto& [name, replica] : replicas) {
      if (replica.process) step_replica(replica);
    }
    for (wire::Message& message : std::exchange(messages, {})) {
      std::optional<Consensus>& recipient = replicas[message.recipient()[0]].process;
      if (recipient && !(should_drop && should_drop(message))) {
        recipient->handle_message(std::move(message));
      }
    }
  }

  void run_for(TimeMs duration_ms) {
    for (const TimeMs end_ms = time_ms + duration_ms; time_ms < end_ms;) run_step();
  }

  void run_until_configuration(const std::string& expected) {
    for (int step = 0; step < 5000 && format_configuration() != expected; ++step) run_step();
    ASSERT_EQ(format_configuration(), expected);
  }

  Consensus& get_consensus(char name) { return replicas[name].process.value(); }

  // Formats the newest configuration of "a" as VOTERS/LEARNERS/STANDBYS.
  std::string format_configuration() {
    const wire::Configuration& configuration = get_consensus('a').get_log().get_configuration();
    std::string voters;
    std::string learners;
    std::string standbys;
    for (const auto& member : configuration.members()) {
      (member.is_voter() ? voters : learners) += member.name();
    }
    for (const auto& standby : configuration.standbys()) standbys += standby.name();
    std::ranges::sort(voters);
    return fmt::format("{}/{}/{}", voters, learners, standbys);
  }

  bool commits_command() {
    run_for(kSettleTimeMs);
    for (auto& [name, replica] : replicas) {
      if (!replica.process || !replica.process->is_leader()) continue;
      const EntryId entry = replica.process->propose_command("command").value();
      run_for(500);
      return replica.process->get_commit_index() >= entry.index;
    }
    return false;
  }

  void force_recovery(const std::string& names) {
    for (const char name : names) get_consensus(name).force_recovery();
  }

  void add_replicas(const std::string& names) {
    for (const char name : names) {
      ASSERT_OK(get_consensus('a').add_member({name}, {name}));
      start_replicas({name});
      run_for(kSettleTimeMs);
    }
  }

  void remove_replicas(const std::string& names) {
    for (const char name : names) {
      ASSERT_OK(get_consensus('a').remove_member({name}));
      run_for(kSettleTimeMs);
    }
  }

  // Replaces "b" and "c" by "d" and "e", stops all five, and erases the disks of the first three.
  void replace_and_erase_initial_replicas() {
    start_cluster("abc");
    add_replicas("de");
    remove_replicas("bc");
    stop_replicas("abcde");
    for (const char name : {'a', 'b', 'c'}) replicas[name] = {};
  }

  void start_sealed_cluster() {
    start_cluster("abc");
    get_consensus('a').allow_sealing();
    add_replicas("d");
  }

  void start_cluster_with_demoted_replica() {
    start_cluster("abcde");
    stop_replicas("e");
    run_for(kVoterTimeoutMs + kSettleTimeMs);
    ASSERT_EQ(format_configuration(), "abcd//e");
  }

  wire::Configuration initial_configuration;
  TimeMs quorum_timeout_ms = Options().quorum_timeout_ms;
  bool uses_commit_marker = false;
  wire::CommitMarker commit_marker;
  std::map<char, Replica> replicas;
  std::vector<wire::Message> messages;
  std::function<bool(const wire::Message&)> should_drop;
  TimeMs time_ms = 1'000'000;
  TimeMs clock_error_ms = 0;
  Incarnation incarnation = 0;
};

TEST_F(MembershipTest, SlowDiskOfTheFirstCandidateDoesNotGiveEntryOneTheTimeZero) {
  // Its term is durable only after the clocks that came with the votes have expired.
  replicas['a'].write_latency_ms = quorum_timeout_ms + 100;
  start_cluster("abc");
  run_for(kSettleTimeMs);
  EXPECT_GT(replicas['b'].entries.at(0)->time_ms(), 0);
}

TEST_F(MembershipTest, AddedReplicaBecomesStandbyThenLearnerThenVoter) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  EXPECT_EQ(format_configuration(), "abc//d");
  start_replicas("d");
  run_until_configuration("abc/d/");
  run_until_configuration("abcd//");
}

TEST_F(MembershipTest, GrowthToFiveVotersWaitsForEveryVoter) {
  start_cluster("abc");
  stop_replicas("c");
  add_replicas("de");
  EXPECT_EQ(format_configuration(), "abcd/e/");
  start_replicas("c");
  run_until_configuration("abcde//");
}

TEST_F(MembershipTest, FormerSoleVoterDoesNotRecoverAloneFromAnyPrefixOfItsLog) {
  start_cluster("a");
  add_replicas("bc");
  stop_replicas("abc");
  const Entries entries = replicas['a'].entries;
  for (auto end = entries.begin(); end != entries.end(); ++end) {
    replicas['a'] = {.entries = {entries.begin(), end}, .configured_names = {"a", "b"}};
    start_replicas("a");
    EXPECT_FALSE(commits_command()) << "entry_count=" << end - entries.begin();
  }
  start_replicas("bc");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, RecoveryWaitsForAReportedLaterLog) {
  start_cluster("abc");
  const Entries old_entries = replicas['a'].entries;
  add_replicas("de");
  remove_replicas("bc");
  stop_replicas("abcde");
  for (const char name : {'a', 'b', 'c'}) replicas[name].entries = old_entries;
  should_drop = [](const wire::Message& message) { return message.has_copy_response(); };
  start_replicas("abcd");
  EXPECT_FALSE(commits_command());
}

TEST_F(MembershipTest, RemovedReplicasDoNotRecoverWithTheAnswersOfAnErasedVoter) {
  replace_and_erase_initial_replicas();
  replicas['a'].configured_names = {"a", "d", "e"};
  start_replicas("abc");
  EXPECT_FALSE(commits_command());
  EXPECT_THAT(get_consensus('a').get_awaited_peers(), ElementsAre("d", "e"));
  start_replicas("de");
  EXPECT_TRUE(commits_command());
  EXPECT_EQ(format_configuration(), "ade//");
}

TEST_F(MembershipTest, RestartedReplicaKeepsItsCommittedConfigurations) {
  replace_and_erase_initial_replicas();
  const Entries expected_entries = replicas['d'].entries;
  auto diverged_entry = std::make_shared<wire::Entry>();
  diverged_entry->set_index(2);
  diverged_entry->set_term(100);
  for (const char name : {'a', 'b', 'c'})
    replicas[name].entries = {expected_entries[0], diverged_entry};
  start_replicas("abcd");
  run_for(kSettleTimeMs);
  EXPECT_EQ(replicas['d'].entries, expected_entries);
}

TEST_F(MembershipTest, DemotedReplicaCountsTowardTheMajorityOfAForcedRecovery) {
  start_cluster_with_demoted_replica();
  const EntryId expected_entry = get_consensus('a').get_log().get_last_id();
  stop_replicas("cd");
  start_replicas("be");
  EXPECT_FALSE(commits_command());
  force_recovery("abe");
  EXPECT_TRUE(commits_command());
  EXPECT_EQ(format_configuration(), "abcde//");
  EXPECT_TRUE(get_consensus('e').get_log().contains(expected_entry));
}

// A documented limit: the restarted voter's disk may be old.
TEST_F(MembershipTest, RestartBesideDeadVoterOfThreeStopsTheLog) {
  start_cluster("abc");
  stop_replicas("c");
  start_replicas("b");
  EXPECT_FALSE(commits_command());
  start_replicas("c");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, ErasedVoterOfFourRecoversBesideADeadOne) {
  start_sealed_cluster();
  should_drop = [](const wire::Message& message) { return message.recipient() == "b"; };
  ASSERT_TRUE(commits_command());
  const EntryId expected_entry = get_consensus('a').get_log().get_last_id();
  should_drop = {};
  stop_replicas("a");
  replicas['d'] = {.configured_names = {"a", "b", "c"}, .has_lost_log = true};
  start_replicas("d");
  EXPECT_TRUE(commits_command());
  EXPECT_TRUE(get_consensus('d').get_log().contains(expected_entry));
}

TEST_F(MembershipTest, RecoveringVotersDoNotCountTowardTheHalf) {
  start_sealed_cluster();
  stop_replicas("a");
  start_replicas("cd");
  EXPECT_FALSE(commits_command());
}

TEST_F(MembershipTest, HalfThatMayHaveMissedARemovalEndsNoRecovery) {
  start_sealed_cluster();
  const Entries old_entries = replicas['d'].entries;
  should_drop = [](const wire::Message& message) {
    const auto is_removal = [](const wire::Entry& entry) {
      return entry.configuration().members_size() == 3;
    };
    return message.recipient() != "d" &&
           std::ranges::any_of(message.append_request().slice().entries(), is_removal);
  };
  remove_replicas("bb");
  ASSERT_EQ(format_configuration(), "acd//");
  ASSERT_TRUE(commits_command());
  stop_replicas("ad");
  run_for(100);
  replicas['d'].entries = old_entries;
  start_replicas("d");
  EXPECT_FALSE(commits_command());
}

// The leader "a" counts an acknowledgement that "d" has forgotten.
TEST_F(MembershipTest, RecoveryWithHalfOfTheVotersDeposesTheSilentLeader) {
  quorum_timeout_ms = 60'000;
  start_sealed_cluster();
  const Entries old_entries = replicas['d'].entries;
  std::string reachable_name = "d";
  should_drop = [&](const wire::Message& message) {
    return message.has_vote_request() ||
           (message.sender() == "a" && message.recipient() != reachable_name) ||
           (message.recipient() == "a" && message.sender() != reachable_name);
  };
  const EntryId entry = get_consensus('a').propose_command("command").value();
  run_for(100);
  reachable_name.clear();
  replicas['d'].entries = old_entries;
  start_replicas("d");
  run_for(kSettleTimeMs);
  ASSERT_FALSE(get_consensus('d').is_recovering());
  reachable_name = "b";
  run_for(kSettleTimeMs);
  EXPECT_LT(get_consensus('a').get_commit_index(), entry.index);
}

TEST_F(MembershipTest, SecondForcedRecoveryExceedsATermThatNoParticipantKnows) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    replicas.clear();
    messages.clear();
    initial_configuration.Clear();
    start_cluster("abc");
    stop_replicas("c");
    start_replicas("ab");
    force_recovery("ab");
    ASSERT_TRUE(commits_command());
    const Term first_term = get_consensus('a').get_term();
    stop_replicas("ab");
    run_for(kSettleTimeMs);
    replicas['b'] = {.has_lost_log = true};
    start_replicas("bc");
    force_recovery("bc");
    ASSERT_TRUE(commits_command());
    EXPECT_GT(get_consensus('c').get_term(), first_term);
  }
}

TEST_F(MembershipTest, AbandonedLogOfALaterTermDoesNotReplaceTheRecoveredOne) {
  start_cluster("abc");
  stop_replicas("c");
  clock_error_ms = 3'600'000;
  start_replicas("ab");
  force_recovery("ab");
  ASSERT_TRUE(commits_command());
  stop_replicas("ab");
  run_for(100);
  clock_error_ms = 0;
  replicas['b'] = {.has_lost_log = true};
  start_replicas("bc");
  force_recovery("bc");
  ASSERT_TRUE(commits_command());
  const EntryId expected_entry = get_consensus('c').get_log().get_last_id();
  ASSERT_LT(expected_entry.term, replicas['a'].term);

  start_replicas("abc");
  run_for(kSettleTimeMs);
  ASSERT_TRUE(get_consensus('c').get_log().contains(expected_entry));
  replicas['a'] = {.has_lost_log = true};
  start_replicas("a");
  EXPECT_TRUE(commits_command());
  EXPECT_TRUE(get_consensus('a').get_log().contains(expected_entry));
}

// Before feature level 3, nodes and deltas identify a record by its position and time.
TEST_F(MembershipTest, ForcedRecoveryRepeatsNoLostTimeWhileLogTimeStandsStill) {
  clock_error_ms = 3'600'000;
  start_cluster("abc");
  clock_error_ms = 0;
  const Entries old_entries = replicas['a'].entries;
  ASSERT_TRUE(commits_command());
  std::set<TimeMs> used_times_ms = {replicas['a'].entries.back()->time_ms()};
  stop_replicas("c");
  for (int count = 0; count < 3; ++count) {
    stop_replicas("ab");
    run_for(100);
    for (const char name : {'a', 'b'}) replicas[name] = {.entries = old_entries};
    start_replicas("ab");
    force_recovery("ab");
    ASSERT_TRUE(commits_command());
    const TimeMs entry_time_ms = replicas['a'].entries.back()->time_ms();
    EXPECT_TRUE(used_times_ms.insert(entry_time_ms).second) << "count=" << count;
    EXPECT_LE(entry_time_ms, old_entries.back()->time_ms() + 1000);
  }
}

TEST_F(MembershipTest, ForwardStepOfOverADayIsWithheldAcrossRestarts) {
  start_cluster("abc");
  const TimeMs step_ms = 400 * Options().max_time_step_ms;
  for (const bool has_restart : {false, true}) {
    clock_error_ms = step_ms;
    if (has_restart) start_replicas("abc");
    run_for(60'000);
    ASSERT_TRUE(commits_command());
    // The monotonic clock advances log time. The time of a restart is not counted.
    EXPECT_NEAR(replicas['a'].entries.back()->time_ms(), time_ms, 2 * kSettleTimeMs);
    clock_error_ms = 0;
    ASSERT_TRUE(commits_command());
    EXPECT_NEAR(replicas['a'].entries.back()->time_ms(), time_ms - 500, 50);
  }
}

TEST_F(MembershipTest, LogTimeTakesAStepOfADayAtOnceAndALargerOneOnceItIsAccepted) {
  start_cluster("abc");
  const TimeMs day_ms = Options().max_time_step_ms;
  Consensus& leader = get_consensus('a');
  clock_error_ms = day_ms - 1000;
  ASSERT_TRUE(commits_command());
  EXPECT_NEAR(leader.get_entry_time_ms(), time_ms + clock_error_ms, 50);
  clock_error_ms += day_ms + 1000;
  ASSERT_TRUE(commits_command());
  EXPECT_NEAR(leader.get_withheld_time_ms(), day_ms + 1000, 50);
  ASSERT_OK(leader.accept_time());
  EXPECT_EQ(leader.get_withheld_time_ms(), 0);
  EXPECT_NEAR(leader.get_entry_time_ms(), time_ms + clock_error_ms, 50);
}

TEST_F(MembershipTest, LeaderThatCannotServeResignsOnlyForAVoterThatCan) {
  start_cluster("abc");
  for (const char name : {'b', 'c', 'a'}) {
    get_consensus(name).set_serving(false);
    run_for(1000);
  }
  EXPECT_TRUE(get_consensus('a').is_leader());
  get_consensus('c').set_serving(true);
  run_for(kSettleTimeMs);
  EXPECT_TRUE(get_consensus('c').is_leader());
}

TEST_F(MembershipTest, AddedReplicaWithAnEmptyDiskContactsItsPeersFirst) {
  start_cluster("abc");
  add_replicas("d");
  stop_replicas("d");
  run_for(100);
  replicas['d'] = {.configured_names = {"a", "b", "c", "d"}};
  bool is_address_known = false;
  should_drop = [&](const wire::Message& message) {
    is_address_known |= message.sender() == "d";
    return message.recipient() == "d" && !is_address_known;
  };
  start_replicas("d");
  run_for(kSettleTimeMs);
  EXPECT_FALSE(get_consensus('d').is_recovering());
}

// The fixture always allows the creation of a cluster, as an unmounted store does.
TEST_F(MembershipTest, EmptyMajorityDoesNotAdoptALogAlthoughTheClusterSeemsNew) {
  start_cluster("abc");
  for (const char name : {'a', 'b'}) replicas[name] = {.has_lost_log = true};
  start_replicas("abc");
  EXPECT_FALSE(commits_command());
}

TEST_F(MembershipTest, StandbyDoesNotBlockFullRestart) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  run_for(100);
  start_replicas("abc");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, ConfiguredNodeThatNeverJoinedDoesNotBlockFullRestart) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  run_until_configuration("abc//");
  for (const char name : {'a', 'b', 'c'}) replicas[name].configured_names = {"a", "b", "c", "d"};
  start_replicas("abc");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, SilentStandbyIsDroppedUnlessAddedAgain) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  const Index configuration_index = get_consensus('a').get_log().get_configuration_index();
  run_for(kJoinTimeoutMs - 1000);
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  run_for(kJoinTimeoutMs - 1000);
  EXPECT_EQ(get_consensus('a').get_log().get_configuration_index(), configuration_index);
  run_for(2000);
  EXPECT_EQ(format_configuration(), "abc//");
}

TEST_F(MembershipTest, AddressOfStandbyCannotBeReused) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  run_for(100);
  EXPECT_EQ(get_consensus('a').add_member("e", "d").status().code(), StatusCode::kInvalidArgument);
}

TEST_F(MembershipTest, SilentLearnerStopsBeingAMember) {
  start_cluster("abcd");
  ASSERT_OK(get_consensus('a').add_member("e", "e"));
  start_replicas("e");
  run_until_configuration("abcd/e/");
  // The commit is delayed until the leader no longer sees the learner as caught up.
  stop_replicas("e");
  should_drop = [](const wire::Message& message) { return message.has_append_response(); };
  run_for(600);
  should_drop = {};
  run_for(1000);
  EXPECT_EQ(format_configuration(), "abcd//e");
  start_replicas("abcd");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, RecoveryWaitsForLearner) {
  start_cluster("abc");
  ASSERT_OK(get_consensus('a').add_member("d", "d"));
  start_replicas("d");
  run_until_configuration("abc/d/");
  stop_replicas("d");
  start_replicas("abc");
  EXPECT_FALSE(commits_command());
  EXPECT_THAT(get_consensus('a').get_awaited_peers(), ElementsAre("d"));
}

TEST_F(MembershipTest, VoterIsNotDemotedBeforeTheTimeout) {
  start_cluster("abcde");
  stop_replicas("e");
  run_for(kVoterTimeoutMs - 1000);
  EXPECT_EQ(format_configuration(), "abcde//");
  EXPECT_THAT(get_consensus('a').get_awaited_peers(), IsEmpty());
  start_replicas("abcd");
  EXPECT_FALSE(commits_command());
  EXPECT_THAT(get_consensus('b').get_awaited_peers(), ElementsAre("e"));
}

TEST_F(MembershipTest, DemotedReplicaDoesNotBlockFullRestart) {
  start_cluster_with_demoted_replica();
  start_replicas("abcd");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, RecoveryWaitsForReplicaWhoseDemotionIsNotRepeatedYet) {
  start_cluster("abcde");
  stop_replicas("e");
  run_until_configuration("abcd//e");
  start_replicas("abcd");
  EXPECT_FALSE(commits_command());
  EXPECT_THAT(get_consensus('a').get_awaited_peers(), ElementsAre("e"));
}

TEST_F(MembershipTest, DemotedReplicaIsReadmittedAfterAnyTimeAndWithAnEmptyDisk) {
  start_cluster_with_demoted_replica();
  run_for(3 * kJoinTimeoutMs);
  replicas['e'] = {};
  start_replicas("e");
  run_until_configuration("abcde//");
  run_for(100);
  stop_replicas("cd");
  EXPECT_TRUE(commits_command());
}

TEST_F(MembershipTest, ThreeVotersStayThree) {
  start_cluster("abc");
  stop_replicas("c");
  run_for(2 * kVoterTimeoutMs);
  EXPECT_EQ(format_configuration(), "abc//");
}

TEST_F(MembershipTest, DemotionNeverLowersTheMajority) {
  start_cluster("abcdefg");
  stop_replicas("efg");
  run_for(3 * kVoterTimeoutMs);
  EXPECT_EQ(format_configuration(), "abcdfg//e");
}

TEST_F(MembershipTest, RemovalBesideDemotedReplicaMustKeepTheMajority) {
  start_cluster_with_demoted_replica();
  EXPECT_EQ(get_consensus('a').remove_member("d").status().code(), StatusCode::kInvalidArgument);
  ASSERT_OK(get_consensus('a').remove_member("e"));
  run_for(100);
  ASSERT_OK(get_consensus('a').remove_member("d"));
  EXPECT_EQ(format_configuration(), "abc//");
}

TEST_F(MembershipTest, RemovalLeavesTwoVoters) {
  start_cluster("ab");
  EXPECT_EQ(get_consensus('a').remove_member("b").status().code(), StatusCode::kInvalidArgument);
}

TEST_F(MembershipTest, ChangeWaitsForThePreviousOneToCommit) {
  start_cluster("abcde");
  ASSERT_OK(get_consensus('a').remove_member("e"));
  EXPECT_EQ(get_consensus('a').remove_member("d").status().code(), StatusCode::kAborted);
}

TEST_F(MembershipTest, LeaderResignsInsteadOfRemovingItself) {
  start_cluster("abc");
  EXPECT_EQ(get_consensus('a').remove_member("a").status().code(), StatusCode::kFailedPrecondition);
  EXPECT_FALSE(get_consensus('a').is_leader());
  EXPECT_EQ(format_configuration(), "abc//");
}

class MarkerRecoveryTest : public MembershipTest {
 protected:
  MarkerRecoveryTest() { uses_commit_marker = true; }

  void set_store_access(const std::string& names, bool reaches_store) {
    for (const char name : names) replicas[name].reaches_store = reaches_store;
  }

  // As release 0.4.0 does if the store is unreachable.
  void start_replicas_that_skip_the_marker(const std::string& names) {
    set_store_access(names, false);
    uses_commit_marker = false;
    start_replicas(names);
    uses_commit_marker = true;
  }

  // Leaves the stopped initial replicas with disks from before "b" and "c" were replaced.
  void replace_and_roll_back_initial_replicas() {
    replace_and_erase_initial_replicas();
    for (const char name : {'a', 'b', 'c'}) replicas[name].entries = {replicas['d'].entries[0]};
    run_for(100);
  }

  // Only "a" and "b" commit an entry. The first is then erased, and the second rolled back.
  EntryId lose_entry_on_two_disks(bool is_marker_updated) {
    start_cluster("abc");
    const Entries old_entries = replicas['b'].entries;
    stop_replicas("c");
    set_store_access("a", is_marker_updated);
    EXPECT_TRUE(commits_command());
    const EntryId entry = get_consensus('a').get_log().get_last_id();
    stop_replicas("ab");
    run_for(100);
    replicas['a'] = {.has_lost_log = true};
    replicas['b'].entries = old_entries;
    return entry;
  }
};

TEST_F(MarkerRecoveryTest, RemovedReplicasFormNoLogWithAnErasedVoterWhoseFileIsOutdated) {
  replace_and_roll_back_initial_replicas();
  replicas['a'] = {.has_lost_log = true};
  for (const bool reaches_store : {false, true}) {
    set_store_access("abc", reaches_store);
    start_replicas("abc");
    EXPECT_FALSE(commits_command());
  }
  EXPECT_THAT(get_consensus('a').get_awaited_peers(), ElementsAre("d", "e"));
  start_replicas("de");
  EXPECT_TRUE(commits_command());
  EXPECT_EQ(format_configuration(), "ade//");
}

TEST_F(MarkerRecoveryTest, OldDisksFormNoLogIfOneOfThemReadsTheMarker) {
  replace_and_roll_back_initial_replicas();
  start_replicas_that_skip_the_marker("bc");
  start_replicas("a");
  EXPECT_FALSE(commits_command());
}

TEST_F(MarkerRecoveryTest, RemovedReplicasFormNoLogDuringAStoreOutage) {
  replace_and_roll_back_initial_replicas();
  set_store_access("abc", false);
  start_replicas("abc");
  run_for(600'000);
  EXPECT_FALSE(commits_command());
}

// "a" and "b" keep running without having seen the removal of "a".
TEST_F(MarkerRecoveryTest, HalfOfTheVotersThatMissedARemovalCannotStandInForTheMarker) {
  start_cluster("abcd");
  should_drop = [](const wire::Message& message) {
    return message.has_vote_request() && message.sender() != "c";
  };
  EXPECT_FALSE(get_consensus('a').remove_member("a").ok());
  run_for(kSettleTimeMs);
  const Entries common_entries = replicas['c'].entries;
  should_drop = [](const wire::Message& message) {
    return (message.sender() < "c") != (message.recipient() < "c");
  };
  ASSERT_OK(get_consensus('c').remove_member("a"));
  run_for(kSettleTimeMs);
  ASSERT_OK(get_consensus('c').check_resizing_marked());
  stop_replicas("cd");
  run_for(100);
  should_drop = {};
  for (const char name : {'c', 'd'})
    replicas[name] = {.entries = common_entries, .reaches_store = false};
  start_replicas("cd");
  EXPECT_FALSE(commits_command());
}

TEST_F(MarkerRecoveryTest, MarkerThatWasReadBeforeThePollsEndsNoRecovery) {
  start_cluster("abc");
  should_drop = [](const wire::Message& message) { return message.has_poll_response(); };
  start_replicas("abc");
  run_for(kSettleTimeMs);
  set_store_access("abc", false);
  should_drop = {};
  EXPECT_FALSE(commits_command());
}

TEST_F(MarkerRecoveryTest, SecondAdditionWaitsUntilTheMarkerCoversTheFirst) {
  start_cluster("abc");
  replicas['a'].may_write_marker = false;
  add_replicas("de");
  EXPECT_EQ(format_configuration(), "abcd/e/");
  EXPECT_EQ(get_consensus('a').add_member("d", "d").status().code(), StatusCode::kAborted);
  replicas['a'].may_write_marker = true;
  run_until_configuration("abcde//");
}

TEST_F(MarkerRecoveryTest, SecondRemovalWaitsUntilTheMarkerCoversTheFirst) {
  start_cluster("abcde");
  replicas['a'].may_write_marker = false;
  remove_replicas("e");
  EXPECT_EQ(get_consensus('a').remove_member("d").status().code(), StatusCode::kAborted);
  replicas['a'].may_write_marker = true;
  run_for(100);
  EXPECT_OK(get_consensus('a').remove_member("d"));
}

TEST_F(MarkerRecoveryTest, DemotionAndReadmissionNeedNoStore) {
  start_cluster("abcde");
  set_store_access("abcde", false);
  stop_replicas("e");
  run_until_configuration("abcd//e");
  start_replicas("e");
  run_until_configuration("abcde//");
}

TEST_F(MarkerRecoveryTest, OldDisksThatReachItsTermAndIndexAgainLackTheMarkedEntry) {
  start_cluster("abc");
  std::map<char, Entries> old_entries;
  for (const auto& [name, replica] : replicas) old_entries[name] = replica.entries;
  start_replicas("abc");
  ASSERT_TRUE(commits_command());
  const wire::CommitMarker marker = commit_marker;
  stop_replicas("abc");
  run_for(100);
  for (auto& [name, replica] : replicas) replica = {.entries = old_entries[name]};
  commit_marker.Clear();  // The store is as old as the disks.
  start_replicas("abc");
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(commits_command());
  ASSERT_TRUE(get_consensus('a').get_log().contains(get_entry_id(marker.entry())));
  get_consensus('a').observe_commit_marker({marker});
  EXPECT_TRUE(get_consensus('a').lacks_marked_entry());
}

// The replicas cannot distinguish this from old images of an earlier membership.
TEST_F(MarkerRecoveryTest, RestartOfIntactReplicasWaitsForTheStoreOrAnOperator) {
  start_cluster("abc");
  for (const bool is_forced : {false, true}) {
    const EntryId expected_entry = get_consensus('a').get_log().get_last_id();
    set_store_access("abc", false);
    start_replicas("abc");
    EXPECT_FALSE(commits_command());
    is_forced ? force_recovery("abc") : set_store_access("abc", true);
    EXPECT_TRUE(commits_command());
    EXPECT_TRUE(get_consensus('a').get_log().contains(expected_entry));
  }
}

TEST_F(MarkerRecoveryTest, RestartAfterAReplacementAndALongStopWaitsOnlyForTheStore) {
  start_cluster("abc");
  add_replicas("d");
  remove_replicas("c");
  stop_replicas("abcd");
  run_for(100);
  time_ms += 86'400'000;
  set_store_access("abd", false);
  start_replicas("abd");
  EXPECT_FALSE(commits_command());
  set_store_access("abd", true);
  EXPECT_TRUE(commits_command());
}

TEST_F(MarkerRecoveryTest, RestartOfAMinorityNeedsNoStore) {
  start_cluster("abc");
  set_store_access("abc", false);
  replicas['a'] = {.has_lost_log = true};
  should_drop = [](const wire::Message& message) { return message.has_vote_request(); };
  start_replicas("a");
  run_for(kSettleTimeMs);
  EXPECT_FALSE(get_consensus('a').is_recovering());
}

TEST_F(MarkerRecoveryTest, RestartOfHalfOfASealedConfigurationNeedsNoStore) {
  start_sealed_cluster();
  set_store_access("abcd", false);
  start_replicas("ab");
  EXPECT_TRUE(commits_command());
}

TEST_F(MarkerRecoveryTest, ErasedVoterOfTwoWaitsForTheStore) {
  start_cluster("ab");
  replicas['b'] = {.has_lost_log = true};
  set_store_access("ab", false);
  start_replicas("b");
  EXPECT_FALSE(commits_command());
  set_store_access("b", true);
  EXPECT_TRUE(commits_command());
}

TEST_F(MarkerRecoveryTest, EmptyDiskBesideOldDiskRecoversOnlyByForce) {
  lose_entry_on_two_disks(/*is_marker_updated=*/true);
  start_replicas("abc");
  EXPECT_FALSE(commits_command());
  force_recovery("abc");
  set_store_access("abc", false);
  EXPECT_TRUE(commits_command());

  // The marker still names the entry that was given up.
  set_store_access("abc", true);
  start_replicas("abc");
  EXPECT_TRUE(commits_command());
}

TEST_F(MarkerRecoveryTest, RollbackOfEveryDiskIsDetectedByOneReplica) {
  lose_entry_on_two_disks(/*is_marker_updated=*/true);
  replicas['a'] = {.entries = replicas['b'].entries};
  start_replicas_that_skip_the_marker("bc");
  start_replicas("a");
  EXPECT_FALSE(commits_command());
}

// A documented limit: no acknowledgement waits for the marker.
TEST_F(MarkerRecoveryTest, LossOfAMajorityOfDisksGoesUnnoticedForEntriesAfterTheMarker) {
  const EntryId lost_entry = lose_entry_on_two_disks(/*is_marker_updated=*/false);
  const EntryId marked_entry = get_entry_id(commit_marker.entry());
  start_replicas("abc");
  ASSERT_TRUE(commits_command());
  EXPECT_TRUE(get_consensus('a').get_log().contains(marked_entry));
  EXPECT_FALSE(get_consensus('a').get_log().contains(lost_entry));
}

TEST_F(MarkerRecoveryTest, SoleVoterGetsAPeerOnlyAfterTheMarkerHasPassedItsOldDisks) {
  start_cluster("a");
  const Entries old_entries = replicas['a'].entries;
  set_store_access("a", false);
  add_replicas("b");
  EXPECT_EQ(format_configuration(), "a/b/");
  set_store_access("a", true);
  run_until_configuration("ab//");
  stop_replicas("ab");
  run_for(100);
  for (const bool reaches_store : {false, true}) {
    replicas['a'] = {.entries = old_entries, .reaches_store = reaches_store};
    start_replicas("a");
    EXPECT_FALSE(commits_command());
  }
}

TEST_F(MarkerRecoveryTest, ReplacedSoleVoterFormsNoLogFromAnyPrefixOfItsLog) {
  start_cluster("a");
  add_replicas("b");
  EXPECT_EQ(get_consensus('a').remove_member("a").status().code(), StatusCode::kInvalidArgument);
  for (const char name : {'a', 'b'}) get_consensus(name).allow_sole_voter();
  should_drop = [](const wire::Message& message) {
    return message.has_vote_request() && message.sender() == "a";
  };
  EXPECT_EQ(get_consensus('a').remove_member("a").status().code(), StatusCode::kFailedPrecondition);
  run_for(kSettleTimeMs);
  should_drop = {};
  ASSERT_OK(get_consensus('b').remove_member("a"));
  stop_replicas("a");
  ASSERT_TRUE(commits_command());
  EXPECT_EQ(get_consensus('b').remove_member("b").status().code(), StatusCode::kInvalidArgument);

  stop_replicas("b");
  const Entries entries = replicas['a'].entries;
  for (auto size = std::ssize(entries); size > 0; --size) {
    for (const bool reaches_store : {false, true}) {
      replicas['a'] = {.entries = {entries.begin(), entries.begin() + size},
                       .reaches_store = reaches_store};
      start_replicas("a");
      EXPECT_FALSE(commits_command()) << "size=" << size;
    }
  }
  stop_replicas("a");
  start_replicas("b");
  EXPECT_TRUE(commits_command());
}

TEST_F(MarkerRecoveryTest, LogOfThreeVotersDoesNotShrinkToOne) {
  start_cluster("a");
  get_consensus('a').allow_sole_voter();
  add_replicas("bc");
  remove_replicas("c");
  EXPECT_EQ(get_consensus('a').remove_member("b").status().code(), StatusCode::kInvalidArgument);
}

TEST_F(MarkerRecoveryTest, FailedAdditionDoesNotBlockTheRestartOfASoleVoter) {
  start_cluster("a");
  ASSERT_OK(get_consensus('a').add_member("b", "b"));
  run_for(100);
  replicas['a'].configured_names = {"a", "b"};
  start_replicas("a");
  EXPECT_TRUE(commits_command());
}

TEST(ConfigurationTest, MemberHidesStandbyOfTheSameName) {
  wire::Configuration configuration;
  configuration.add_members()->set_name("a");
  configuration.add_standbys()->set_name("a");
  EXPECT_THAT(list_replicas(configuration), ElementsAre(&configuration.members(0)));
  EXPECT_THAT(list_replicas(erase_replica(configuration, "a")), IsEmpty());
}

}  // namespace
}  // namespace kestrel::raft
