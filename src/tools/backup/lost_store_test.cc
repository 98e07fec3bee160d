// The log's writers of the tail and of checkpoints, step by step, and what their store restores.
#include "tools/backup/lost_store.h"

#include "cluster/archive/checkpoint_needs.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/update.h"
#include "roles/log/archive/checkpoint_writer.h"
#include "support/file_corruption.h"
#include "support/scripted_replica.h"
#include "support/temporary_directory.h"
#include "tools/backup/backup_continuation.h"

namespace kestrel::backup {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Begins with the positions 1 and 2, of term 1.
struct ScriptedLeader {
  explicit ScriptedLeader(const std::shared_ptr<store::ObjectStore>& store,
                          std::uint32_t feature_level = kFeatureLevel)
      : log(store, feature_level),
        tail_writer({}, log.get_state_machine(), log, store, log.archive, *log.archiver),
        checkpoint_writer(
            {}, log.get_state_machine(),
            [this] { return log.get_state_machine().capture_checkpoint(); }, log, store,
            tail_writer) {
    pb::LogCommand command;
    command.mutable_open_log();
    log.apply_command(command);
  }

  Status write_tail(Clock::duration delay = 2s) {
    log.now += delay;
    Result<bool> has_work = true;
    while (has_work.value_or(false)) has_work = tail_writer.run_step(log.now);
    return has_work.status();
  }

  Status write_checkpoint(Clock::duration delay = 1min) {
    log.now += delay;
    return checkpoint_writer.run_step(log.now);
  }

  // Each write takes 3 positions, and gets a tail object of its own.
  void upload_and_flush(ImageId image_id, int write_count = 1) {
    for (; write_count > 0; --write_count) {
      log.upload_images(image_id, 1);
      ASSERT_OK(write_tail());
    }
  }

  // Allocates an ID, so that the manifest has other needs.
  void update_manifest(const std::function<void(pb::Manifest&)>& edit = [](auto&) {}) {
    const pb::Manifest current = *log.get_state_machine().get_summary().state.manifest;
    pb::Manifest next = current;
    next.set_last_id(current.last_id() + 1);
    edit(next);
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(current, next);
    log.apply_write(write);
  }

  log::ScriptedReplica log;
  log::TailWriter tail_writer;
  log::CheckpointWriter checkpoint_writer;
};

class LostStoreTest : public testing::Test {
 protected:
  std::vector<Path> list_files(const char* prefix) {
    const auto objects = store->list_objects(prefix).value();
    std::vector<Path> paths;
    paths.reserve(objects.size());
    for (const auto& object : objects) paths.push_back(directory.get_path() / object.key);
    return paths;
  }

  void remove_files(const char* prefix) {
    std::filesystem::remove_all(directory.get_path() / prefix);
  }

  // Returns the first image of each upload that a restore would copy.
  Result<std::vector<ImageId>> restore_image_ids(std::optional<LogPosition> max_position = {}) {
    ASSIGN_OR_RETURN(const auto lost, LostStore::open(store, max_position));
    const TemporaryDirectory target_directory;
    archive::Archive target(*store::open_object_store({.url = target_directory.get_path()}));
    RETURN_IF_ERROR(lost->copy_recent_records(target, 2, absl::OkStatus));
    RETURN_IF_ERROR(lost->copy_history(target, 2));
    std::vector<ImageId> image_ids;
    for (LogPosition position = lost->get_manifest().expired_position();
         position < lost->get_position();) {
      ASSIGN_OR_RETURN(const auto chunk, target.load_chunk_at(position + 1));
      for (const pb::Record& record : chunk->records()) {
        if (record.write().has_upload_images())
          image_ids.push_back(record.write().upload_images().image_ids(0));
        position = record.last_position();
      }
    }
    return image_ids;
  }

  LogPosition find_checkpoint_position() {
    return LostStore::open(store).value()->make_descriptor().checkpoint().history().last_position();
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  ScriptedLeader leader{store};
};

TEST_F(LostStoreTest, WritesAreStoredEveryTwoSecondsAndAnIdleLogStoresNothing) {
  leader.upload_and_flush(100);
  leader.log.upload_images(200, 1);
  ASSERT_OK(leader.write_tail(1s));
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100));
  for (int count = 0; count < 5; ++count) ASSERT_OK(leader.write_tail(1s));
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 200));
  EXPECT_THAT(list_files(archive::kTailKeyPrefix), SizeIs(2));
}

