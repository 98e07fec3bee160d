// Runs the archiver step by step on a scripted replica.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "base/version.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/channel.h"
#include "roles/log/archive/archiver.h"
#include "roles/log/service/read_service.h"
#include "support/file_corruption.h"
#include "support/log_writes.h"
#include "support/loopback_host.h"
#include "support/scripted_replica.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/test_credentials.h"

namespace kestrel::log {
namespace {

using archive::ChunkRange;
using replica::EntryIndex;

class ArchiverStepTest : public testing::Test {
 protected:
  // `lost_log` archives image 100 at the positions where `log` then has image 200.
  void force_recovery() {
    lost_log.upload_images(100, 12);
    ASSERT_OK(lost_log.run_archiver());
    lost_log.status.is_leader = lost_log.has_leader = false;
    log.status.term = 1'000'001;
    log.upload_images(200, 12);
  }

  // Returns the chunk of position 9, which is the first one that is not trimmed.
  ChunkRange archive_and_trim_first_block() {
    log.upload_images(200, 12);
    EXPECT_OK(log.run_archiver());
    log.status.first_index = log.status.max_first_index = kBlockEntryCount + 1;
    const ChunkRange range = log.archive.list_chunks_at(9).at(0);
    EXPECT_LT(range.after_position, 8);
    return range;
  }

  void corrupt_chunk(ChunkRange range) {
    flip_file_byte(directory.get_path() / range.get_key(), 99);
  }

  ImageId read_archived_image_id(LogPosition position) {
    const auto chunk = archive::Archive(store).load_chunk_at(position).value();
    return chunk->records().rbegin()->write().upload_images().image_ids(0);
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  ScriptedReplica log{store};
  ScriptedReplica lost_log{store};
};

TEST_F(ArchiverStepTest, OutdatedCopyOfTheStoreGetsNoChunkAndPermitsNoTrimming) {
  log.upload_images(200, 12);
  ASSERT_OK(log.run_archiver());
  ASSERT_GT(log.trim_index, 0);
  const auto count_chunks = [&] { return store->list_objects(archive::kChunkKeyPrefix)->size(); };
  const std::size_t chunk_count = count_chunks();
  log.status.min_marker_entry = {1, 10};
  log.upload_images(300, 12);
  // The first step is within the scrub interval.
  EXPECT_THAT(get_message(log.archiver->run_step(log.now).status()),
              testing::HasSubstr("outdated copy"));
  EXPECT_FALSE(log.run_archiver().ok());
  EXPECT_EQ(log.trim_index, 0);
  EXPECT_EQ(count_chunks(), chunk_count);

  log.status.min_marker_entry = {};
  ASSERT_OK(log.run_archiver());
  EXPECT_GE(log.trim_index, 5 * kBlockEntryCount);
}

TEST_F(ArchiverStepTest, RejectedWritesAreTrimmed) {
  log.upload_images(200, 1);
  pb::Write rejected_write = make_upload_write(300, 1);
  rejected_write.mutable_upload_images()->set_merchant_ids(0, kTestMerchantId + 1);
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 20; ++count) log.apply_write(rejected_write);
    log.status.snapshot_index = log.status.applied_index - 1;
    ASSERT_OK(log.run_archiver());
    EXPECT_EQ(log.archiver->get_archived_position(), 5);
    EXPECT_EQ(log.trim_index, log.status.snapshot_index);
  }
  log.status.first_index = log.trim_index + 1;
  log.upload_images(400, 1);
  EXPECT_EQ(log.read_image_id(3).value(), 200);
  EXPECT_EQ(log.read_image_id(6).value(), 400);
}

TEST_F(ArchiverStepTest, ArchivedBlockThatCanStillGrowIsNotTrimmed) {
  log.upload_images(200, 4);
  log.status.snapshot_index = log.status.applied_index;
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_archived_position(), 14);
  EXPECT_EQ(log.trim_index, kBlockEntryCount);
}

