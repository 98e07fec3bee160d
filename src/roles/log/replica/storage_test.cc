#include "roles/log/replica/storage.h"

#include <gtest/gtest.h>

#include <cstring>

#include "support/file_corruption.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::replica {
namespace {

namespace fs = std::filesystem;
using raft::EntryId;
using raft::Index;

raft::Entries make_entries(Index first_index, Index last_index, raft::Term term,
                           std::size_t command_bytes = 60) {
  raft::Entries entries;
  for (Index index = first_index; index <= last_index; ++index) {
    auto entry = std::make_shared<raft::wire::Entry>();
    entry->set_index(index);
    entry->set_term(term);
    entry->set_command(fmt::format("{:0{}}", index, command_bytes));
    entries.push_back(std::move(entry));
  }
  return entries;
}

class StorageTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFrameBytes = 98;

  void SetUp() override {
    options_.cluster_id = "test-cluster";
    options_.directory = directory_.get_path();
    options_.segment_bytes = 5 * kFrameBytes;
    ASSERT_OK(reopen_storage());
  }

  Result<LoadedState> reopen_storage() {
    storage_ = std::make_unique<Storage>(options_);
    return storage_->load_state();
  }

  EntryId reopen_and_get_last_entry() {
    const LoadedState loaded = reopen_storage().value();
    EXPECT_FALSE(loaded.gap.has_value());
    return raft::get_last_entry_id(loaded.state.summary);
  }

  LogGap reopen_and_get_gap() { return reopen_storage().value().gap.value_or(LogGap()); }

  // Writes the segments [1, 5], [6, 10] and [11, 15].
  void write_three_segments() { ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 15, 1)})); }

  void write_snapshot(EntryId last_entry) {
    raft::wire::LogSummary summary;
    for (const auto& entry : make_entries(1, last_entry.index, last_entry.term)) {
      raft::extend_summary(summary, *entry);
    }
    ASSERT_OK(storage_->get_snapshots().write_snapshot(
        summary, [](const BlockSink& sink) { return sink("state"); }));
  }

  void download_entries(Index first_index, Index last_index, raft::Term term) {
    SegmentStore& segments = storage_->get_downloaded_segments();
    ASSERT_OK(segments.reset_entries(first_index));
    ASSERT_OK(segments.append_entries(make_entries(first_index, last_index, term)));
  }

  void copy_golden_directory() const {
    fs::copy(Path(KESTREL_TEST_DATA) / "log_replica_v1", options_.directory,
             fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  }

  Path get_segment_path(Index first_index) const {
    return IndexedFiles{options_.directory, ".log"}.get_path(first_index);
  }

  Result<Index> read_command(Index index) {
    ASSIGN_OR_RETURN(const auto entries, storage_->get_segments().read_entries(index, index, 0));
    return std::stoull(entries.at(0)->command());
  }

  TemporaryDirectory directory_;
  ReplicaOptions options_;
  std::unique_ptr<Storage> storage_;
};

TEST_F(StorageTest, TornTailOfEveryLengthIsRemoved) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 2, 1)}));
  const std::string bytes = read_file(get_segment_path(1)).value();
  for (std::size_t size = 0; size <= bytes.size(); size += 7) {
    ASSERT_OK(write_file_atomically(get_segment_path(1), bytes.substr(0, size)));
    EXPECT_EQ(reopen_and_get_last_entry().index, size / kFrameBytes);
    EXPECT_EQ(fs::file_size(get_segment_path(1)), size - size % kFrameBytes);
  }
}

TEST_F(StorageTest, ConflictingAppendReplacesSuffixAcrossSegments) {
  write_three_segments();
  auto entry = std::make_shared<raft::wire::Entry>(*make_entries(4, 4, 2)[0]);
  entry->clear_command();
  ASSERT_OK(storage_->write_batch({2, 0, {entry}}));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{2, 4}));
  EXPECT_EQ(reopen_storage()->state.term, 2);
}