TEST_F(LostStoreTest, EarlierFeatureLevelStoresNoTailAndKeepsNoGarbage) {
  ScriptedLeader earlier(store, manifest::kCheckpointLevel - 1);
  earlier.upload_and_flush(100);
  ASSERT_OK(earlier.write_checkpoint());
  EXPECT_THAT(list_files("log/"), IsEmpty());
  EXPECT_THAT(get_message(restore_image_ids().status()), HasSubstr("restore a backup"));
  pb::ManifestResponse response;
  response.mutable_manifest()->set_last_id(7);
  EXPECT_EQ(archive::add_checkpoint_needs(response).last_id(), 7);
  response.mutable_manifest()->set_feature_level(manifest::kCheckpointLevel);
  EXPECT_EQ(archive::add_checkpoint_needs(response).last_id(), 0);
}

TEST_F(LostStoreTest, TailObjectsAreDeletedOnlyOnceTheirChunkReadsBack) {
  leader.upload_and_flush(100, 4);
  ASSERT_OK(leader.log.run_archiver());
  flip_file_byte(list_files(archive::kChunkKeyPrefix).at(0), 20);
  ASSERT_OK(leader.write_tail());
  EXPECT_THAT(list_files(archive::kTailKeyPrefix), SizeIs(4));
  EXPECT_THAT(restore_image_ids().value(), SizeIs(4));
  ASSERT_OK(leader.log.run_archiver());
  ASSERT_OK(leader.write_tail(10s));
  EXPECT_THAT(list_files(archive::kTailKeyPrefix), SizeIs(1));
  EXPECT_THAT(restore_image_ids().value(), SizeIs(4));
}

TEST_F(LostStoreTest, OldTailObjectsBecomeAChunkButTheHeadStays) {
  leader.upload_and_flush(100, 2);
  ASSERT_OK(leader.log.run_archiver());
  ASSERT_THAT(list_files(archive::kChunkKeyPrefix), IsEmpty());
  ASSERT_OK(leader.write_tail(10min));
  ASSERT_OK(leader.log.run_archiver());
  ASSERT_OK(leader.write_tail());
  EXPECT_THAT(list_files(archive::kChunkKeyPrefix), SizeIs(1));
  EXPECT_THAT(list_files(archive::kTailKeyPrefix), SizeIs(1));
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 100));
}

TEST_F(LostStoreTest, ReaderFollowsTailObjectsIntoTheirChunk) {
  leader.upload_and_flush(100, 4);
  const auto records = StoredRecords::open(store, std::nullopt).value();
  ASSERT_OK(leader.log.run_archiver());
  ASSERT_OK(leader.write_tail());
  ASSERT_THAT(list_files(archive::kTailKeyPrefix), SizeIs(1));
  int record_count = 0;
  ASSERT_OK(records->visit_records({records->get_position(), 0}, [&](const pb::Record&) {
    ++record_count;
    return Status();
  }));
  EXPECT_EQ(record_count, 6);
}

TEST_F(LostStoreTest, RecordsThatAForcedRecoveryGaveUpAreNotRestored) {
  leader.upload_and_flush(100, 2);
  ASSERT_OK(leader.write_checkpoint());
  leader.log.upload_images(100, 2);
  ASSERT_OK(leader.log.run_archiver());
  leader.upload_and_flush(100);

  ScriptedLeader successor(store);
  ASSERT_OK(successor.log.archive.refresh_listing());
  successor.log.upload_images(100, 1);
  successor.log.status.term = 1000;
  successor.log.upload_images(200, 4);
  successor.upload_and_flush(300);
  ASSERT_OK(successor.write_tail(10s));
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 200, 200, 200, 200, 300));
  EXPECT_EQ(find_checkpoint_position(), 0);
  ASSERT_OK(successor.write_checkpoint());
  EXPECT_EQ(find_checkpoint_position(), 20);
}