// A forced recovery gave up the first entry of the second block, which then grows and ends.
TEST_F(ArchiverStepTest, RecordsAfterTheLostStartOfABlockAreServedAndArchived) {
  log.upload_images(200, 3);
  ASSERT_OK(log.run_archiver());
  ASSERT_EQ(log.archiver->get_archived_position(), 11);
  log.upload_images(300, 1);
  log.remove_record_checksums();  // Restores a snapshot.
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.restart_archiver();
  EXPECT_EQ(log.read_image_id(12).value_or(0), 300);
  for (const int write_count : {1, 5}) {
    log.upload_images(400, write_count);
    ASSERT_OK(log.run_archiver());
    EXPECT_THAT(log.archive.list_gaps(log.archiver->get_archived_position()), testing::IsEmpty());
  }
  lost_log.upload_images(200, 3);
  lost_log.upload_images(300, 1);
  lost_log.upload_images(400, 6);
  const RecordReader intact_reader(lost_log.get_state_machine().get_index(), lost_log,
                                   lost_log.archive);
  log.status.first_index = log.status.applied_index + 1;
  const RecordReader reader(log.get_state_machine().get_index(), log, log.archive);
  for (const LogPosition position : {11, 14, 17}) {
    const auto records = reader.read_records(position);
    ASSERT_OK(records);
    EXPECT_EQ(records->at(0).DebugString(),
              intact_reader.read_local_records(position)->at(0).DebugString());
  }
}

TEST_F(ArchiverStepTest, ChunksThatWereGivenUpDoNotStandForAPartlyTrimmedBlock) {
  lost_log.upload_images(200, 3);
  lost_log.upload_images(100, 9);
  ASSERT_OK(lost_log.run_archiver());
  log.upload_images(200, 3);
  log.status.term = 1'000'001;
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.upload_images(300, 9);
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.applied_index + 1;
  for (const LogPosition position : {12, 15, 18})
    EXPECT_EQ(log.read_image_id(position).value_or(0), 300) << position;
}

TEST_F(ArchiverStepTest, ReadErrorInAPartlyTrimmedBlockDoesNotCountItAsArchived) {
  lost_log.upload_images(200, 3);
  lost_log.upload_images(100, 9);
  ASSERT_OK(lost_log.run_archiver());
  log.upload_images(200, 3);
  log.status.term = 1'000'001;
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.upload_images(300, 9);
  log.unreadable_index = log.status.first_index;
  ASSERT_OK(log.run_archiver());
  EXPECT_LT(log.trim_index, log.status.first_index);
  EXPECT_GT(log.archiver->get_archived_position(), 20);
  log.unreadable_index = 0;
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.applied_index + 1;
  for (const LogPosition position : {12, 15, 18})
    EXPECT_EQ(log.read_image_id(position).value_or(0), 300) << position;
}

TEST_F(ArchiverStepTest, TrimmingPassesAnArchivedPartialBlockThatStaysUnreadable) {
  log.upload_images(200, 18);
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.unreadable_index = log.status.first_index;
  log.trim_index = 0;
  log.restart_archiver();
  ASSERT_OK(log.run_archiver());
  EXPECT_GE(log.trim_index, 4 * kBlockEntryCount);
}

// No local entry holds position 9, so trimming would lose nothing.
TEST_F(ArchiverStepTest, TrimmingPassesACorruptFirstEntryAfterALostChunk) {
  log.upload_images(200, 18);
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.unreadable_index = log.status.first_index;
  const ChunkRange range = log.archive.list_chunks_at(9).at(0);
  ASSERT_EQ(range.last_position, 11);
  ASSERT_OK(log.archive.delete_chunk(range));
  log.restart_archiver();
  ASSERT_OK(log.run_archiver());
  EXPECT_GE(log.trim_index, 4 * kBlockEntryCount);
}

// The entry may become readable again, and is the only copy of position 12.
TEST_F(ArchiverStepTest, TrimmingWaitsForTheRecordOfACorruptFirstEntry) {
  log.upload_images(200, 18);
  const RecordReader reader(log.get_state_machine().get_index(), log, log.archive);
  for (const LogPosition position : {0, 14, 20, 32, 44}) {
    pb::RecordList chunk;
    const auto records = reader.read_local_records(position).value();
    chunk.mutable_records()->Add(records.begin(), records.end());
    ASSERT_OK(log.archive.write_chunk(chunk));
  }
  log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
  log.unreadable_index = log.status.first_index;
  log.restart_archiver();
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.trim_index, 0);
}