TEST_F(StorageTest, EntryWithoutAPayloadNeedNotBeginATerm) {
  auto entry = std::make_shared<raft::wire::Entry>(*make_entries(2, 2, 1)[0]);
  entry->clear_command();
  ASSERT_OK(storage_->write_batch({1, 0, {make_entries(1, 1, 1)[0], entry}}));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 2}));
}

// Releases before 0.4.0 did not store that entry 4 follows term 2.
TEST_F(StorageTest, TermStartOfAnEarlierReleaseIsUncheckedUntilASnapshotCoversItsPredecessor) {
  raft::Entries entries = make_entries(1, 3, 1);
  auto entry = std::make_shared<raft::wire::Entry>(*make_entries(4, 4, 3)[0]);
  entry->clear_command();
  ASSERT_OK(storage_->write_batch({1, 0, entries}));
  const std::string stale_bytes = read_file(get_segment_path(1)).value();
  entries = make_entries(3, 3, 2);
  entries.push_back(entry);
  ASSERT_OK(storage_->write_batch({3, 0, entries}));
  ASSERT_OK(File::open(get_segment_path(1), O_WRONLY)->write_at(0, stale_bytes));
  ASSERT_OK(reopen_storage());
  EXPECT_EQ(storage_->get_segments().list_unchecked_term_starts(), std::vector<Index>{4});
  write_snapshot({1, 3});
  ASSERT_OK(reopen_storage());
  EXPECT_TRUE(storage_->get_segments().list_unchecked_term_starts().empty());
}

// Entry 4 followed an entry of term 2, but a release before 0.4.0 has applied a stale one of
// term 1.
TEST_F(StorageTest, SnapshotOfAnEarlierReleaseIsUncheckedUntilALaterReleaseReplacesIt) {
  raft::Entries entries = make_entries(1, 3, 1);
  auto entry = std::make_shared<raft::wire::Entry>(*make_entries(4, 4, 3)[0]);
  entry->clear_command();
  entries.push_back(entry);
  ASSERT_OK(storage_->write_batch({3, 0, entries}));
  write_snapshot({1, 3});
  LoadedState loaded = reopen_storage().value();
  EXPECT_FALSE(loaded.is_complete());
  loaded.state.summary.set_checked_index(4);
  ASSERT_OK(storage_->get_snapshots().write_snapshot(
      loaded.state.summary, [](const BlockSink& sink) { return sink("state"); }));
  EXPECT_TRUE(reopen_storage().value().is_complete());
}

TEST_F(StorageTest, EntryNextToADamagedAbandonedOneIsRepaired) {
  write_three_segments();
  // The damage ends at a valid frame, at the end of a closed segment, and at the end of the log.
  for (const auto& [segment, damaged_count] : {std::pair<Index, Index>{1, 2}, {6, 4}, {11, 4}}) {
    const Path path = get_segment_path(segment);
    flip_file_byte(path, kFrameBytes + 50);
    const std::string expected_bytes = read_file(path).value();
    for (Index ordinal = 2; ordinal <= damaged_count; ++ordinal)
      flip_file_byte(path, ordinal * kFrameBytes + 50);
    SegmentStore& segments = storage_->get_segments();
    if (damaged_count > 2) {
      EXPECT_TRUE(
          absl::IsDataLoss(segments.overwrite_entries(make_entries(segment + 2, segment + 3, 1))));
    }
    ASSERT_OK(segments.overwrite_entries(make_entries(segment + 2, segment + 4, 1)));
    EXPECT_EQ(read_file(path).value(), expected_bytes);
    EXPECT_EQ(read_command(segment + 2).value(), segment + 2);
  }
}