TEST_F(LostStoreTest, DeposedLeaderDeletesNothingOfItsSuccessor) {
  leader.upload_and_flush(100);
  ScriptedLeader successor(store);
  successor.log.upload_images(100, 1);
  successor.log.status.term = 1000;
  successor.upload_and_flush(200);
  ASSERT_OK(successor.write_checkpoint());

  // The abandoned log archives its own records at those positions, and learns the successor's keys.
  leader.log.status.is_leader = false;
  ASSERT_OK(leader.write_tail());
  leader.log.status.is_leader = true;
  leader.log.upload_images(300, 6);
  ASSERT_OK(leader.log.run_archiver());
  for (int count = 0; count < 3; ++count) leader.upload_and_flush(300);
  ASSERT_OK(leader.write_checkpoint());
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 200));
  EXPECT_EQ(find_checkpoint_position(), 8);
}

TEST_F(LostStoreTest, CheckpointCountsOnlyInItsTermAndOnceTheHeadHasReachedIt) {
  leader.upload_and_flush(100);
  ASSERT_OK(leader.write_checkpoint());
  const std::uint64_t last_id = leader.checkpoint_writer.get_needs().value().last_id();
  leader.update_manifest();
  ASSERT_OK(leader.write_checkpoint(2s));
  EXPECT_EQ(leader.checkpoint_writer.get_needs().value().last_id(), last_id);
  EXPECT_EQ(find_checkpoint_position(), 5);
  ASSERT_OK(leader.write_tail());
  ASSERT_OK(leader.write_checkpoint(0s));
  EXPECT_EQ(leader.checkpoint_writer.get_needs().value().last_id(), last_id + 1);
  EXPECT_EQ(find_checkpoint_position(), 6);
  EXPECT_THAT(archive::list_checkpoint_keys(*store).value(), SizeIs(1));
  ++leader.log.status.term;
  EXPECT_FALSE(leader.checkpoint_writer.get_needs());
}

TEST_F(LostStoreTest, DamagedCheckpointIsPassedOverAndWrittenAgain) {
  leader.upload_and_flush(100);
  for (const int index : {0, 1}) {
    ASSERT_OK(leader.write_checkpoint());
    ASSERT_EQ(find_checkpoint_position(), 5);
    flip_file_byte(list_files(archive::kCheckpointKeyPrefix).at(index), 20);
    EXPECT_EQ(find_checkpoint_position(), 0);
    EXPECT_THAT(restore_image_ids().value(), ElementsAre(100));
    EXPECT_TRUE(absl::IsDataLoss(leader.write_checkpoint()));
    EXPECT_FALSE(leader.checkpoint_writer.get_needs());
  }
}

TEST_F(LostStoreTest, DamagedRecordsAreGivenUpOnlyOnRequest) {
  for (const ImageId image_id : {100, 200, 300}) leader.upload_and_flush(image_id);
  const std::vector<Path> paths = list_files(archive::kTailKeyPrefix);
  flip_file_byte(paths.at(2), 20);
  EXPECT_THAT(get_message(restore_image_ids().status()), HasSubstr("--to-position 8"));
  EXPECT_THAT(restore_image_ids(8).value(), ElementsAre(100, 200));
  flip_file_byte(paths.at(2), 20);
  std::filesystem::remove(paths.at(1));
  EXPECT_THAT(get_message(restore_image_ids().status()), HasSubstr("--to-position 5"));
  EXPECT_THAT(restore_image_ids(5).value(), ElementsAre(100));
}

TEST_F(LostStoreTest, PositionIsRoundedDownToTheEndOfARecord) {
  for (const ImageId image_id : {100, 200}) leader.upload_and_flush(image_id);
  ASSERT_OK(leader.write_checkpoint());
  EXPECT_THAT(restore_image_ids(7).value(), ElementsAre(100));
  for (const LogPosition position : {0, 9})
    EXPECT_TRUE(absl::IsOutOfRange(restore_image_ids(position).status())) << position;
}

