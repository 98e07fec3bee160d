// A disk that loses a write keeps valid frames of the entries that its replica truncated.
#include <gmock/gmock.h>

#include "roles/log/replica/storage.h"
#include "simulation/simulated_log.h"
#include "support/status_assertions.h"

namespace kestrel::simulation {
namespace {

const std::string kSegmentName = "00000000000000000001.log";

// Requires that the first segment's `bytes` hold the entries up to `index`.
std::size_t find_frame_offset(const std::string& bytes, raft::Index index) {
  constexpr std::size_t kMagicOffset = 8;
  std::size_t offset = 0;
  for (; index > 0; --index) offset = bytes.find("KLOG", offset + 1);
  return offset - kMagicOffset;
}

// The parameter is the number of entries that are missing after the stale ones.
class StaleFrameTest : public testing::TestWithParam<int> {
 protected:
  void propose_commands(int index, const std::string& command, int count) {
    for (; count > 0; --count) log_->propose_command(index, command, [](const auto&) {});
    scheduler_.run_for(3000);
  }

  std::string read_segment(int index) {
    return log_->get_machine(index).disk.copy_image().at(kSegmentName);
  }

  void check_repair(const LogOptions& options) {
    log_.emplace(scheduler_, 3, 0, options);
    scheduler_.run_for(2000);
    const int victim = log_->find_leader();
    for (int other = 0; other < 3; ++other) {
      log_->network.blocked_links.insert({{victim, other}, {other, victim}});
    }
    propose_commands(victim, "lost", 2);
    const raft::Index stale_index = log_->get_consensus(victim).get_log().get_last_index();
    const std::string stale_bytes = read_segment(victim);
    log_->network = {};
    propose_commands(log_->find_leader(), "committed", 60);

    DiskImage image = log_->get_machine(victim).disk.copy_image();
    const std::string expected_bytes = image.at(kSegmentName);
    const std::size_t offset = find_frame_offset(expected_bytes, stale_index + 1 + GetParam());
    image[kSegmentName] = stale_bytes + expected_bytes.substr(offset);
    log_->replace_disk(victim, image);
    log_->start_replica(victim);
    scheduler_.run_for(10'000);
    EXPECT_TRUE(log_->has_recovered(victim));
    EXPECT_TRUE(read_segment(victim).starts_with(expected_bytes));
  }

 private:
  Scheduler scheduler_{1};
  std::optional<SimulatedLog> log_;
};

TEST_P(StaleFrameTest, StartReplacesThem) { check_repair({}); }

TEST_P(StaleFrameTest, StartReplacesThoseBeforeTheSnapshot) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 40;
  check_repair(options);
}

TEST_P(StaleFrameTest, ScrubberReplacesThoseOfAnOldSegment) {
  LogOptions options;
  options.replica.snapshot_interval_entries = 40;
  options.replica.segment_bytes = 1000;
  check_repair(options);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAGap, StaleFrameTest, testing::Values(0, 1));

// Logs of a release before 0.4.0, whose first entry of a term does not name the previous term.
// The parameter is the replica that has the stale entry.
class EarlierReleaseStaleFrameTest : public testing::TestWithParam<int> {
 protected:
  enum Contents { kEntries, kEntriesAndSnapshot, kSnapshot };

