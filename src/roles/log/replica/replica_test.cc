#include "roles/log/replica/replica.h"

#include <gtest/gtest.h>

#include "roles/log/replica/indexed_files.h"
#include "support/file_corruption.h"
#include "support/replica_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::replica {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class ReplicaTest : public testing::Test, public ReplicaCluster {
 protected:
  ReplicaTest() { options.segment_bytes = 1000; }

  void append_commands(int command_count) {
    for (int count = 0; count < command_count; ++count) {
      const std::string command = fmt::format("{:0100}", expected_commands_.size());
      Result<std::string> list_size;
      ASSERT_TRUE(wait_until(
          [&] { return (list_size = propose_command(wait_for_leader(), command)).ok(); }));
      // An attempt that failed during an election may have been committed too.
      ASSERT_GT(std::stoul(*list_size), expected_commands_.size());
      expected_commands_.resize(std::stoul(*list_size), command);
    }
  }

  void expect_recovered(const std::vector<int>& indexes) {
    for (const int index : indexes) {
      EXPECT_TRUE(wait_until([&] {
        return !get_replica(index).get_status().is_recovering &&
               get_process(index).state.get_commands() == expected_commands_;
      })) << get_name(index);
    }
  }

  void start_with_commands(int command_count) {
    start_replicas({0, 1, 2});
    append_commands(command_count);
    expect_recovered({0, 1, 2});
  }

  bool stays_recovering(int index) {
    return !wait_until([&] { return !get_replica(index).get_status().is_recovering; }, 1500ms);
  }

  Result<std::vector<std::string>> read_commands(int index, EntryIndex first_index = 1) {
    std::vector<std::string> commands;
    for (EntryIndex next_index = first_index;;) {
      ASSIGN_OR_RETURN(const auto entries, get_replica(index).read_entries(next_index, 500));
      if (entries.empty()) return commands;
      for (const CommittedEntry& entry : entries) {
        if (!entry.command.empty()) commands.push_back(entry.command);
      }
      next_index += entries.size();
    }
  }

  Path find_file(int index, const std::string& extension, int ordinal) {
    const IndexedFiles files{get_directory(index), extension};
    return files.get_path(*std::next(files.list_indexes().value().begin(), ordinal));
  }

  void remove_segments(int index) {
    const IndexedFiles files{get_directory(index), ".log"};
    const std::set<EntryIndex> segments = files.list_indexes().value();
    for (const EntryIndex segment : segments) fs::remove(files.get_path(segment));
  }

  void trim_logs(const std::vector<int>& indexes, EntryIndex min_first_index,
                 EntryIndex archived_index = 1000) {
    for (const int index : indexes) {
      get_replica(index).trim_prefix(archived_index);
      ASSERT_TRUE(wait_until(
          [&] { return get_replica(index).get_status().first_index > min_first_index; }));
    }
  }

  std::vector<std::string> expected_commands_;
};

TEST_F(ReplicaTest, EveryReplicaServesCommittedEntries) {
  start_with_commands(20);
  for (const int index : {0, 1, 2}) EXPECT_EQ(read_commands(index).value(), expected_commands_);
}