TEST_F(StorageTest, OnlyZerosAmongUnsyncedEntriesOfTheLastSegmentMayBeTorn) {
  options_.segment_bytes = 6000;
  ASSERT_OK(reopen_storage());
  const Path marker_path = options_.directory / "synced";
  const std::string initial_marker = read_file(marker_path).value();
  // The segments are [1, 3] and [4, 6].
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 6, 1, 2000)}));
  const auto may_be_torn = [&](Index segment, char filler) {
    const std::string bytes = read_file(get_segment_path(segment)).value();
    const File file = File::open(get_segment_path(segment), O_WRONLY).value();
    EXPECT_OK(file.write_at(2560, std::string(512, filler)));
    const LogGap gap = reopen_and_get_gap();
    EXPECT_EQ(gap.first_index, segment + 1);
    EXPECT_OK(file.write_at(0, bytes));
    return gap.may_be_torn;
  };
  EXPECT_FALSE(may_be_torn(4, '\0'));
  ASSERT_OK(write_file_atomically(marker_path, initial_marker));
  EXPECT_TRUE(may_be_torn(4, '\0'));
  EXPECT_FALSE(may_be_torn(4, 'x'));
  EXPECT_FALSE(may_be_torn(1, '\0'));
  fs::remove(marker_path);
  EXPECT_FALSE(may_be_torn(4, '\0'));
}

TEST_F(StorageTest, SyncMarkerMatchesGoldenFile) {
  const Path golden_path = Path(KESTREL_TEST_DATA) / "log_synced_v1.bin";
  write_three_segments();
  EXPECT_EQ(read_file(options_.directory / "synced").value(), read_file(golden_path).value());
  EXPECT_EQ(SyncMarker(get_local_file_system(), golden_path).read_index().value(), 16);
}

TEST_F(StorageTest, StaleEntriesDoNotHideThoseOfTheNextSegment) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 9, 1, /*command_bytes=*/1)}));
  const std::string stale_bytes = read_file(get_segment_path(1)).value();
  raft::Entries entries = make_entries(2, 12, 2);
  auto entry = std::make_shared<raft::wire::Entry>(*entries[0]);
  entry->set_previous_term(1);
  entries[0] = entry;
  ASSERT_OK(storage_->write_batch({2, 0, entries}));
  const Index next_segment = storage_->get_segments().find_segment(9);
  ASSERT_GT(next_segment, 1);
  ASSERT_OK(File::open(get_segment_path(1), O_WRONLY)->write_at(0, stale_bytes));

  const LogGap gap = reopen_and_get_gap();
  EXPECT_EQ(gap.first_index, next_segment);
  ASSERT_OK(storage_->discard_gap(gap, 0));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, next_segment - 1}));
}

TEST_F(StorageTest, InteriorCorruptionIsReportedAndNotTruncated) {
  write_three_segments();
  flip_file_byte(get_segment_path(6), 4 * kFrameBytes + 26);
  const LogGap gap = reopen_and_get_gap();
  EXPECT_EQ(gap.first_index, 10);
  EXPECT_EQ(gap.next_known_entry, (EntryId{1, 11}));
  EXPECT_EQ(read_command(13).value(), 13);
  ASSERT_OK(storage_->get_segments().overwrite_entries(make_entries(10, 11, 1)));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 15}));
}

TEST_F(StorageTest, EntriesBetweenGapsOfOneSegmentStayReadable) {
  write_three_segments();
  flip_file_byte(get_segment_path(6), kFrameBytes);
  flip_file_byte(get_segment_path(6), 3 * kFrameBytes);
  EXPECT_EQ(reopen_and_get_gap().first_index, 7);
  EXPECT_EQ(read_command(8).value(), 8);
  EXPECT_EQ(read_command(10).value(), 10);
}

TEST_F(StorageTest, EntryAtWrongOffsetIsAGap) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 2, 1)}));
  std::string bytes = read_file(get_segment_path(1)).value();
  ASSERT_OK(write_file_atomically(get_segment_path(1), bytes.insert(kFrameBytes, "garbage")));
  EXPECT_EQ(reopen_and_get_gap().first_index, 2);
  ASSERT_OK(storage_->get_segments().overwrite_entries(make_entries(2, 2, 1)));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 2}));
  EXPECT_EQ(read_command(2).value(), 2);
}