  // The log has a configuration of term 1, and then one entry for each of `terms`.
  void install_log(int ordinal, const std::vector<raft::Term>& terms,
                   Contents contents = kEntries) {
    raft::wire::Entry entry;
    entry.set_index(1);
    entry.set_term(1);
    entry.set_time_ms(1);
    for (int index = 0; index < 3; ++index) {
      raft::wire::Member& member = *entry.mutable_configuration()->add_members();
      member.set_name(SimulatedLog::get_name(index));
      member.set_is_voter(true);
    }
    raft::Entries entries = {std::make_shared<raft::wire::Entry>(entry)};
    for (const raft::Term term : terms) {
      term == entry.term() ? entry.set_command("stale") : entry.clear_payload();
      entry.set_index(entry.index() + 1);
      entry.set_term(term);
      entries.push_back(std::make_shared<raft::wire::Entry>(entry));
    }
    SimulatedFileSystem disk(scheduler);
    replica::ReplicaOptions options = log.get_options().replica;
    options.file_system = &disk;
    replica::Storage storage(options);
    ASSERT_OK(storage.load_state());
    ASSERT_OK(
        storage.write_batch({.term = entry.term(), .entries = entries, .clears_log_loss = true}));
    if (contents != kEntries) write_snapshot(storage, entries, /*is_expected=*/ordinal == 1);
    if (contents == kSnapshot) {
      ASSERT_OK(storage.get_segments().reset_entries(entry.index() + 1));
      ASSERT_OK(storage.trim_prefix(entry.index()));
    }
    log.replace_disk(get_index(ordinal), disk.copy_image());
  }

  // If `is_expected`, the checker learns these entries, which no replica applies from the start.
  void write_snapshot(replica::Storage& storage, const raft::Entries& entries, bool is_expected) {
    kestrel::log::LogStateMachine state_machine;
    raft::wire::LogSummary summary;
    for (const raft::EntryPointer& entry : entries) {
      raft::extend_summary(summary, *entry);
      const replica::CommittedEntry committed{entry->index(), entry->time_ms(), entry->command()};
      const std::string response = state_machine.apply_entry(committed);
      if (!is_expected) continue;
      log.get_checker().check_applied_entry(committed, scheduler.get_true_wall_time_ms());
      log.get_checker().check_response(committed.index, response, scheduler.counters);
    }
    ASSERT_OK(storage.get_snapshots().write_snapshot(summary, state_machine.capture_snapshot()));
  }

