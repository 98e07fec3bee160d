// The replica's files under failed reads and syncs, and under a crash at each step of a change.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roles/log/replica/storage.h"
#include "simulation/log_scenario.h"
#include "support/status_assertions.h"

namespace kestrel::simulation {
namespace {

using replica::LoadedState;

raft::Entries make_entries(raft::Index first_index, raft::Index last_index) {
  raft::Entries entries;
  for (raft::Index index = first_index; index <= last_index; ++index) {
    auto entry = std::make_shared<raft::wire::Entry>();
    entry->set_index(index);
    entry->set_term(1);
    entry->set_command("command");
    entries.push_back(std::move(entry));
  }
  return entries;
}

class StorageDurabilityTest : public testing::Test {
 protected:
  StorageDurabilityTest() {
    options_.cluster_id = "test-cluster";
    options_.file_system = &disk_;
    options_.segment_bytes = 100;
  }

  LoadedState restart_process() { return storage_.emplace(options_).load_state().value(); }

  // Keeps only what was synced.
  LoadedState restart_machine() {
    storage_.reset();
    disk_.load_image(disk_.copy_image());
    return restart_process();
  }

  // Leaves the files as they are before a batch installs snapshot `last_index`.
  void download_snapshot(raft::Index first_index, raft::Index last_index) {
    raft::wire::LogSummary summary;
    for (const auto& entry : make_entries(1, last_index)) raft::extend_summary(summary, *entry);
    const replica::SnapshotStore& snapshots = storage_->get_snapshots();
    ASSERT_OK(snapshots.write_snapshot(summary, [](const auto& sink) { return sink("state"); }));
    const Path path = replica::IndexedFiles{"", ".snapshot"}.get_path(last_index);
    ASSERT_OK(disk_.rename_durably(path, snapshots.get_download_path()));
    replica::SegmentStore& segments = storage_->get_downloaded_segments();
    ASSERT_OK(segments.reset_entries(first_index));
    ASSERT_OK(segments.append_entries(make_entries(first_index, last_index)));
  }

  Scheduler scheduler_{1};
  SimulatedFileSystem disk_{scheduler_};
  replica::ReplicaOptions options_;
  std::optional<replica::Storage> storage_;
};

TEST_F(StorageDurabilityTest, EntriesThatARestartFindsAfterAFailedSyncAreDurable) {
  restart_process();
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 1)}));
  disk_.should_fail_next_sync = true;
  ASSERT_FALSE(storage_->write_batch({1, 0, make_entries(2, 3)}).ok());
  ASSERT_EQ(restart_process().state.summary.last_index(), 3);
  EXPECT_EQ(restart_machine().state.summary.last_index(), 3);
}

TEST_F(StorageDurabilityTest, TermThatARestartFindsAfterAFailedSyncIsDurable) {
  restart_process();
  disk_.should_fail_next_sync = true;
  ASSERT_FALSE(storage_->write_batch({7}).ok());
  ASSERT_EQ(restart_process().state.term, 7);
  EXPECT_EQ(restart_machine().state.term, 7);
}

TEST_F(StorageDurabilityTest, RepairOfAnOldSegmentThatARestartFindsIsDurable) {
  restart_process();
  download_snapshot(1, 20);
  ASSERT_OK(storage_->write_batch({1, 20}));
  DiskImage image = disk_.copy_image();
  image.begin()->second[0] ^= 1;
  storage_.reset();
  disk_.load_image(image);
  ASSERT_TRUE(restart_process().is_complete());
  ASSERT_FALSE(storage_->get_segments().read_entries(1, 1, 0).ok());

  disk_.changes_before_crash = 1;
  EXPECT_THROW(storage_->get_segments().overwrite_entries(make_entries(1, 1)).IgnoreError(),
               ProcessCrash);
  restart_process();
  ASSERT_OK(storage_->get_segments().read_entries(1, 1, 0));
  restart_machine();
  ASSERT_OK(storage_->get_segments().read_entries(1, 1, 0));
}

// The disk stays full, as if another process took every byte that is freed.
TEST_F(StorageDurabilityTest, FullDiskStoresEntriesInTheReserveFile) {
  disk_.load_image({{"reserve", std::string(2000, '\0')}});
  restart_process();
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 1)}));
  disk_.is_full = true;
  for (raft::Index index = 2; index < 30; index += 2) {
    ASSERT_OK(storage_->write_batch({1, 0, make_entries(index, index + 1)}));
  }
  const LoadedState loaded = restart_machine();
  EXPECT_TRUE(loaded.is_complete());
  EXPECT_EQ(loaded.state.summary.last_index(), 29);
}

TEST_F(StorageDurabilityTest, RestartAndTruncationKeepTheReserveThatIsInUse) {
  disk_.load_image({{"reserve", std::string(2000, '\0')}});
  restart_process();
  disk_.is_full = true;
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 1)}));
  restart_process();
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(2, 9)}));
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(4, 5)}));
  const LoadedState loaded = restart_machine();
  EXPECT_TRUE(loaded.is_complete());
  EXPECT_EQ(loaded.state.summary.last_index(), 5);
  EXPECT_OK(storage_->write_batch({1, 0, make_entries(6, 30)}));
}

