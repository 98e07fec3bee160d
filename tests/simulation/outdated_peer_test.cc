// Scripted schedules in which a peer has an outdated member list or release, or is superseded.
#include <gtest/gtest.h>

#include "cluster/manifest/feature_level.h"
#include "simulation/log_scenario.h"
#include "support/log_writes.h"

namespace kestrel::simulation {
namespace {

// Replicas 0 to 2 are the initial voters, and 3 and 4 are spares. Each entry has its own file.
struct OutdatedPeerTest : testing::Test, Scenario {
  OutdatedPeerTest()
      : Scenario(3, 1, {.replica = {.segment_bytes = 1}, .has_outdated_files = true}, 2) {}

  void change_member(int index, bool is_added) {
    ASSERT_TRUE(commit_command());
    const std::string name = SimulatedLog::get_name(index);
    const auto check_status = [](const Status& status) { EXPECT_TRUE(status.ok()) << status; };
    replica::Driver& leader = get_driver(log.find_leader());
    is_added ? leader.add_member(name, name, check_status)
             : leader.remove_member(name, check_status);
    scheduler.run_for(1000);
  }

  void stop_replicas() {
    for (int index = 0; index < log.get_machine_count(); ++index) log.crash_replica(index);
    scheduler.run_for(100);
  }