// Entry 10 holds the positions 24 to 26, in the middle of the third block.
class UnreadableEntryTest : public ArchiverStepTest {
 protected:
  static constexpr EntryIndex kIndex = 10;

  void SetUp() override {
    log.restart_archiver(/*should_trim=*/false);
    log.upload_images(200, 18);
  }

  void corrupt_entry() {
    log.unreadable_index = kIndex;
    log.status.unreadable_entry = {.index = kIndex, .is_lost_on_every_voter = true};
  }
};

TEST_F(UnreadableEntryTest, ArchivedEntryIsAbandonedOnceEveryVoterLacksIt) {
  ASSERT_OK(log.run_archiver());
  corrupt_entry();
  for (const bool is_lost_on_every_voter : {false, true}) {
    log.status.unreadable_entry.is_lost_on_every_voter = is_lost_on_every_voter;
    log.run_archiver().IgnoreError();
    EXPECT_EQ(log.status.first_index, is_lost_on_every_voter ? kIndex + 1 : 1);
  }
  EXPECT_EQ(log.read_image_id(24).value_or(0), 200);
}

TEST_F(UnreadableEntryTest, EarlierChunksAreRepairedBeforeItIsAbandoned) {
  ASSERT_OK(log.run_archiver());
  corrupt_chunk(log.archive.list_chunks_at(12).at(0));
  ASSERT_OK(log.archive.delete_chunk(log.archive.list_chunks_at(3).at(0)));
  corrupt_entry();
  for (int count = 0; count < 3; ++count) log.run_archiver().IgnoreError();
  ASSERT_EQ(log.status.first_index, kIndex + 1);
  for (LogPosition position = 3; position <= 30; position += 3)
    EXPECT_EQ(log.read_image_id(position).value_or(0), 200) << "position=" << position;
}

TEST_F(UnreadableEntryTest, UnarchivedEntryNeedsAnOperatorAndLosesOnlyItsOwnRecord) {
  corrupt_entry();
  EXPECT_THAT(get_message(log.run_archiver()), testing::HasSubstr("kestrel recover-log"));
  EXPECT_EQ(log.status.first_index, 1);
  log.status.unreadable_entry.is_loss_accepted = true;
  log.run_archiver().IgnoreError();
  ASSERT_EQ(log.status.first_index, kIndex + 1);
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_missing_position_count(), 3);
  EXPECT_THAT(log.archive.list_gaps(40), testing::ElementsAre(ChunkRange{26, 23}));
}

TEST_F(ArchiverStepTest, UnreadableEntryOfARejectedCommandNeedsNoOperator) {
  log.restart_archiver(/*should_trim=*/false);
  log.apply_write(make_first_manifest_write());
  log.unreadable_index = log.status.applied_index;
  log.status.unreadable_entry = {.index = log.unreadable_index, .is_lost_on_every_voter = true};
  log.upload_images(200, 18);
  EXPECT_EQ(log.read_image_id(3).value_or(0), 200);
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.status.first_index, log.unreadable_index + 1);
  ASSERT_OK(log.run_archiver());
  EXPECT_THAT(log.archive.list_gaps(40), testing::IsEmpty());
}

// The second block begins with a restored record whose time is later than its entry's. The
// parameter is true if a release before 0.4.0 indexed that block.
class RestoredTimeTest : public ArchiverStepTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    log.upload_images(200, 2);
    pb::LogCommand command;
    *command.mutable_restored_records()->add_records() =
        make_record(make_upload_write(300, 3), {8, 0, 6}, kRestoredTimeMs);
    log.apply_command(command);
    log.upload_images(400, 1);
  }

  void trim_restored_record() {
    if (GetParam()) log.remove_record_checksums();
    log.status.first_index = log.status.max_first_index = kBlockEntryCount + 2;
    log.restart_archiver();
  }

  TimeMs read_time_ms(LogPosition position) {
    const RecordReader reader(log.get_state_machine().get_index(), log, log.archive);
    const auto records = reader.read_records(position - 1);
    return records.ok() ? records->at(0).time_ms() : 0;
  }

  // The archive then lacks the positions 9 to 14, and holds the record after them.
  void archive_and_lose_chunk(int earlier_write_count) {
    ASSERT_OK(log.run_archiver());
    log.upload_images(500, earlier_write_count);
    log.time_ms = kRestoredTimeMs + 1;
    log.upload_images(600, 5);
    const RecordReader reader(log.get_state_machine().get_index(), log, log.archive);
    for (const ChunkRange range : log.archive.list_chunks_at(9))
      ASSERT_OK(log.archive.delete_chunk(range));
    pb::RecordList chunk;
    *chunk.add_records() = reader.read_local_records(14).value().at(0);
    ASSERT_OK(log.archive.write_chunk(chunk));
    trim_restored_record();
  }

  static constexpr TimeMs kRestoredTimeMs = 1500;
};

