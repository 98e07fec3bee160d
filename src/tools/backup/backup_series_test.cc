#include "tools/backup/backup_series.h"

#include <gmock/gmock.h>

#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "support/intercepted_store.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"
#include "tools/backup/backup.h"
#include "tools/backup/log_objects.h"
#include "tools/backup/restore.h"

namespace kestrel::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class BackupSeriesTest : public testing::Test {
 protected:
  BackupSeriesTest() {
    cluster.context.cluster.nodes.resize(1);
    cluster.context.cluster.initial_log_members.resize(1);
  }

  void start_log() {
    cluster.start_nodes({0});
    cluster.commit_write(make_first_manifest_write());
  }

  Status add_backup(const std::shared_ptr<store::ObjectStore>& output, std::size_t keep_count = 0) {
    return create_backup(cluster.context, output, {true, keep_count}).status();
  }

  // Stores a descriptor and its objects.
  void put_backup(LogPosition position, const std::vector<std::string>& keys) {
    pb::BackupDescriptor descriptor;
    descriptor.set_position(position);
    for (const std::string& key : keys) {
      descriptor.add_objects()->set_key(key);
      ASSERT_OK(location->put_object(key, "x"));
    }
    ASSERT_OK(archive::write_descriptor(*location, format_series_key(position), descriptor));
  }

