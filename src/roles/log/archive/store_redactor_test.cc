#include "roles/log/archive/store_redactor.h"

#include "cluster/manifest/update.h"
#include "support/file_corruption.h"
#include "support/intercepted_store.h"
#include "support/scripted_replica.h"
#include "support/temporary_directory.h"

namespace kestrel::log {
namespace {

using testing::HasSubstr;

// Erases image 200, which is in every upload beside the images 201 and 202.
class StoreRedactorTest : public testing::Test {
 protected:
  explicit StoreRedactorTest(std::uint32_t first_feature_level = kFeatureLevel)
      : log(store, first_feature_level) {
    log.upload_images(200, 6);
    EXPECT_OK(log.run_archiver());
    pb::LogCommand opening;
    opening.mutable_open_log();
    log.apply_command(opening);
    edit_manifest([](pb::Manifest& next) { next.set_feature_level(kFeatureLevel); });
    chunk_key = log.archive.list_chunks_at(3).at(0).get_key();
  }

  void edit_manifest(const std::function<void(pb::Manifest&)>& edit) {
    const auto current = log.get_state_machine().get_summary().state.manifest;
    pb::Manifest next = *current;
    edit(next);
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(*current, next);
    log.apply_write(write);
  }

  void erase_image() {
    pb::Write write;
    write.mutable_erase()->add_image_ids(200);
    log.apply_write(write);
    erased_position = log.get_state_machine().get_summary().state.position;
    edit_manifest([&](pb::Manifest& next) {
      next.mutable_erasure()->set_rebuilt_position(erased_position);
      next.mutable_erasure()->set_purged_position(erased_position);
    });
  }

  pb::ErasureReport run_redactor() {
    for (int step = 0; step < 3; ++step) {
      log.now += std::chrono::minutes(1);
      tail_writer.run_step(log.now).IgnoreError();
      checkpoint_writer.run_step(log.now).IgnoreError();
      redactor.run_step(log.now);
    }
    return redactor.get_report();
  }

  bool holds_vector(const std::string& key, ImageId image_id) const {
    const std::string vector(sizeof(HalfVector), static_cast<char>(image_id));
    return store->get_object(key).value_or("").find(vector) != std::string::npos;
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  ScriptedReplica log;
  const LogStateMachine& machine = log.get_state_machine();
  TailWriter tail_writer{{}, machine, log, store, log.archive, *log.archiver};
  CheckpointWriter checkpoint_writer{{},  machine, [this] { return machine.capture_checkpoint(); },
                                     log, store,   tail_writer};
  StoreRedactor redactor{machine, log, store, log.archive, *log.archiver, checkpoint_writer};
  std::string chunk_key;
  LogPosition erased_position = 0;
};

TEST_F(StoreRedactorTest, ChunksAndTemporaryFilesLoseOnlyTheErasedVector) {
  const std::string temporary_key = chunk_key + ".0123456789abcdef.tmp";
  ASSERT_OK(store->put_object(temporary_key, *store->get_object(chunk_key)));
  erase_image();
  EXPECT_EQ(run_redactor().position(), erased_position);
  EXPECT_FALSE(holds_vector(chunk_key, 200));
  EXPECT_TRUE(holds_vector(chunk_key, 201));
  EXPECT_TRUE(absl::IsNotFound(store->get_object(temporary_key).status()));
}

TEST_F(StoreRedactorTest, ReplicaThatLacksTheErasureLeavesARedactedChunk) {
  ScriptedReplica follower(store);
  follower.upload_images(200, 6);
  erase_image();
  run_redactor();
  ASSERT_OK(follower.run_archiver());
  EXPECT_GT(follower.trim_index, 0);
  EXPECT_FALSE(holds_vector(chunk_key, 200));
}

TEST_F(StoreRedactorTest, LeaderWithoutAMajorityChangesNothing) {
  erase_image();
  log.has_leader = false;
  EXPECT_EQ(run_redactor().position(), 0);
  EXPECT_TRUE(holds_vector(chunk_key, 200));
}

TEST_F(StoreRedactorTest, ChunkOfAnotherHistoryIsReportedAndKept) {
  pb::RecordList chunk;
  *chunk.add_records() = make_record(make_upload_write(200, 1), {.position = 2}, 1000);
  chunk.mutable_records(0)->set_term(7);
  const std::string key = log.archive.write_chunk(chunk)->key();
  erase_image();
  const pb::ErasureReport report = run_redactor();
  EXPECT_EQ(report.position(), 0);
  EXPECT_THAT(report.remaining(), HasSubstr(key));
  EXPECT_TRUE(holds_vector(key, 200));
  EXPECT_FALSE(holds_vector(chunk_key, 200));
  ASSERT_OK(store->delete_object(key));
  EXPECT_EQ(run_redactor().position(), erased_position);
}

TEST_F(StoreRedactorTest, OnlyCopyOfTrimmedRecordsIsReportedAndKept) {
  const std::string temporary_key = chunk_key + ".0123456789abcdef.tmp";
  erase_image();
  ASSERT_OK(tail_writer.run_step(log.now));
  std::filesystem::rename(directory.get_path() / chunk_key, directory.get_path() / temporary_key);
  log.status.first_index = 2 * kBlockEntryCount + 1;
  EXPECT_THAT(run_redactor().remaining(), HasSubstr("only copy"));
  EXPECT_TRUE(holds_vector(temporary_key, 201));
}

TEST_F(StoreRedactorTest, CopyRepairsAChunkWhoseRewriteWasDamaged) {
  const pb::RecordList chunk = *log.archive.read_chunk(*archive::parse_chunk_key(chunk_key));
  // The process ends at its write of the chunk, which the store damages.
  archive::Archive interrupted(std::make_shared<InterceptedStore>(store, chunk_key, [&] {
    flip_file_byte(directory.get_path() / chunk_key, 99);
    throw std::runtime_error("crash");
  }));
  ASSERT_THROW(interrupted.rewrite_chunk(chunk).IgnoreError(), std::runtime_error);
  ASSERT_OK(log.archive.finish_rewrites());
  EXPECT_OK(log.archive.read_chunk(archive::get_range(chunk)));
  EXPECT_THAT(*store->list_objects(archive::kRewrittenChunkKeyPrefix), testing::IsEmpty());
}

// The index identifies the records of earlier releases by their checksums.
class UpgradedStoreRedactorTest : public StoreRedactorTest {
 protected:
  UpgradedStoreRedactorTest() : StoreRedactorTest(/*first_feature_level=*/2) {}
};

TEST_F(UpgradedStoreRedactorTest, RedactedRecordsWithoutATermAreServed) {
  erase_image();
  EXPECT_EQ(run_redactor().position(), erased_position);
  EXPECT_FALSE(holds_vector(chunk_key, 200));
  log.status.first_index = log.status.max_first_index = 2 * kBlockEntryCount + 1;
  EXPECT_EQ(log.read_image_id(3).value(), 200);
  ASSERT_OK(log.run_archiver());
  EXPECT_EQ(log.archiver->get_damaged_chunk_count(), 0);
}

}  // namespace
}  // namespace kestrel::log