TEST_P(RestoredTimeTest, PartlyTrimmedBlockKeepsItsTimesAfterTheClockHasCaughtUp) {
  log.time_ms = kRestoredTimeMs + 1;
  log.upload_images(500, 5);
  ASSERT_OK(log.run_archiver());
  trim_restored_record();
  EXPECT_EQ(read_time_ms(12), kRestoredTimeMs);
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.applied_index + 1;
  EXPECT_EQ(read_time_ms(12), kRestoredTimeMs);
  EXPECT_EQ(read_time_ms(15), kRestoredTimeMs + 1);
}

TEST_P(RestoredTimeTest, RecordsAfterALostRestoredRecordAreServedAndArchived) {
  trim_restored_record();
  EXPECT_EQ(read_time_ms(12), kRestoredTimeMs);
  log.upload_images(500, 5);
  ASSERT_OK(log.run_archiver());
  log.status.first_index = log.status.applied_index + 1;
  EXPECT_EQ(read_time_ms(15), kRestoredTimeMs);
}

TEST_P(RestoredTimeTest, LaterChunkShowsTheTimeOfRecordsWhoseChunkIsLost) {
  archive_and_lose_chunk(1);
  EXPECT_EQ(read_time_ms(12), kRestoredTimeMs);
}

INSTANTIATE_TEST_SUITE_P(OfEachRelease, RestoredTimeTest, testing::Bool());

class EarlierReleaseRestoredTimeTest : public RestoredTimeTest {};

// A documented limit of data from before release 0.4.0.
TEST_P(EarlierReleaseRestoredTimeTest, LostChunkHoldsTheOnlyRestoredTime) {
  archive_and_lose_chunk(0);
  EXPECT_LT(read_time_ms(12), kRestoredTimeMs);
}

INSTANTIATE_TEST_SUITE_P(OfThatRelease, EarlierReleaseRestoredTimeTest, testing::Values(true));

TEST_F(ArchiverStepTest, RecordsThatAForcedRecoveryGaveUpAreNotServed) {
  force_recovery();
  log.status.first_index = log.status.applied_index + 1;
  EXPECT_EQ(log.read_image_id(20).status().code(), StatusCode::kDataLoss);
}

TEST(RecordIndexTest, RecordWithoutATermIsIdentifiedByItsChecksum) {
  RecordIndex index;
  const auto make_deletion = [](ImageId id, LogPosition position) {
    return make_record(make_delete_write(id), {position - 1}, 1000);
  };
  for (const LogPosition position : {1, 2}) {
    index.add_entry({position, 1000, "command"}, {position - 1},
                    std::array{make_deletion(position, position)});
  }
  for (const LogPosition position : {1, 2}) {
    EXPECT_TRUE(index.matches_record(make_deletion(position, position)));
    EXPECT_FALSE(index.matches_record(make_deletion(3 - position, position)));
  }
}

// A documented limit. The block is what release 0.3.0 stored for the deletion of image 1.
TEST(RecordIndexTest, LostRecordMatchesTheIndexOfAnEarlierRelease) {
  pb::IndexBlock block;
  block.set_first_entry_index(1);
  block.set_last_entry_index(1);
  block.set_last_position(1);
  block.set_last_time_ms(1000);
  RecordIndex index;
  index.replace_blocks({block}, 0);
  ASSERT_TRUE(index.matches_record(make_record(make_delete_write(1), {}, 1000)));
  const bool is_served = index.matches_record(make_record(make_delete_write(2), {}, 1000));
  EXPECT_TRUE(is_served);
}