  std::vector<std::string> list_keys(const char* prefix) {
    const auto objects = location->list_objects(prefix).value();
    std::vector<std::string> keys(objects.size());
    std::ranges::transform(objects, keys.begin(), &store::ObjectInfo::key);
    return keys;
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> location =
      *store::open_object_store({.url = directory.get_path()});
  LogCluster cluster;
};

TEST_F(BackupSeriesTest, DeletionSparesKeptAndRunningBackups) {
  put_backup(1, {"builds/1-old", "builds/2-shared"});
  put_backup(2, {"builds/2-shared", "builds/3-kept"});
  for (const char* key : {"builds/4-abandoned", "builds/5-pinned", "builds/7-later"})
    ASSERT_OK(location->put_object(key, "x"));
  ASSERT_OK(delete_old_backups(*location, 2, [&] {
    // A run ends just before its pin would be read.
    put_backup(3, {"builds/6-newest"});
    pb::CheckpointNeeds needs;
    needs.set_last_id(6);
    needs.add_build_ids(5);
    return needs;
  }));
  EXPECT_THAT(list_series_positions(*location).value(), ElementsAre(2, 3));
  EXPECT_THAT(list_keys("builds/"),
              ElementsAre("builds/2-shared", "builds/3-kept", "builds/5-pinned", "builds/6-newest",
                          "builds/7-later"));
}

TEST_F(BackupSeriesTest, DeletionSparesTheRecordsThatAKeptOrRunningBackupCanNeed) {
  constexpr LogPosition kErasedPosition = 7;
  const auto format_key = [](LogPosition last_position, LogPosition erased_position) {
    return format_backup_chunk_key({last_position, last_position - 10}, erased_position);
  };
  const std::string running_part = format_backup_part_key(21, 0, kErasedPosition);
  put_backup(1,
             {format_key(10, kErasedPosition), format_key(30, 0), format_key(30, kErasedPosition),
              format_backup_part_key(20, 0, kErasedPosition), running_part});
  put_backup(2, {format_key(20, kErasedPosition)});
  pb::CheckpointNeeds needs;
  needs.set_expired_position(20);
  ASSERT_OK(delete_old_backups(
      *location, 1, [&] { return needs; }, kErasedPosition));
  EXPECT_THAT(list_keys(archive::kChunkKeyPrefix),
              ElementsAre(format_key(20, kErasedPosition), format_key(30, kErasedPosition)));
  EXPECT_THAT(list_keys(archive::kRestoredPartKeyPrefix), ElementsAre(running_part));
}

TEST_F(BackupSeriesTest, BackupFailsIfAnErasureRedactsAfterItsPinHasExpired) {
  start_log();
  const auto begin_redaction = [](pb::ManifestUpdate& update) {
    update.mutable_manifest()->clear_pins();
    update.mutable_manifest()->mutable_erasure()->set_rebuilt_position(3);
    return Status();
  };
  const auto output = std::make_shared<InterceptedStore>(location, "log/claims/", [&] {
    ASSERT_OK(cluster.get_client().update_manifest(begin_redaction, LogCluster::get_deadline()));
  });
  EXPECT_THAT(add_backup(output).ToString(), HasSubstr("has redacted its records"));
  EXPECT_THAT(list_series_positions(*location).value(), ElementsAre());
  EXPECT_OK(add_backup(location));
}

TEST_F(BackupSeriesTest, BackupAfterAnErasureSharesNoChunkAndRestores) {
  start_log();
  ASSERT_OK(add_backup(location));
  ASSERT_OK(cluster.get_client().update_manifest(
      [](pb::ManifestUpdate& update) {
        update.mutable_manifest()->mutable_erasure()->set_done_position(2);
        return Status();
      },
      LogCluster::get_deadline()));
  ASSERT_OK(add_backup(location, 1));
  EXPECT_THAT(list_keys(archive::kChunkKeyPrefix), ElementsAre(testing::EndsWith(".2")));
  LogCluster restored;
  restored.context.cluster.nodes.resize(1);
  restored.context.cluster.initial_log_members.resize(1);
  const LogPosition position = restore_backup(restored.context, *location).value().position();
  restored.start_nodes({0});
  EXPECT_GT(restored.commit_write(make_delete_write(1)), position);
}

TEST_F(BackupSeriesTest, UnreadableKeptDescriptorPreventsEveryDeletion) {
  put_backup(1, {"builds/0-old"});
  ASSERT_OK(location->put_object(format_series_key(2), "corrupt"));
  EXPECT_TRUE(
      absl::IsDataLoss(delete_old_backups(*location, 1, [] { return pb::CheckpointNeeds(); })));
  EXPECT_THAT(list_series_positions(*location).value(), ElementsAre(1, 2));
  EXPECT_THAT(list_keys("builds/"), ElementsAre("builds/0-old"));
}

TEST_F(BackupSeriesTest, StalledRunSucceedsOnlyIfItsObjectsRemain) {
  start_log();
  for (const bool loses_object : {false, true}) {
    const auto stalled = std::make_shared<InterceptedStore>(location, "log/backups/0", [&] {
      const std::string key = list_keys(archive::kChunkKeyPrefix).back();
      ASSERT_OK(add_backup(location, 1));
      ASSERT_TRUE(!loses_object || location->delete_object(key).ok());
    });
    EXPECT_EQ(add_backup(stalled).ok(), !loses_object);
    EXPECT_THAT(list_series_positions(*location).value(), testing::SizeIs(loses_object ? 1 : 2));
    std::filesystem::remove_all(directory.get_path() / "log");
  }
}

// A restore reads only the full backup of a location that has both kinds.
TEST_F(BackupSeriesTest, OnlyTheFirstOfAFullAndAnIncrementalRunSucceeds) {
  start_log();
  for (const bool is_first_incremental : {false, true}) {
    const TemporaryDirectory output_directory;
    location = *store::open_object_store({.url = output_directory.get_path()});
    const auto stalled =
        std::make_shared<InterceptedStore>(location, archive::kChunkKeyPrefix, [&] {
          ASSERT_OK(create_backup(cluster.context, location, {is_first_incremental}).status());
        });
    EXPECT_TRUE(absl::IsFailedPrecondition(
        create_backup(cluster.context, stalled, {!is_first_incremental}).status()));
    EXPECT_EQ(list_series_positions(*location).value().empty(), !is_first_incremental);
    EXPECT_EQ(location->get_object(archive::kBackupDescriptorKey).ok(), !is_first_incremental);
  }
}

TEST_F(BackupSeriesTest, LogWithAnotherRecordAtTheLastBackupIsRefused) {
  start_log();
  ASSERT_OK(add_backup(location));
  const std::string key = list_keys(kSeriesKeyPrefix).at(0);
  pb::BackupDescriptor descriptor = archive::read_descriptor(*location, key).value();
  pb::RecordList chunk = archive::read_referenced_chunk(*location, descriptor.objects(0)).value();
  chunk.mutable_records()->rbegin()->set_term(1000);
  *descriptor.mutable_objects(0) = archive::Archive(location).write_chunk(chunk).value();
  ASSERT_OK(archive::write_descriptor(*location, key, descriptor));
  EXPECT_THAT(get_message(add_backup(location)), HasSubstr("has given up the record"));
}

TEST_F(BackupSeriesTest, MissingSharedChunkAndAFullBackupAreRefused) {
  start_log();
  for (int count = 0; count < 2; ++count) ASSERT_OK(add_backup(location));
  EXPECT_THAT(get_message(create_backup(cluster.context, location).status()),
              HasSubstr("--incremental"));
  ASSERT_OK(location->delete_object(list_keys(archive::kChunkKeyPrefix).at(0)));
  EXPECT_THAT(get_message(add_backup(location)), HasSubstr("missing or truncated"));
}

}  // namespace
}  // namespace kestrel::backup