TEST_F(LostStoreTest, GapInTheRecordsThatSearchNodesReplayFailsTheRestore) {
  leader.upload_and_flush(100, 3);
  ASSERT_OK(leader.write_checkpoint());
  std::filesystem::remove(list_files(archive::kTailKeyPrefix).at(1));
  const TemporaryDirectory target_directory;
  archive::Archive target(*store::open_object_store({.url = target_directory.get_path()}));
  const auto lost = LostStore::open(store).value();
  for (const Status& status :
       {lost->copy_recent_records(target, 1, absl::OkStatus), lost->copy_history(target, 1)}) {
    EXPECT_THAT(get_message(status), HasSubstr("positions 6 to 8"));
  }
}

TEST_F(LostStoreTest, LostRecordThatOnlyBuildersReadPreventsNeitherTheHeadNorTheStart) {
  leader.log.upload_images(100, 6);
  leader.update_manifest([](pb::Manifest& next) {
    pb::Segment& snapshot = *next.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
    snapshot.set_id(next.last_id());
    snapshot.set_through_position(20);
    snapshot.set_reflected_position(20);
    snapshot.add_row_sets()->set_reflected_position(0);
  });
  leader.log.unreadable_index = 1;
  leader.upload_and_flush(200);
  ASSERT_OK(leader.write_checkpoint());
  const TemporaryDirectory target_directory;
  archive::Archive target(*store::open_object_store({.url = target_directory.get_path()}));
  const auto lost = LostStore::open(store).value();
  EXPECT_OK(lost->copy_recent_records(target, 1, absl::OkStatus));
  EXPECT_THAT(get_message(lost->copy_history(target, 1)), HasSubstr("positions 1 to 20"));
}

TEST_F(LostStoreTest, NextLeaderWritesTheRecordsOfADamagedHeadAgain) {
  leader.upload_and_flush(100, 2);
  flip_file_byte(list_files(archive::kTailKeyPrefix).at(1), 20);
  ++leader.log.status.term;
  leader.upload_and_flush(200);
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 100, 200));
}

TEST_F(LostStoreTest, StoreThatHasLostTheHeadGetsItsRecordsAgain) {
  leader.upload_and_flush(100, 2);
  remove_files(archive::kTailKeyPrefix);
  leader.log.upload_images(200, 1);
  EXPECT_THAT(get_message(leader.write_tail()), HasSubstr("has lost key="));
  ASSERT_OK(leader.write_tail());
  EXPECT_THAT(restore_image_ids().value(), ElementsAre(100, 100, 200));
}

TEST_F(LostStoreTest, BackupIsContinuedOnlyByItsOwnHistory) {
  const TemporaryDirectory backup_directory;
  archive::Archive backup_archive(*store::open_object_store({.url = backup_directory.get_path()}));
  leader.upload_and_flush(100);
  pb::BackupDescriptor descriptor;
  descriptor.set_position(5);
  pb::RecordList chunk;
  *chunk.mutable_records() =
      archive::read_tail_object(*store, *archive::list_tail_keys(*store)->begin())->records();
  *descriptor.add_objects() = backup_archive.write_chunk(chunk).value();
  const auto find_end_position = [&](RestorePoint point) -> Result<LogPosition> {
    ASSIGN_OR_RETURN(const auto continuation, BackupContinuation::open(backup_archive.get_store(),
                                                                       descriptor, store, point));
    return continuation->get_descriptor().position();
  };
  for (const TimeMs time_ms : {1100, 1200}) {
    leader.log.time_ms = time_ms;
    leader.upload_and_flush(200);
  }
  EXPECT_EQ(find_end_position({}).value(), 11);
  EXPECT_EQ(find_end_position({.max_position = 10}).value(), 8);
  EXPECT_EQ(find_end_position({.max_time_ms = 1100}).value(), 8);
  EXPECT_EQ(find_end_position({.max_time_ms = 1099}).value(), 5);
  // The store lacks this write, which has the time of its last record.
  leader.log.upload_images(300, 1);
  for (const TimeMs time_ms : {1200, 5000}) {
    EXPECT_THAT(get_message(find_end_position({.max_time_ms = time_ms}).status()),
                HasSubstr("time=1970-01-01T00:00:01.200Z: use --to-position 11"));
  }
  // It also lacks the records of a later backup.
  descriptor.set_position(14);
  EXPECT_EQ(find_end_position({}).value(), 14);
  EXPECT_THAT(get_message(find_end_position({.max_time_ms = 5000}).status()),
              HasSubstr("use --to-position 14"));
  descriptor.set_position(5);

  ScriptedLeader successor(store);
  successor.log.status.term = 1000;
  successor.upload_and_flush(300, 2);
  EXPECT_THAT(get_message(find_end_position({}).status()),
              HasSubstr("has given up the backup's record"));
}