// A log that an earlier release indexed and trimmed. A forced recovery gave up the uploads of image
// 100 from position 12 on, and a chunk with them remains.
class EarlierReleaseArchiveTest : public ArchiverStepTest {
 protected:
  void SetUp() override {
    for (ScriptedReplica* replica : {&old_log, &old_lost_log}) replica->upload_images(200, 3);
    old_log.upload_images(200, 9);
    old_lost_log.upload_images(100, 9);
    old_log.remove_record_checksums();
  }

  void write_chunk(ScriptedReplica& replica, ChunkRange range) {
    const RecordReader reader(replica.get_state_machine().get_index(), replica, replica.archive);
    pb::RecordList chunk;
    for (LogPosition position = range.after_position; position < range.last_position;) {
      *chunk.add_records() = reader.read_local_records(position).value().at(0);
      position = chunk.records().rbegin()->last_position();
    }
    ASSERT_OK(replica.archive.write_chunk(chunk));
    ASSERT_OK(old_log.archive.refresh_listing());
  }

  // Returns the position after which a reader from position 1 gets no further record.
  LogPosition read_until_error() {
    old_log.status.first_index = old_log.status.max_first_index = old_log.status.applied_index + 1;
    const RecordReader reader(old_log.get_state_machine().get_index(), old_log, old_log.archive);
    for (LogPosition position = 0;;) {
      const auto records = reader.read_records(position);
      if (!records.ok()) {
        EXPECT_EQ(records.status().code(),
                  position < 38 ? StatusCode::kDataLoss : StatusCode::kUnavailable);
        return position;
      }
      for (const pb::Record& record : *records) {
        EXPECT_THAT(record.write().upload_images().image_ids(),
                    testing::Not(testing::Contains(100)));
      }
      position = records->back().last_position();
    }
  }

  ScriptedReplica old_log{store, kPreviousFeatureLevel};
  ScriptedReplica old_lost_log{store, kPreviousFeatureLevel};
};

TEST_F(EarlierReleaseArchiveTest, ConflictingChunksAreReportedUntilOneIsDeleted) {
  write_chunk(old_lost_log, {20, 0});
  write_chunk(old_log, {38, 0});
  EXPECT_EQ(read_until_error(), 11);
  ASSERT_OK(old_log.archiver->run_step(old_log.now));
  EXPECT_GT(old_log.archiver->get_damaged_chunk_count(), 0);

  ASSERT_OK(store->delete_object(ChunkRange{20, 0}.get_key()));
  EXPECT_EQ(read_until_error(), 38);
  ASSERT_OK(old_log.run_archiver());
  EXPECT_EQ(old_log.archiver->get_damaged_chunk_count(), 0);
}

TEST_F(EarlierReleaseArchiveTest, ConflictWithAChunkThatBeginsLaterEndsTheRead) {
  write_chunk(old_lost_log, {20, 0});
  write_chunk(old_log, {38, 8});
  EXPECT_EQ(read_until_error(), 11);
}

TEST_F(EarlierReleaseArchiveTest, OverlappingChunksThatAgreeAreRead) {
  write_chunk(old_log, {20, 0});
  write_chunk(old_log, {38, 8});
  write_chunk(old_log, {23, 17});
  corrupt_chunk({23, 17});
  EXPECT_EQ(read_until_error(), 38);
}

TEST_F(EarlierReleaseArchiveTest, UntrimmedRecordsResolveAConflict) {
  write_chunk(old_lost_log, {20, 0});
  write_chunk(old_log, {38, 0});
  old_log.status.first_index = old_log.status.max_first_index = kBlockEntryCount + 1;
  ASSERT_OK(old_log.run_archiver());
  EXPECT_EQ(old_log.archiver->get_damaged_chunk_count(), 0);
  EXPECT_EQ(read_until_error(), 38);
}