TEST_F(ReplicaTest, RejectsProposalOnFollowerAndEmptyCommand) {
  start_with_commands(1);
  const int leader = wait_for_leader();
  EXPECT_TRUE(absl::IsFailedPrecondition(propose_command((leader + 1) % 3, "x").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(propose_command(leader, "").status()));
}

TEST_F(ReplicaTest, ReadIsConfirmedOnlyWithQuorum) {
  const TimeMs start_time_ms = get_wall_time_ms();
  start_with_commands(5);
  const int leader = wait_for_leader();
  const auto confirm_read = [&] {
    return wait_for_callback<Result<ReadConfirmation>>(
        [&](auto done) { get_replica(leader).confirm_read(done, /*may_wait=*/false); });
  };
  const ReadConfirmation confirmation = confirm_read().value();
  EXPECT_GT(confirmation.index, 5);
  EXPECT_GE(confirmation.time_ms, start_time_ms);
  stop_replicas({(leader + 1) % 3, (leader + 2) % 3});
  EXPECT_FALSE(confirm_read().ok());
  EXPECT_FALSE(propose_command(leader, "x").ok());
}

TEST_F(ReplicaTest, WholeClusterRestartsWithOneEmptyAndOneOldDisk) {
  start_with_commands(5);
  stop_replicas({1});
  append_commands(20);
  expect_recovered({0, 2});
  stop_replicas({0, 2});
  fs::remove_all(get_directory(0));
  start_replicas({0, 1, 2});
  expect_recovered({0, 1, 2});
}

TEST_F(ReplicaTest, RestartBesideDeadMemberWaitsForOverride) {
  start_with_commands(5);
  stop_replicas({0, 1});
  start_replicas({1});
  EXPECT_TRUE(stays_recovering(1));
  for (const int index : {1, 2}) get_replica(index).force_recovery();
  append_commands(1);
  expect_recovered({1, 2});
}

TEST_F(ReplicaTest, EmptyReplicasOfUsedClusterDoNotCreateOne) {
  options.is_cluster_new = [] { return false; };
  start_replicas({0, 1, 2});
  EXPECT_TRUE(stays_recovering(0));
}

TEST_F(ReplicaTest, EmptyReplicaInstallsSnapshotAfterTrim) {
  options.snapshot_interval_entries = 10;
  start_with_commands(60);
  stop_replicas({2});
  fs::remove_all(get_directory(2));
  trim_logs({0, 1}, 5);
  start_replicas({2});
  append_commands(3);
  expect_recovered({2});
  EXPECT_TRUE(absl::IsOutOfRange(read_commands(2).status()));
  stop_replicas({0, 1, 2});
  start_replicas({0, 1, 2});
  expect_recovered({0, 1, 2});
}

TEST_F(ReplicaTest, EntriesThatAreNotArchivedSurviveWipingEachReplicaInTurn) {
  options.snapshot_interval_entries = 10;
  start_with_commands(60);
  constexpr EntryIndex kArchivedIndex = 20;
  trim_logs({0, 1, 2}, 5, kArchivedIndex);
  for (const int index : {0, 1, 2}) {
    stop_replicas({index});
    fs::remove_all(get_directory(index));
    start_replicas({index});
    expect_recovered({index});
  }
  for (const int index : {0, 1, 2}) {
    const std::vector<std::string> commands = read_commands(index, kArchivedIndex + 1).value();
    ASSERT_GE(commands.size(), 60 - kArchivedIndex);
    EXPECT_TRUE(std::equal(commands.rbegin(), commands.rend(), expected_commands_.rbegin()));
  }
}

TEST_F(ReplicaTest, DeletedSegmentsAreFetchedAgainByEachReplicaInTurn) {
  options.snapshot_interval_entries = 10;
  start_with_commands(30);
  for (const int index : {0, 1, 2}) {
    ASSERT_TRUE(wait_until([&] { return get_replica(index).get_status().snapshot_index > 0; }));
    stop_replicas({index});
    remove_segments(index);
    start_replicas({index});
    expect_recovered({index});
  }
  for (const int index : {0, 1, 2}) EXPECT_EQ(read_commands(index).value(), expected_commands_);
}

TEST_F(ReplicaTest, EntriesThatEveryReplicaLostAreGivenUpOnlyByOverride) {
  options.snapshot_interval_entries = 30;
  start_with_commands(40);
  for (const int index : {0, 1, 2}) {
    ASSERT_TRUE(wait_until([&] { return get_replica(index).get_status().snapshot_index > 0; }));
  }
  stop_replicas({0, 1, 2});
  for (const int index : {0, 1, 2}) fs::remove(find_file(index, ".log", 0));
  start_replicas({0, 1, 2});
  EXPECT_TRUE(stays_recovering(0));
  for (const int index : {0, 1, 2}) get_replica(index).force_recovery();
  expect_recovered({0, 1, 2});
}

TEST_F(ReplicaTest, CorruptSnapshotOfTrimmedLogIsFetchedAgain) {
  options.snapshot_interval_entries = 10;
  start_with_commands(60);
  trim_logs({0, 1, 2}, 5);
  stop_replicas({2});
  flip_file_byte(find_file(2, ".snapshot", 0), 400);
  start_replicas({2});
  expect_recovered({2});
}

TEST_F(ReplicaTest, DifferentCorruptEntriesOnAllReplicasAreRepairedAtStart) {
  start_with_commands(40);
  stop_replicas({0, 1, 2});
  flip_file_byte(find_file(0, ".log", 0), 500);
  fs::resize_file(find_file(1, ".log", 2), 500);
  fs::remove(find_file(2, ".log", 4));
  start_replicas({0, 1, 2});
  expect_recovered({0, 1, 2});
}

TEST_F(ReplicaTest, CorruptEntryBehindSnapshotIsRepairedWhileRunning) {
  options.snapshot_interval_entries = 30;
  start_with_commands(40);
  ASSERT_TRUE(wait_until([&] { return get_replica(0).get_status().snapshot_index > 0; }));
  stop_replicas({0, 1, 2});
  flip_file_byte(find_file(0, ".log", 1), 500);
  start_replicas({0});
  EXPECT_TRUE(absl::IsDataLoss(read_commands(0).status()));
  start_replicas({1, 2});
  EXPECT_TRUE(wait_until([&] {
    const auto commands = read_commands(0);
    return commands.ok() && *commands == expected_commands_;
  }));
}

TEST_F(ReplicaTest, LeaderIsReplacedByNewMember) {
  start_with_commands(10);
  start_replicas({3});
  const int removed = wait_for_leader();
  ASSERT_TRUE(wait_until([&] {
    return wait_for_callback<Status>([&](auto done) {
             get_replica(wait_for_leader()).add_member(get_name(3), get_address(3), done);
           })
        .ok();
  }));
  ASSERT_TRUE(wait_until([&] {
    return wait_for_callback<Status>([&](auto done) {
             get_replica(wait_for_leader()).remove_member(get_name(removed), done);
           })
        .ok();
  }));
  ASSERT_TRUE(wait_until([&] {
    const std::vector<Member> members = get_replica(3).get_status().members;
    return members.size() == 3 && members.back().name == get_name(3) && members.back().is_voter;
  }));
  stop_replicas({removed, (removed + 1) % 3});
  append_commands(2);
  expect_recovered({(removed + 2) % 3, 3});
}

TEST_F(ReplicaTest, ReportsLowDiskOfAnyVoterThatAnswers) {
  start_with_commands(1);
  const int follower = (wait_for_leader() + 1) % 3;
  const auto get_leader_status = [&] { return get_replica(wait_for_leader()).get_status(); };
  EXPECT_FALSE(get_leader_status().is_disk_low);
  stop_replicas({follower});
  options.low_disk_bytes = std::uint64_t{1} << 60;
  start_replicas({follower});
  ASSERT_TRUE(get_replica(follower).get_status().is_own_disk_low);
  EXPECT_TRUE(wait_until([&] { return get_leader_status().is_disk_low; }));
  expect_recovered({follower});
  stop_replicas({follower});
  EXPECT_TRUE(wait_until([&] { return !get_leader_status().is_disk_low; }));
}

TEST_F(ReplicaTest, FollowerWithFullDiskRedirectsProposalsAndBlocksNothing) {
  // No replica can then allocate a reserve file.
  for (const int index : {0, 1, 2}) fs::create_directories(get_directory(index) / "reserve");
  options.segment_bytes = 1;
  start_with_commands(1);
  const int follower = (wait_for_leader() + 1) % 3;
  const IndexedFiles segments{get_directory(follower), ".log"};
  const EntryIndex last_index = get_replica(follower).get_status().applied_index;
  for (EntryIndex index = last_index + 5; index < last_index + 500; ++index) {
    fs::create_symlink("/dev/full", segments.get_path(index));
  }
  ASSERT_TRUE(wait_until([&] {
    append_commands(1);
    return get_replica(follower).get_status().is_disk_low;
  }));
  append_commands(3);
  EXPECT_TRUE(absl::IsFailedPrecondition(propose_command(follower, "x").status()));
}

TEST(SingleReplicaTest, FailedSyncStopsReplicaWithoutAcknowledgement) {
  std::atomic<bool> has_failed = false;
  ReplicaCluster cluster(1);
  cluster.options.segment_bytes = 1;
  cluster.options.on_fatal_error = [&](const Status&) { has_failed = true; };
  cluster.start_replicas({0});
  ASSERT_OK(cluster.propose_command(cluster.wait_for_leader(), "second entry"));
  // /dev/null accepts the write and fails fdatasync.
  fs::create_symlink("/dev/null", IndexedFiles{cluster.get_directory(0), ".log"}.get_path(3));
  EXPECT_TRUE(absl::IsUnavailable(cluster.propose_command(0, "third entry").status()));
  EXPECT_TRUE(wait_until([&] { return has_failed.load(); }));
  EXPECT_FALSE(cluster.get_replica(0).get_status().is_leader);
}

TEST_F(ReplicaTest, ReplicaBelowTheRequiredLevelGetsNoEntriesUntilItIsUpgraded) {
  options.feature_level = 1;
  start_with_commands(1);
  stop_replicas({2});
  for (const int index : {0, 1}) get_process(index).state.required_feature_level = 1;
  append_commands(1);
  options.feature_level = 0;
  start_replicas({2});
  EXPECT_TRUE(stays_recovering(2));
  EXPECT_LT(get_process(2).state.get_commands().size(), expected_commands_.size());
  stop_replicas({2});
  options.feature_level = 1;
  start_replicas({2});
  expect_recovered({2});
}

TEST_F(ReplicaTest, ReplicaBelowTheMinimumLevelGetsNoEntriesEvenIfNoLevelIsRequired) {
  options.feature_level = options.min_peer_feature_level = 1;
  start_with_commands(1);
  stop_replicas({2});
  append_commands(1);
  options.feature_level = options.min_peer_feature_level = 0;
  start_replicas({2});
  EXPECT_TRUE(stays_recovering(2));
  EXPECT_LT(get_process(2).state.get_commands().size(), expected_commands_.size());
}

}  // namespace
}  // namespace kestrel::replica