// Has chunks for 12 uploads, the first 6 of which a snapshot reflects. A checkpoint counts.
class ExpiredStoreTest : public LostStoreTest {
 protected:
  static constexpr LogPosition kExpiredPosition = 20;

  ExpiredStoreTest() {
    leader.upload_and_flush(100, 6);
    leader.update_manifest([](pb::Manifest& next) {
      pb::Segment& snapshot = *next.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
      snapshot.set_id(next.last_id());
      snapshot.set_through_position(kExpiredPosition);
      snapshot.set_reflected_position(kExpiredPosition);
    });
    leader.upload_and_flush(200, 6);
    EXPECT_OK(leader.log.run_archiver());
    EXPECT_OK(leader.write_checkpoint());
    leader.update_manifest([](pb::Manifest& next) { next.set_expired_position(kExpiredPosition); });
  }

  bool has_first_chunk() { return !list_files("log/chunks/00000000000000000001-").empty(); }
};

TEST_F(ExpiredStoreTest, ChunksAreDeletedOnceACheckpointWithTheirExpiryCounts) {
  ASSERT_OK(leader.write_checkpoint());
  EXPECT_THAT(restore_image_ids().value(), SizeIs(12));
  ASSERT_OK(leader.write_tail());
  ASSERT_OK(leader.write_checkpoint(0s));
  ASSERT_OK(leader.log.run_archiver());
  EXPECT_FALSE(has_first_chunk());
  EXPECT_EQ(leader.log.archiver->get_missing_position_count(), 0);
  EXPECT_THAT(restore_image_ids().value(), testing::Each(200));
  EXPECT_THAT(restore_image_ids().value(), SizeIs(6));
  EXPECT_THAT(get_message(restore_image_ids(kExpiredPosition).status()),
              HasSubstr("only the positions from 40 on"));
  flip_file_byte(list_files(archive::kCheckpointKeyPrefix).at(1), 20);
  EXPECT_THAT(get_message(restore_image_ids().status()), HasSubstr("restore a backup"));
}

TEST_F(ExpiredStoreTest, LeaderWithoutAQuorumDeletesNoChunk) {
  leader.log.has_leader = false;
  ASSERT_OK(leader.write_tail());
  ASSERT_OK(leader.write_checkpoint());
  EXPECT_TRUE(has_first_chunk());
  leader.log.has_leader = true;
  ASSERT_OK(leader.write_checkpoint(0s));
  EXPECT_FALSE(has_first_chunk());
}

TEST_F(ExpiredStoreTest, LaggingReplicaNeitherReportsNorArchivesExpiredRecords) {
  ASSERT_OK(leader.write_tail());
  ASSERT_OK(leader.write_checkpoint());
  log::ScriptedReplica follower(store);
  follower.upload_images(100, 6);
  follower.status.is_leader = false;
  follower.status.first_index = follower.status.max_first_index = 5;
  EXPECT_THAT(get_message(follower.run_archiver()), HasSubstr("has expired"));
  EXPECT_EQ(follower.archiver->get_missing_position_count(), 0);
  EXPECT_FALSE(has_first_chunk());
}

TEST_F(LostStoreTest, OutdatedCopyOfTheStoreIsLeftUnchanged) {
  leader.upload_and_flush(100);
  ASSERT_OK(leader.write_checkpoint());
  const std::vector<Path> expected_paths = list_files("log/");
  leader.log.status.min_marker_entry = {1, 1};
  leader.update_manifest();
  EXPECT_THAT(get_message(leader.write_checkpoint()), HasSubstr("outdated copy"));
  EXPECT_THAT(get_message(leader.write_tail()), HasSubstr("outdated copy"));
  EXPECT_EQ(list_files("log/"), expected_paths);
}

}  // namespace
}  // namespace kestrel::backup