TEST_F(StorageTest, DamagedEntryDoesNotHideLaterEntriesOfItsSegment) {
  write_three_segments();
  flip_file_byte(get_segment_path(6), kFrameBytes + 50);

  EXPECT_EQ(read_command(9).value_or(0), 9U);
  EXPECT_EQ(storage_->get_segments().take_damaged_index(), 0U);
  EXPECT_TRUE(absl::IsDataLoss(read_command(7).status()));
  EXPECT_EQ(storage_->get_segments().take_damaged_index(), 7U);
}

TEST_F(StorageTest, DamagedEntryBehindAnAbandonedOneIsRepaired) {
  write_three_segments();
  for (const int ordinal : {1, 3}) flip_file_byte(get_segment_path(6), ordinal * kFrameBytes + 50);
  EXPECT_FALSE(read_command(9).ok());
  EXPECT_EQ(storage_->get_segments().take_damaged_index(/*min_index=*/8), 9U);
  ASSERT_OK(storage_->get_segments().overwrite_entries(make_entries(9, 10, 1)));
  EXPECT_EQ(read_command(9).value(), 9);
}

TEST_F(StorageTest, MisplacedEntryBehindADamagedOneIsNotRead) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 5, 1)}));
  const std::string stale_frame = read_file(get_segment_path(1)).value().substr(4 * kFrameBytes);
  ASSERT_OK(storage_->get_segments().append_entries(make_entries(4, 5, 2)));
  std::string bytes = read_file(get_segment_path(1)).value();
  bytes.replace(2 * kFrameBytes, kFrameBytes, stale_frame);
  ASSERT_OK(write_file_atomically(get_segment_path(1), bytes));
  flip_file_byte(get_segment_path(1), kFrameBytes + 50);

  EXPECT_TRUE(absl::IsDataLoss(read_command(5).status()));
  EXPECT_EQ(storage_->get_segments().take_damaged_index(), 2U);
}

TEST_F(StorageTest, OneScanSufficesToRepairEveryDamagedRange) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 40, 1)}));
  write_snapshot({1, 40});
  const std::string expected_bytes = read_file(get_segment_path(11)).value();
  fs::resize_file(get_segment_path(1), 3 * kFrameBytes);
  flip_file_byte(get_segment_path(6), kFrameBytes);
  flip_file_byte(get_segment_path(6), 3 * kFrameBytes);
  // Entry 13 lies at a wrong offset, from which entry 14 must not be located.
  std::string bytes = expected_bytes;
  bytes.replace(kFrameBytes + 9, kFrameBytes, expected_bytes, 2 * kFrameBytes, kFrameBytes);
  bytes[3 * kFrameBytes] ^= 1;
  ASSERT_OK(write_file_atomically(get_segment_path(11), bytes));
  fs::remove(get_segment_path(21));
  flip_file_byte(get_segment_path(31), 0);
  fs::resize_file(get_segment_path(36), 2 * kFrameBytes);

  const LogGap gap = reopen_and_get_gap();
  std::vector<Index> fetched_indexes;
  const auto fetch_range = [&](const DamagedRange& range) {
    fetched_indexes.push_back(range.first_index);
    return make_entries(range.first_index, range.next_known_entry.index, 1);
  };
  ASSERT_OK(storage_->get_segments().overwrite_entries(fetch_range(gap)));
  ASSERT_OK(storage_->get_segments().fill_later_ranges(gap, fetch_range));
  EXPECT_EQ(fetched_indexes, (std::vector<Index>{4, 7, 9, 12, 14, 21, 31, 38}));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 40}));
  EXPECT_EQ(read_file(get_segment_path(11)).value(), expected_bytes);
  for (Index index = 1; index <= 40; ++index) EXPECT_EQ(read_command(index).value(), index);
}

TEST_F(StorageTest, DiscardingGapKeepsPrefix) {
  write_three_segments();
  flip_file_byte(get_segment_path(6), kFrameBytes);
  const LogGap gap = reopen_and_get_gap();
  ASSERT_OK(storage_->discard_gap(gap, 0));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 6}));
}

