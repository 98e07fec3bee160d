// Scripted schedules in which a peer has an outdated member list or release, or is superseded.
#include <gtest/gtest.h>

#include "cluster/manifest/feature_level.h"
#include "simulation/log_scenario.h"
#include "support/log_writes.h"

namespace kestrel::simulation {
namespace {

void propose_write(Scenario& test, pb::Write write) {
  pb::LogCommand command;
  *command.mutable_write() = std::move(write);
  command.mutable_identity()->set_request_id(fmt::format("{:016x}", test.scheduler.draw_bits()));
  command.mutable_identity()->set_deadline_ms(INT64_MAX);
  command.mutable_identity()->set_deadline_entry_index(1000);
  test.log.propose_command(test.log.find_leader(), command.SerializeAsString(), [](const auto&) {});
}

void raise_feature_level(Scenario& test) {
  test.open_log();
  pb::Write write = make_first_manifest_write();
  write.mutable_update_manifest()->mutable_manifest()->set_feature_level(manifest::kFeatureLevel);
  propose_write(test, std::move(write));
  test.scheduler.run_for(500);
}

// Replicas 0 to 2 are the initial voters, and 3 and 4 are spares. Each entry has its own file.
struct OutdatedPeerTest : testing::Test, Scenario {
  OutdatedPeerTest()
      : Scenario(3, 1, {.replica = {.segment_bytes = 1}, .has_outdated_files = true}, 2) {}

  void change_member(int index, bool is_added) {
    ASSERT_TRUE(commit_command());
    open_log();
    const std::string name = SimulatedLog::get_name(index);
    const auto check_status = [](const Status& status) { EXPECT_TRUE(status.ok()) << status; };
    is_added ? get_driver(log.find_leader()).add_member(name, name, check_status)
             : check_status(remove_replica(index));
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

// Records take the time of a restored one that is ahead of the log, and have no term before
// level 3.
TEST_F(OutdatedPeerTest, ForcedRecoveryDuringAnUpgradeDoesNotRepeatTheTimeOfARestoredRecord) {
  const TimeMs restored_time_ms = scheduler.get_true_wall_time_ms() + 5000;
  for (const int index : {0, 1, 2}) log.get_machine(index).wall_clock_error_ms = -3'600'000;
  scheduler.run_for(10'000);
  const auto commit_record_and_get_time = [&] {
    propose_write(*this, make_delete_write(1));
    scheduler.run_for(500);
    return log.get_machine(0).process->get_state_machine().get_summary().state.time_ms;
  };
  pb::Write write = make_first_manifest_write();
  write.mutable_update_manifest()->mutable_manifest()->set_feature_level(1);
  pb::LogCommand command;
  *command.mutable_restored_records()->add_records() =
      log::make_record(write, {}, restored_time_ms);
  log.propose_command(a, command.SerializeAsString(), [](const auto&) {});
  command.mutable_open_log();
  log.propose_command(a, command.SerializeAsString(), [](const auto&) {});
  ASSERT_EQ(commit_record_and_get_time(), restored_time_ms);

  stop_replicas();
  for (const int index : {0, 1}) {
    log.start_replica(index);
    get_driver(index).force_recovery();
  }
  scheduler.run_for(5000);
  EXPECT_GT(commit_record_and_get_time(), restored_time_ms);
}

TEST_F(OutdatedPeerTest, OlderReleaseDoesNotRecoverInAFullRestart) {
  raise_feature_level(*this);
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

// A replica that recovers compares every chunk with its own records, and rewrites those that
// differ.
TEST(OutdatedReleaseTest, NoFullRestartLetsItApplyEntriesOrRewriteTheArchive) {
  LogOptions options;
  options.settings.log_trim = true;
  options.settings.log_chunk_kb = 1;
  Scenario test(3, 1, options);
  SimulatedLog& log = test.log;
  raise_feature_level(test);
  for (ImageId id = 0; id < 300; ++id) propose_write(test, make_delete_write(id));
  test.scheduler.run_for(5000);
  const LogPosition position = log.get_checker().get_last_position();
  const std::vector<store::ObjectInfo> chunks =
      log.store->list_objects(archive::kChunkKeyPrefix).value();
  ASSERT_GT(chunks.size(), 2);
  const std::string key = chunks[1].key;
  const std::string original_bytes = log.store->get_object(key).value();
  // To an older release, which derives other records, every chunk looks like this one.
  ASSERT_TRUE(log.store->put_object(key, "other records").ok());

  for (int count = 0; count < 6; ++count) {
    const int outdated = count % 3;
    for (const int index : {0, 1, 2}) log.crash_replica(index);
    test.scheduler.run_for(100);
    log.get_machine(outdated).edit_options = [](auto& edited) { --edited.feature_level; };
    log.start_replica(outdated);
    log.get_machine(outdated).edit_options = nullptr;
    const ReplicaProcess& process = *log.get_machine(outdated).process;
    const LogPosition snapshot_position = process.get_applied_position();
    ASSERT_LT(snapshot_position, position);
    for (const int index : {0, 1, 2}) log.start_replica(index);
    test.scheduler.run_for(5000);
    EXPECT_TRUE(log.get_consensus(outdated).is_recovering());
    EXPECT_EQ(process.get_applied_position(), snapshot_position);
    ASSERT_EQ(log.store->get_object(key).value(), "other records");
  }

  log.crash_replica(2);
  log.start_replica(2);
  ASSERT_TRUE(test.commit_command());
  test.scheduler.run_for(5000);
  EXPECT_EQ(log.store->get_object(key).value(), original_bytes);
  for (const int index : {0, 1, 2}) {
    EXPECT_EQ(log.get_machine(index).process->get_applied_position(), position);
  }
}

}  // namespace
}  // namespace kestrel::simulation