  void start_replicas(std::initializer_list<int> ordinals) {
    for (const int ordinal : ordinals) log.start_replica(get_index(ordinal));
    scheduler.run_for(10'000);
  }

  void expect_repaired_logs() {
    for (int index = 0; index < 3; ++index) {
      ASSERT_TRUE(log.has_recovered(index));
      EXPECT_TRUE(log.get_consensus(index).get_log().contains({2, 2})) << index;
    }
  }

  void check_stale_snapshot(Contents contents) {
    install_log(0, {1, 3, 3}, contents);
    install_log(1, {2, 3, 3}, contents);
    install_log(2, {2, 3, 3}, contents);
    for (const int ordinal : {0, 1, 2}) log.start_replica(get_index(ordinal));
    ReplicaMachine& machine = log.get_machine(get_index(0));
    machine.had_disk_error = true;
    ASSERT_TRUE(scheduler.run_until(
        [&] { return !machine.process || log.find_consensus(get_index(0)); }, 10'000));
    ASSERT_EQ(machine.process, nullptr);
    log.replace_disk(get_index(0), {});
    start_replicas({0});
    expect_repaired_logs();
  }

  // An erased replica copies the log, and takes a snapshot. Its source may have stale entries.
  void check_copied_log(Contents contents) {
    install_log(1, {2, 3, 3}, contents);
    install_log(2, {2, 3, 3}, contents);
    log.replace_disk(get_index(0), {});
    ReplicaMachine& machine = log.get_machine(get_index(0));
    machine.edit_options = [](auto& options) { options.snapshot_interval_entries = 1; };
    const auto list_unchecked_term_starts = [&] {
      // A snapshot is due only after more bytes than the previous one has.
      log.propose_command(log.find_leader(), std::string(10'000, 'x'), [](const auto&) {});
      scheduler.run_for(1000);
      SimulatedFileSystem disk(scheduler);
      disk.load_image(machine.disk.copy_image());
      replica::ReplicaOptions options = log.get_options().replica;
      options.file_system = &disk;
      const replica::LoadedState loaded = replica::Storage(options).load_state().value();
      EXPECT_GT(loaded.state.snapshot_index, 4);
      return loaded.unchecked_term_starts;
    };
    start_replicas({0, 1, 2});
    EXPECT_THAT(list_unchecked_term_starts(), testing::IsSupersetOf({2, 3}));

    log.crash_replica(get_index(0));
    start_replicas({0});
    EXPECT_THAT(list_unchecked_term_starts(), testing::IsEmpty());
  }

  static int get_index(int ordinal) { return (GetParam() + ordinal) % 3; }

  Scheduler scheduler{1};
  SimulatedLog log{scheduler, 3, 0};
};

TEST_P(EarlierReleaseStaleFrameTest, TwoPeersOverruleIt) {
  install_log(0, {1, 3});
  install_log(1, {2, 3});
  install_log(2, {2, 3});
  start_replicas({0, 1});
  start_replicas({2});
  expect_repaired_logs();
}

TEST_P(EarlierReleaseStaleFrameTest, ReplicaWhoseSnapshotReflectsItStops) {
  check_stale_snapshot(kEntriesAndSnapshot);
}

TEST_P(EarlierReleaseStaleFrameTest, SnapshotsOfTrimmedPeersRevealIt) {
  check_stale_snapshot(kSnapshot);
}

TEST_P(EarlierReleaseStaleFrameTest, CopiedEntriesStayUncheckedUntilTheNextStart) {
  check_copied_log(kEntries);
}

TEST_P(EarlierReleaseStaleFrameTest, CopiedSnapshotStaysUncheckedUntilTheNextStart) {
  check_copied_log(kSnapshot);
}

// One peer has copied the other's stale entry, so two answers prove nothing.
TEST_P(EarlierReleaseStaleFrameTest, PeersWithAnEarlierTermDoNotOverruleAReplica) {
  install_log(0, {2, 3});
  install_log(1, {1, 3});
  install_log(2, {1, 3});
  const auto read_segment = [&] {
    return log.get_machine(get_index(0)).disk.copy_image().at(kSegmentName);
  };
  const std::string expected_bytes = read_segment();
  const auto start_all_replicas = [&] { start_replicas({0, 1, 2}); };
  EXPECT_THAT(start_all_replicas,
              testing::ThrowsMessage<Violation>(testing::HasSubstr("may hold the only copy")));
  EXPECT_TRUE(read_segment() == expected_bytes);
}

// A documented limit of logs that a release before 0.4.0 wrote.
TEST_P(EarlierReleaseStaleFrameTest, TwoReplicasConfirmACopiedStaleEntry) {
  install_log(0, {2, 3});
  install_log(1, {1, 3});
  install_log(2, {1, 3});
  for (const int ordinal : {0, 1, 2}) log.start_replica(get_index(ordinal));
  log.get_machine(get_index(0)).had_disk_error = true;
  ASSERT_TRUE(scheduler.run_until([&] { return !log.get_machine(get_index(0)).process; }, 10'000));
  const raft::Consensus* consensus = log.find_consensus(get_index(1));
  const bool keeps_stale_entry = consensus != nullptr && consensus->get_log().contains({1, 2});
  EXPECT_TRUE(keeps_stale_entry);
}

TEST_P(EarlierReleaseStaleFrameTest, TwoCopiesThatDifferWaitForAForcedRecovery) {
  install_log(0, {1, 3});
  install_log(1, {2, 3});
  install_log(2, {});
  start_replicas({0, 1, 2});
  ASSERT_EQ(log.find_leader(), -1);
  for (int index = 0; index < 3; ++index)
    log.get_machine(index).process->get_driver().force_recovery();
  scheduler.run_for(15'000);
  expect_repaired_logs();
}

TEST_P(EarlierReleaseStaleFrameTest, TermsThatNoPeerHoldsDoNotStopTheLog) {
  install_log(0, {2, 3});
  install_log(1, {2, 4});
  install_log(2, {2, 5});
  start_replicas({0, 1, 2});
  expect_repaired_logs();
}

INSTANTIATE_TEST_SUITE_P(OnEachReplica, EarlierReleaseStaleFrameTest, testing::Range(0, 3));

}  // namespace
}  // namespace kestrel::simulation