TEST_F(StorageTest, DiscardingGapBelowSnapshotKeepsLaterEntries) {
  write_three_segments();
  write_snapshot({1, 13});
  // The end of an old segment, the segment that spans the snapshot, and the snapshot's entry.
  for (const auto& [segment, index] : {std::pair<Index, Index>{1, 5}, {11, 12}, {13, 13}}) {
    flip_file_byte(get_segment_path(segment), (index - segment) * kFrameBytes);
    for (int step = 0; step < 2; ++step) {
      if (const auto gap = reopen_storage().value().gap) {
        ASSERT_OK(storage_->discard_gap(*gap, 13));
      }
    }
    ASSERT_EQ(reopen_and_get_last_entry(), (EntryId{1, 15}));
    EXPECT_EQ(storage_->get_segments().get_first_index(), index + 1);
    EXPECT_EQ(read_command(index + 1).value(), index + 1);
    EXPECT_TRUE(reopen_storage()->lacks_prefix());
  }
}

TEST_F(StorageTest, DiscardingSeveralGapsOfASegmentKeepsLaterEntries) {
  options_.segment_bytes = 20 * kFrameBytes;
  ASSERT_OK(reopen_storage());
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 15, 1)}));
  write_snapshot({1, 8});
  for (const Index index : {2, 4, 6, 11})
    flip_file_byte(get_segment_path(1), (index - 1) * kFrameBytes + 50);
  for (int step = 0; step < 6; ++step) {
    const std::optional<LogGap> gap = reopen_storage().value().gap;
    ASSERT_TRUE(gap.has_value());
    ASSERT_OK(storage_->discard_gap(*gap, 8));
  }

  // A peer can still supply the entry after the snapshot.
  ASSERT_EQ(reopen_and_get_gap().first_index, 11);
  ASSERT_OK(storage_->get_segments().overwrite_entries(make_entries(11, 12, 1)));
  ASSERT_EQ(reopen_and_get_last_entry(), (EntryId{1, 15}));
  EXPECT_EQ(storage_->get_segments().get_first_index(), 7);
  for (Index index = 7; index <= 15; ++index) EXPECT_EQ(read_command(index).value(), index);
}

TEST_F(StorageTest, LogThatContradictsSnapshotIsDiscarded) {
  write_three_segments();
  write_snapshot({2, 8});
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{2, 8}));
  EXPECT_EQ(storage_->get_segments().get_first_index(), 9);
}

TEST_F(StorageTest, TrimRemovesOnlyWholeSegments) {
  write_three_segments();
  write_snapshot({1, 9});
  ASSERT_OK(storage_->trim_prefix(9));
  EXPECT_EQ(reopen_and_get_last_entry(), (EntryId{1, 15}));
  EXPECT_TRUE(reopen_storage()->is_complete());
  EXPECT_TRUE(absl::IsOutOfRange(read_command(5).status()));
  EXPECT_EQ(read_command(6).value(), 6);
}

TEST_F(StorageTest, MissingOldestSegmentIsNotTakenForTrimmed) {
  write_three_segments();
  write_snapshot({1, 15});
  ASSERT_OK(storage_->trim_prefix(5));
  fs::remove(get_segment_path(6));
  LoadedState loaded = reopen_storage().value();
  EXPECT_FALSE(loaded.is_complete());
  EXPECT_EQ(loaded.first_required_index, 6);

  fs::remove(get_segment_path(11));
  fs::remove(options_.directory / "term");
  loaded = reopen_storage().value();
  EXPECT_EQ(loaded.first_required_index, 1);
  EXPECT_EQ(loaded.state.first_index, 16);

  download_entries(3, 15, 1);
  ASSERT_OK(storage_->install_prefix());
  EXPECT_TRUE(reopen_storage()->is_complete());
  EXPECT_EQ(read_command(3).value(), 3);
}