// A wrong clock gave the first of two forced recoveries the higher term.
TEST_F(ArchiverStepTest, ArchivingPassesAbandonedChunksOfALaterTerm) {
  lost_log.status.term = 2'000'001;
  force_recovery();
  const ChunkRange abandoned_range = lost_log.archive.list_chunks_at(20).at(0);
  EXPECT_OK(log.run_archiver());
  EXPECT_GE(log.archiver->get_archived_position(), 32);
  EXPECT_GT(log.archiver->get_damaged_chunk_count(), 0);
  EXPECT_EQ(log.archive.read_chunk(abandoned_range).value().records(0).term(), 2'000'001);
  log.status.first_index = log.status.applied_index + 1;
  for (LogPosition position = 3; position <= 32; ++position) {
    EXPECT_EQ(log.read_image_id(position).value_or(0), 200) << position;
  }
}

TEST_F(ArchiverStepTest, OnlyTheRecoveredLogReplacesChunks) {
  force_recovery();
  ASSERT_OK(log.run_archiver());
  ASSERT_EQ(read_archived_image_id(3), 200);
  lost_log.restart_archiver();
  lost_log.run_archiver().IgnoreError();
  EXPECT_EQ(read_archived_image_id(3), 200);
  EXPECT_EQ(lost_log.trim_index, 0);
}

TEST_F(ArchiverStepTest, ReplicaWithoutALeaderReplacesNoChunk) {
  force_recovery();
  const ChunkRange range = lost_log.archive.list_chunks_at(1).at(0);
  corrupt_chunk(range);
  lost_log.restart_archiver();
  EXPECT_EQ(lost_log.run_archiver().code(), StatusCode::kUnavailable);
  EXPECT_EQ(log.archive.read_chunk(range).status().code(), StatusCode::kDataLoss);
}

TEST_F(ArchiverStepTest, ArchiveOfAnotherLogStaysUnchanged) {
  force_recovery();
  log.status.log_id = 2;
  EXPECT_EQ(log.run_archiver().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(read_archived_image_id(3), 100);
}

TEST_F(ArchiverStepTest, ArchivingPassesADamagedChunkThatIsPartlyTrimmed) {
  corrupt_chunk(archive_and_trim_first_block());
  const LogPosition position = log.archiver->get_archived_position();
  log.restart_archiver();
  log.upload_images(300, 12);
  EXPECT_OK(log.run_archiver());
  EXPECT_GT(log.archiver->get_archived_position(), position);
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 1);
}

TEST_F(ArchiverStepTest, ChunkThatStaysUnreadableIsRewrittenOncePerScrubInterval) {
  log.upload_images(200, 12);
  ASSERT_TRUE(log.archiver->run_step(log.now).value());
  const Path path = directory.get_path() / log.archive.list_chunks_at(1).at(0).get_key();
  for (const bool is_first_failure : {true, false}) {
    std::filesystem::remove(path);
    ASSERT_EQ(::mknod(path.c_str(), S_IFSOCK | 0600, 0), 0);
    EXPECT_EQ(log.archiver->run_step(log.now).ok(), is_first_failure);
    EXPECT_EQ(std::filesystem::is_regular_file(path), is_first_failure);
  }
  EXPECT_OK(log.run_archiver());
  EXPECT_TRUE(std::filesystem::is_regular_file(path));
}

TEST_F(ArchiverStepTest, UnreadableChunksAreReplacedOrReported) {
  const ChunkRange trimmed_range = archive_and_trim_first_block();
  const ChunkRange untrimmed_range = *log.archive.find_next_chunk(trimmed_range);
  for (const ChunkRange range : {trimmed_range, untrimmed_range}) {
    const Path path = directory.get_path() / range.get_key();
    std::filesystem::remove(path);
    ASSERT_EQ(::mknod(path.c_str(), S_IFSOCK | 0600, 0), 0);  // Opening it fails with ENXIO.
  }
  log.restart_archiver();
  EXPECT_OK(log.run_archiver());
  EXPECT_OK(log.archive.read_chunk(untrimmed_range));
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 1);
}