  // Commits entries, and restarts replica 0 without one of them, beside only `peers`.
  void expect_no_discard_beside(const std::vector<int>& peers) {
    for (int count = 0; count < 3; ++count) ASSERT_TRUE(commit_command());
    scheduler.run_for(100);
    stop_replicas();
    DiskImage image = log.get_machine(0).disk.copy_image();
    ASSERT_EQ(image.erase(fmt::format("{:020}.log", log.get_commit_index() - 1)), 1);
    restart_with_disk(0, image);
    for (const int index : peers) log.start_replica(index);
    scheduler.run_for(3000);
    EXPECT_EQ(log.find_consensus(0), nullptr);
    for (int index = 0; index < log.get_machine_count(); ++index) log.start_replica(index);
    EXPECT_TRUE(commit_command());
  }
};

TEST_F(OutdatedPeerTest, RemovedReplicaDoesNotCountAsIntactVoter) {
  change_member(3, true);
  log.crash_replica(1);
  change_member(1, false);
  log.crash_replica(2);
  expect_no_discard_beside({1, 2});
}

TEST_F(OutdatedPeerTest, HalfOfTheVotersMayHaveMissedARemoval) {
  change_member(3, true);
  if (log.find_leader() == 1 || log.find_leader() == 2) {
    log.network.should_drop = [](const raft::wire::Message& message) {
      return message.has_vote_request() && message.sender() != "A";
    };
    log.pause_replica(log.find_leader(), 2000);
    scheduler.run_for(3000);
  }
  log.crash_replica(1);
  log.crash_replica(2);
  get_driver(log.find_leader()).remove_member("B", [](const Status&) {});
  expect_no_discard_beside({1, 2});
}

TEST_F(OutdatedPeerTest, PeerThatLacksTheGrowthDoesNotLowerTheVoterCount) {
  const DiskImage old_image = log.get_machine(2).disk.copy_image();
  change_member(3, true);
  change_member(4, true);
  ASSERT_EQ(raft::count_voters(log.get_consensus(4).get_log().get_configuration()), 5);
  log.replace_disk(2, old_image);
  log.crash_replica(4);
  log.network.should_drop = [](const raft::wire::Message& message) {
    return message.has_copy_response() && message.sender() == "E";
  };
  expect_no_discard_beside({2, 4});
}

TEST_F(OutdatedPeerTest, LearnerDoesNotCountAsIntactVoter) {
  change_member(3, true);
  log.crash_replica(1);
  change_member(4, true);
  ASSERT_NE(raft::find_member(log.get_consensus(4).get_log().get_configuration(), "E"), nullptr);
  log.crash_replica(4);
  expect_no_discard_beside({1, 4});
}

// Replica `b` is cut off, and machine 3 runs a second process under its name.
struct DuplicateProcessTest : OutdatedPeerTest {
  void SetUp() override {
    isolate_replica(b);
    log.get_machine(3).edit_options = [this](auto& options) {
      options.name = SimulatedLog::get_name(b);
    };
    restart_with_disk(3, {});
    scheduler.run_for(1000);
    ASSERT_TRUE(log.has_recovered(3));
  }
};

TEST_F(DuplicateProcessTest, SupersededProcessFormsNoSecondMajority) {
  isolate_replica(c);
  scheduler.run_for(100);
  log.network = {};
  isolate_replica(a);
  isolate_replica(3);
  EXPECT_FALSE(scheduler.run_until([&] { return log.is_leader(b) || log.is_leader(c); }, 5000));
  EXPECT_TRUE(log.get_consensus(b).is_recovering());
}

TEST_F(DuplicateProcessTest, OnlyOneProcessCountsAfterEveryPeerHasRestarted) {
  for (const int index : {a, c}) log.crash_replica(index);
  log.network = {};
  isolate_replica(3);
  scheduler.run_for(100);
  for (const int index : {a, c}) log.start_replica(index);
  scheduler.run_for(3000);
  isolate_replica(c);
  ASSERT_TRUE(commit_command());
  scheduler.run_for(1000);

  log.network = {};
  isolate_replica(a);
  isolate_replica(b);
  EXPECT_FALSE(scheduler.run_until([&] { return log.is_leader(3) || log.is_leader(c); }, 5000));
  EXPECT_TRUE(log.get_consensus(3).is_recovering());
}

TEST_F(DuplicateProcessTest, SupersededProcessDoesNotVouchForAnErasedPeer) {
  log.store->is_down = true;
  isolate_replica(c);
  ASSERT_TRUE(commit_command());
  log.crash_replica(3);
  log.replace_disk(a, {});
  log.store->is_down = false;
  scheduler.run_for(100);
  log.network = {};
  log.start_replica(a);
  EXPECT_FALSE(commit_command());
}

TEST_F(OutdatedPeerTest, RecoveryByPollWaitsUntilThePeersHaveStoredItsClaim) {
  ReplicaMachine& machine = log.get_machine(c);
  machine.min_write_latency_ms = machine.max_write_latency_ms = 1000;
  log.crash_replica(b);
  log.start_replica(b);
  EXPECT_FALSE(scheduler.run_until([&] { return log.has_recovered(b); }, 900));
  EXPECT_TRUE(scheduler.run_until([&] { return log.has_recovered(b); }, 5000));
}

TEST_F(OutdatedPeerTest, EmptyDuplicateExitsBeforeTheIntactProcess) {
  ReplicaMachine& duplicate = log.get_machine(3);
  duplicate.edit_options = [this](auto& options) { options.name = SimulatedLog::get_name(b); };
  // As with a long log, the duplicate does not finish its copy.
  log.network.should_drop = [this](const raft::wire::Message& message) {
    return message.recipient() == SimulatedLog::get_name(b) &&
           (message.has_append_request() || message.has_copy_response());
  };
  restart_with_disk(3, {});
  duplicate.had_disk_error = true;
  const std::uint64_t intact_id = log.get_machine(b).process->get_id();
  EXPECT_TRUE(scheduler.run_until([&] { return !duplicate.process; }, 5000));
  EXPECT_NE(log.find_process(b, intact_id), nullptr);
}

TEST_F(OutdatedPeerTest, OlderReleaseDoesNotRecoverInAFullRestart) {
  pb::LogCommand command;
  command.mutable_open_log();
  log.propose_command(a, command.SerializeAsString(), [](const auto&) {});
  *command.mutable_write() = make_first_manifest_write();
  command.mutable_write()->mutable_update_manifest()->mutable_manifest()->set_feature_level(
      manifest::kFeatureLevel);
  command.mutable_identity()->set_deadline_ms(INT64_MAX);
  command.mutable_identity()->set_deadline_entry_index(1000);
  log.propose_command(a, command.SerializeAsString(), [](const auto&) {});
  scheduler.run_for(500);
  ASSERT_EQ(log.get_machine(b).process->get_state_machine().get_required_feature_level(),
            manifest::kFeatureLevel);

  stop_replicas();
  log.get_machine(0).edit_options = [](auto& options) { --options.feature_level; };
  for (const int index : {0, 1, 2}) log.start_replica(index);
  scheduler.run_for(3000);
  EXPECT_TRUE(log.get_consensus(0).is_recovering());
  log.crash_replica(0);
  log.get_machine(0).edit_options = nullptr;
  log.start_replica(0);
  EXPECT_TRUE(commit_command());
}

}  // namespace
}  // namespace kestrel::simulation