TEST_F(StorageTest, MissingOrTruncatedSegmentBehindSnapshotIsAGap) {
  write_three_segments();
  write_snapshot({1, 15});
  fs::resize_file(get_segment_path(6), 2 * kFrameBytes);
  EXPECT_EQ(reopen_and_get_gap().first_index, 8);
  fs::remove(get_segment_path(6));
  EXPECT_EQ(reopen_and_get_gap().first_index, 6);
}

TEST_F(StorageTest, InstalledSnapshotComesWithTheUnarchivedEntries) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 2, 1)}));
  write_snapshot({1, 20});
  fs::rename(IndexedFiles{options_.directory, ".snapshot"}.get_path(20),
             storage_->get_snapshots().get_download_path());
  download_entries(8, 20, 1);
  ASSERT_OK(storage_->write_batch({1, 20, make_entries(21, 22, 1)}));
  const LoadedState loaded = reopen_storage().value();
  EXPECT_TRUE(loaded.is_complete());
  EXPECT_EQ(loaded.first_required_index, 8);
  for (Index index = 8; index <= 22; ++index) EXPECT_EQ(read_command(index).value(), index);
}

TEST_F(StorageTest, UncommittedEntriesBehindSnapshotAreDiscarded) {
  write_three_segments();
  write_snapshot({2, 20});
  const LoadedState loaded = reopen_storage().value();
  EXPECT_EQ(loaded.state.first_index, 21);
  EXPECT_TRUE(loaded.lacks_prefix());
}

TEST_F(StorageTest, DetectsSegmentThatIsDeletedWhileOpen) {
  write_three_segments();
  write_snapshot({1, 15});
  ASSERT_OK(storage_->trim_prefix(5));
  EXPECT_TRUE(storage_->get_segments().check_files_exist().ok());
  fs::remove(get_segment_path(11));
  EXPECT_TRUE(absl::IsDataLoss(storage_->get_segments().check_files_exist()));
}

TEST_F(StorageTest, ReadsLargeSegmentInAnyOrder) {
  options_.segment_bytes = 64 << 20;
  ASSERT_OK(reopen_storage());
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 200, 1, 20'000)}));
  for (Index step = 0; step < 200; ++step) {
    const Index index = 200 - step * 37 % 200;
    EXPECT_EQ(read_command(index).value(), index);
  }
  ASSERT_OK(storage_->write_batch({2, 0, make_entries(90, 150, 2, 9000)}));
  for (Index index = 150; index > 80; --index) EXPECT_EQ(read_command(index).value(), index);
}

TEST_F(StorageTest, FullDiskWithoutAReserveIsRetryable) {
  write_three_segments();
  fs::create_symlink("/dev/full", get_segment_path(16));
  EXPECT_TRUE(absl::IsResourceExhausted(storage_->write_batch({1, 0, make_entries(16, 16, 1)})));
  EXPECT_TRUE(absl::IsOutOfRange(read_command(16).status()));
}

TEST_F(StorageTest, RejectsDirectoryOfAnotherCluster) {
  options_.cluster_id = "other-cluster";
  EXPECT_TRUE(absl::IsFailedPrecondition(reopen_storage().status()));
}

TEST_F(StorageTest, DetectsRemovedDirectory) {
  fs::remove_all(options_.directory);
  EXPECT_TRUE(absl::IsNotFound(storage_->check_disk_space(0).status()));
}

TEST_F(StorageTest, UnknownVersionIsAnErrorAndKeepsTheFile) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 1, 1)}));
  std::string bytes = read_file(get_segment_path(1)).value();
  bytes[12] = 2;
  const std::uint64_t checksum =
      compute_checksum(bytes.substr(8), compute_checksum(options_.cluster_id));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  ASSERT_OK(write_file_atomically(get_segment_path(1), bytes));
  EXPECT_TRUE(absl::IsUnimplemented(reopen_storage().status()));
  EXPECT_EQ(read_file(get_segment_path(1)).value(), bytes);
}