TEST_F(StorageDurabilityTest, ReadErrorsFailTheStartAndChangeNoFile) {
  restart_process();
  download_snapshot(10, 20);
  ASSERT_OK(storage_->write_batch({7, 20, make_entries(21, 30)}));
  int read_count = 0;
  int first_failure = INT_MAX;
  disk_.should_fail_read = [&](auto) {
    const int ordinal = read_count++;
    return ordinal >= first_failure && ordinal - first_failure < 2;
  };
  ASSERT_TRUE(restart_machine().is_complete());
  const DiskImage image = disk_.copy_image();
  const int total_read_count = read_count;
  ASSERT_GT(total_read_count, 5);
  for (first_failure = 0; first_failure < total_read_count; ++first_failure) {
    read_count = 0;
    EXPECT_FALSE(storage_.emplace(options_).load_state().ok()) << first_failure;
    ASSERT_TRUE(disk_.copy_image() == image) << first_failure;
  }
}

TEST_F(StorageDurabilityTest, BadSectorAffectsOnlyItsOwnEntry) {
  restart_process();
  raft::Entries entries = make_entries(1, 3);
  auto entry = std::make_shared<raft::wire::Entry>(*entries[2]);
  entry->set_command("bad sector");
  entries[2] = entry;
  ASSERT_OK(storage_->write_batch({1, 0, entries}));
  disk_.should_fail_read = [](auto bytes) { return bytes.find("bad sector") != bytes.npos; };
  replica::SegmentStore& segments = storage_->get_segments();
  EXPECT_OK(segments.read_entries(2, 2, 0));
  EXPECT_FALSE(segments.read_entries(3, 3, 0).ok());
  EXPECT_EQ(segments.take_damaged_index(), 3);
  EXPECT_OK(segments.overwrite_entries({entry}));
}

TEST_F(StorageDurabilityTest, InterruptedInstallationNeverLooksLikeATrimmedLog) {
  constexpr raft::Index kFirstUnarchivedIndex = 10;
  constexpr raft::Index kSnapshotIndex = 20;
  int incomplete_count = 0;
  for (bool is_finished = false; !is_finished;) {
    const std::int64_t step_count = scheduler_.counters["crashes_between_file_changes"];
    storage_.reset();
    disk_.load_image({});
    restart_process();
    ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 6)}));
    download_snapshot(kFirstUnarchivedIndex, kSnapshotIndex);
    disk_.changes_before_crash = step_count;
    try {
      ASSERT_OK(storage_->write_batch({1, kSnapshotIndex}));
      is_finished = true;
    } catch (const ProcessCrash&) {
      is_finished = false;
    }
    disk_.changes_before_crash.reset();

    const LoadedState loaded = restart_machine();
    incomplete_count += !loaded.is_complete();
    EXPECT_TRUE(loaded.is_complete() || !is_finished);
    EXPECT_LE(loaded.first_required_index, kFirstUnarchivedIndex) << "step=" << step_count;
    if (!loaded.is_complete()) continue;
    const bool is_installed = loaded.state.snapshot_index > 0;
    EXPECT_EQ(loaded.state.first_index, is_installed ? kFirstUnarchivedIndex : 1);
    EXPECT_EQ(loaded.state.summary.last_index(), is_installed ? kSnapshotIndex : 6);
  }
  EXPECT_GT(incomplete_count, 0);
}

TEST(ScrubberReadErrorTest, UnreadableSnapshotIsReplaced) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 1;
  Scheduler scheduler(1);
  SimulatedLog log(scheduler, 1, 0, options);
  scheduler.run_for(5000);
  ASSERT_EQ(scheduler.counters["snapshots"], 1);
  log.get_machine(0).disk.should_fail_read = [](auto bytes) {
    return bytes.find("KSNP") != bytes.npos;
  };
  EXPECT_TRUE(scheduler.run_until([&] { return scheduler.counters["snapshots"] > 1; }, 700'000));
}

// The entry has no record, so the archive lacks nothing.
TEST(ScrubberReadErrorTest, EntryThatNoReplicaCanReadDoesNotBlockAnErasedReplica) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 10;
  options.replica.segment_bytes = 1000;
  options.replica.cached_entry_bytes = 0;
  options.settings.log_trim = false;
  Scenario scenario(3, 1, options);
  SimulatedLog& log = scenario.log;
  scenario.open_log();
  log.propose_command(scenario.a, "unreadable", [](const auto&) {});
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(scenario.commit_command());
  for (const int index : {scenario.a, scenario.b}) {
    log.get_machine(index).disk.should_fail_read = [](auto bytes) {
      return bytes.find("unreadable") != bytes.npos;
    };
  }
  scenario.restart_with_disk(scenario.c, {});
  EXPECT_TRUE(scenario.scheduler.run_until([&] { return log.has_recovered(scenario.c); }, 60'000));

  const raft::Index first_index = log.get_consensus(scenario.a).get_log().get_first_index();
  ASSERT_GT(first_index, 1);
  log.crash_replica(scenario.a);
  log.get_machine(scenario.a).disk.should_fail_read = [](auto) { return false; };
  log.start_replica(scenario.a);
  EXPECT_EQ(log.get_consensus(scenario.a).get_log().get_first_index(), first_index);
}

}  // namespace
}  // namespace kestrel::simulation