TEST_F(ArchiverStepTest, FollowerReportsADamagedChunkFromItsFirstReadUntilItsRepair) {
  const ChunkRange range = archive_and_trim_first_block();
  // A backup's chunks have other ranges.
  pb::RecordList copy = log.archive.read_chunk(range).value();
  copy.MergeFrom(log.archive.read_chunk(*log.archive.find_next_chunk(range)).value());
  corrupt_chunk(range);
  log.status.is_leader = false;
  EXPECT_EQ(log.read_image_id(8).status().code(), StatusCode::kDataLoss);
  ASSERT_OK(log.archiver->run_step(log.now));
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 1);

  ASSERT_OK(archive::Archive(store).write_chunk(copy));
  EXPECT_EQ(log.read_image_id(8).value_or(0), 200);
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 0);
  EXPECT_OK(log.archive.read_chunk(range));
}

TEST_F(ArchiverStepTest, RecordWithACorruptEntryAndChunkIsReportedUntilTheEntryIsRepaired) {
  log.restart_archiver(/*should_trim=*/false);
  log.upload_images(200, 6);
  ASSERT_OK(log.run_archiver());
  const ChunkRange range = log.archive.list_chunks_at(8).at(0);
  corrupt_chunk(range);
  log.are_entries_corrupt = true;
  EXPECT_EQ(log.read_image_id(8).status().code(), StatusCode::kDataLoss);
  log.archiver->run_step(log.now).IgnoreError();
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 1);

  log.are_entries_corrupt = false;
  log.status.is_leader = false;
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 0);
  EXPECT_OK(log.archive.read_chunk(range));
}

TEST_F(ArchiverStepTest, FormerLeaderStopsReportingAChunkThatIsCopiedBack) {
  const ChunkRange range = archive_and_trim_first_block();
  const std::string bytes = store->get_object(range.get_key()).value();
  corrupt_chunk(range);
  ASSERT_OK(log.run_archiver());
  ASSERT_EQ(log.archiver->get_damaged_chunk_count(), 1);
  log.status.is_leader = false;
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 1);
  ASSERT_OK(store->put_object(range.get_key(), bytes));
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 0);
}

TEST_F(ArchiverStepTest, ScrubberRewritesATrimmedChunkThatAReadHasCached) {
  const ChunkRange range = archive_and_trim_first_block();
  const std::string bytes = store->get_object(range.get_key()).value();
  ASSERT_OK(log.read_image_id(8));
  corrupt_chunk(range);
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 0);
  EXPECT_EQ(store->get_object(range.get_key()).value(), bytes);
}

TEST_F(ArchiverStepTest, StalledArchiveReadsDelayNoLocalRead) {
  const Path chunk_path = directory.get_path() / archive_and_trim_first_block().get_key();
  std::filesystem::remove(chunk_path);
  ASSERT_EQ(::mkfifo(chunk_path.c_str(), 0600), 0);  // Opening it blocks until it has a writer.
  pb::LogCommand command;
  command.mutable_open_log();
  log.apply_command(command);

  File chunk_writer;
  rpc::EventLoop loop;
  TailCache empty_cache(loop, 0);
  empty_cache.add_records({}, 100);
  const rpc::Credentials credentials = make_test_credentials();
  rpc::Server server({&loop}, credentials);
  const ReadService service(server, log, log.get_state_machine(), empty_cache,
                            {log.get_state_machine().get_index(), log, log.archive});
  const std::string host = get_loopback_host();
  rpc::Channel channel(loop, credentials,
                       fmt::format("{}:{}", host, server.listen(host + ":0").value()));
  const Deadline deadline = make_deadline(std::chrono::seconds(30));
  pb::ReadRecordsRequest request;
  request.set_feature_level(kFeatureLevel);
  for (int count = 0; count < 16; ++count) {
    channel.call(log_methods::kReadRecords, request, deadline, [](const auto&) {});
  }
  request.set_after_position(20);
  EXPECT_OK(channel.call_and_wait(log_methods::kReadRecords, request, deadline));

  // A follower verifies the last trimmed record.
  request.set_after_position(7);
  request.set_omits_writes(true);
  const auto response = channel.call_and_wait(log_methods::kReadRecords, request, deadline);
  pb::Record expected;
  expected.set_last_position(8);
  expected.set_time_ms(1000);
  expected.set_term(1);
  EXPECT_THAT(response.value_or(pb::ReadRecordsResponse()).records(),
              testing::ElementsAre(expected.SerializeAsString()));
  chunk_writer = File::open(chunk_path, O_RDWR).value();
}

}  // namespace
}  // namespace kestrel::log