TEST_F(StorageTest, OpensGoldenDirectory) {
  copy_golden_directory();
  const raft::StoredState state = reopen_storage().value().state;
  EXPECT_EQ(state.term, 1);
  EXPECT_EQ(state.snapshot_index, 9);
  EXPECT_EQ(state.summary.last_index(), 15);
  EXPECT_EQ(read_command(3).value(), 3);
  EXPECT_EQ(storage_->get_snapshots().open_snapshot(9).value()().value(), "state");
}

TEST_F(StorageTest, LogTrimmedByFirstReleaseIsCompleteAndLaterLossIsNot) {
  copy_golden_directory();
  fs::remove(get_segment_path(1));
  EXPECT_TRUE(reopen_storage()->is_complete());
  EXPECT_EQ(read_file(options_.directory / "term").value(),
            read_file(Path(KESTREL_TEST_DATA) / "log_term_with_required_index_v1.bin").value());
  fs::remove(get_segment_path(6));
  fs::remove(get_segment_path(11));
  EXPECT_EQ(reopen_storage()->first_required_index, 6);
  EXPECT_FALSE(reopen_storage()->is_complete());
}

// Redaction replaces the command of entry 7 by the number 0.
class SegmentCopyTest : public StorageTest {
 protected:
  Result<SegmentCopy> copy_segment(Index segment) {
    return storage_->get_segments().copy_segment(segment, [](Index index, std::string& command) {
      if (index == 7) std::ranges::fill(command, '0');
      return Status();
    });
  }
};

TEST_F(SegmentCopyTest, ActiveSegmentIsClosedBeforeItIsReplaced) {
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(1, 8, 1)}));
  EXPECT_EQ(copy_segment(1)->outcome, SegmentCopy::kUnchanged);
  EXPECT_EQ(copy_segment(6)->outcome, SegmentCopy::kActive);
  ASSERT_OK(storage_->get_segments().close_segment(6));
  const SegmentCopy copy = copy_segment(6).value();
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(9, 9, 1)}));
  ASSERT_OK(storage_->get_segments().adopt_copy(copy));
  EXPECT_EQ(reopen_and_get_last_entry().index, 9);
  for (const Index index : {6, 7, 8, 9}) EXPECT_EQ(*read_command(index), index == 7 ? 0 : index);
}

TEST_F(SegmentCopyTest, CopyDoesNotUndoATruncation) {
  write_three_segments();
  const SegmentCopy copy = copy_segment(6).value();
  ASSERT_OK(storage_->write_batch({1, 0, make_entries(9, 15, 1, /*command_bytes=*/70)}));
  EXPECT_TRUE(absl::IsAborted(storage_->get_segments().adopt_copy(copy)));
  EXPECT_EQ(reopen_and_get_last_entry().index, 15);
  ASSERT_OK(storage_->remove_leftover_files());
  EXPECT_FALSE(fs::exists(storage_->get_segments().get_copy_path()));
}

TEST_F(SegmentCopyTest, DamagedSegmentIsCopiedOnlyAfterItsRepair) {
  write_three_segments();
  flip_file_byte(get_segment_path(6), 3 * kFrameBytes + 50);
  EXPECT_TRUE(absl::IsDataLoss(copy_segment(6).status()));
  SegmentStore& segments = storage_->get_segments();
  EXPECT_EQ(segments.take_damaged_index(), 9);
  ASSERT_OK(segments.overwrite_entries(make_entries(9, 9, 1)));
  EXPECT_EQ(segments.take_first_fetched_index(), 9);
  EXPECT_EQ(copy_segment(6)->outcome, SegmentCopy::kWritten);
}

TEST_F(SegmentCopyTest, PreservedSegmentIsReportedAndKept) {
  write_three_segments();
  ASSERT_OK(storage_->get_segments().preserve_segment(2));
  ASSERT_OK(storage_->trim_prefix(5));
  EXPECT_TRUE(absl::IsFailedPrecondition(storage_->remove_leftover_files()));
  EXPECT_TRUE(fs::remove(get_segment_path(1).replace_extension(".damaged")));
  EXPECT_OK(storage_->remove_leftover_files());
}

}  // namespace
}  // namespace kestrel::replica
