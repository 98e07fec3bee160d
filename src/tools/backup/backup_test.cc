#include "tools/backup/backup.h"

#include <gmock/gmock.h>

#include "cluster/archive/markers.h"
#include "support/file_corruption.h"
#include "support/intercepted_store.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"
#include "tools/backup/restore.h"

namespace kestrel::backup {
namespace {

class BackupTest : public testing::Test {
 protected:
  BackupTest() {
    original.start_and_allow_uploads();
    original.commit_write(make_listing_write(2, false));
    for (int index = 0; index < 20; ++index) original.commit_write(make_upload_write(index, 1000));
    original.commit_write(make_mode_write(8, pb::MERCHANT_MODE_SUSPENDED));
    descriptor = create_backup(original.context, backup).value().descriptor;
  }

  LogCluster original;
  LogCluster restored;
  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> backup =
      *store::open_object_store({.url = directory.get_path()});
  pb::BackupDescriptor descriptor;
};

TEST_F(BackupTest, RestoredLogContinuesFromTheBackupPosition) {
  original.commit_write(make_mode_write(9));
  ASSERT_OK(restore_backup(restored.context, *backup));
  // Frequent snapshots make the restarted replicas derive the records from their files.
  restored.context.cluster.settings.log_chunk_kb = 8;
  restored.start_nodes();
  const LogPosition position = restored.commit_write(make_upload_write(2, 1));
  restored.stop_nodes();
  restored.start_nodes();

  EXPECT_EQ(restored.read_log(descriptor.position()), original.read_log(descriptor.position()));
  const pb::Record record =
      restored.get_client().read_record(position, LogCluster::get_deadline()).value();
  EXPECT_EQ(record.uploaded_image_count(), 20'001);
  EXPECT_THAT(record.write().upload_images().delisted_indexes(), testing::ElementsAre(0));
  const auto state = restored.get_client().get_state(LogCluster::get_deadline()).value();
  EXPECT_TRUE(state.rules->has_mode(8));
  EXPECT_FALSE(state.rules->has_mode(9));
  EXPECT_EQ(state.manifest->pins_size(), 0);
}

TEST_F(BackupTest, RestorePermitsTheLog) {
  std::filesystem::remove_all(restored.get_store_directory() / "log");
  restored.start_nodes();
  ASSERT_OK(restore_backup(restored.context, *backup));
  EXPECT_GT(restored.commit_write(make_delete_write(1)), descriptor.position());
}

TEST_F(BackupTest, BackupRemovesItsPin) {
  EXPECT_EQ(original.get_client().get_manifest(LogCluster::get_deadline())->manifest().pins_size(),
            0);
}

TEST_F(BackupTest, ExistingBackupsAndClustersAreNeverOverwritten) {
  EXPECT_EQ(create_backup(original.context, backup).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(create_backup(original.context, original.context.store).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(restore_backup(original.context, *backup).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(BackupTest, ClusterWaitsUntilAFailedRestoreIsRepeated) {
  const Path path = directory.get_path() / descriptor.objects(0).key();
  flip_file_byte(path, 100);
  EXPECT_EQ(restore_backup(restored.context, *backup).status().code(), StatusCode::kDataLoss);
  restored.start_nodes();
  EXPECT_FALSE(restored.get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  flip_file_byte(path, 100);
  ASSERT_OK(restore_backup(restored.context, *backup));
  EXPECT_GT(restored.commit_write(make_delete_write(1)), descriptor.position());
}

TEST_F(BackupTest, ForcedRecoveryOfEmptyReplicasDoesNotReplayAnOldRestore) {
  ASSERT_OK(restore_backup(restored.context, *backup));
  restored.start_nodes();
  restored.commit_write(make_delete_write(1));
  restored.stop_nodes();
  // A power loss can undo the deletion of the marker.
  ASSERT_OK(
      archive::write_descriptor(*restored.context.store, archive::kRestoreMarkerKey, descriptor));
  for (const auto& node : restored.context.cluster.nodes) {
    std::filesystem::remove_all(node.data_directory);
  }
  restored.start_nodes();
  log_client::LogClient& client = restored.get_client();
  for (const auto& node : restored.context.cluster.nodes) {
    ASSERT_TRUE(wait_until(
        [&] { return client.force_recovery(node.address, LogCluster::get_deadline()).ok(); }));
  }
  EXPECT_FALSE(client.confirm_commit(make_deadline(std::chrono::seconds(4))).ok());
}

TEST_F(BackupTest, StalledBackupDoesNotReplaceAFinishedOne) {
  const auto output = *store::open_object_store({.url = directory.get_path() / "second"});
  LogPosition finished_position = 0;
  const auto stalled = std::make_shared<InterceptedStore>(output, "log/chunks/", [&] {
    original.commit_write(make_delete_write(1));
    finished_position = create_backup(original.context, output).value().descriptor.position();
  });
  EXPECT_FALSE(create_backup(original.context, stalled).ok());
  EXPECT_EQ(restore_backup(restored.context, *output).value().position(), finished_position);
}

TEST_F(BackupTest, StoreOfAStalledRestoreAcceptsOnlyTheSameBackup) {
  original.commit_write(make_delete_write(1));
  const auto newer = *store::open_object_store({.url = directory.get_path() / "newer"});
  ASSERT_OK(create_backup(original.context, newer));
  InterceptedStore stalled(backup, "log/chunks/", [&] {
    EXPECT_EQ(restore_backup(restored.context, *newer).status().code(),
              StatusCode::kFailedPrecondition);
    ASSERT_OK(restore_backup(restored.context, *backup));
    restored.start_nodes();
    restored.commit_write(make_delete_write(2));
  });
  EXPECT_EQ(restore_backup(restored.context, stalled).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(restored.read_log(descriptor.position()), original.read_log(descriptor.position()));
}

TEST_F(BackupTest, ClusterWaitsForARestoreThatWaitsForItsInput) {
  InterceptedStore stalled(backup, archive::kBackupDescriptorKey, [&] {
    restored.start_nodes();
    EXPECT_FALSE(restored.get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  });
  ASSERT_OK(restore_backup(restored.context, stalled));
  EXPECT_GT(restored.commit_write(make_delete_write(1)), descriptor.position());
}

TEST_F(BackupTest, RestoreWaitsOutAnOutageOfItsInputDirectory) {
  const TemporaryDirectory unmounted;
  const Path path = directory.get_path();
  std::jthread mount_thread;
  InterceptedStore input(backup, "log/chunks/", [&] {
    // The empty mount point remains.
    std::filesystem::rename(path, unmounted.get_path());
    std::filesystem::create_directory(path);
    mount_thread = std::jthread([&] {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      std::filesystem::rename(unmounted.get_path(), path);
    });
  });
  EXPECT_OK(restore_backup(restored.context, input));
}

TEST_F(BackupTest, RestoreNamesAMissingObject) {
  ASSERT_OK(backup->delete_object(descriptor.objects(0).key()));
  EXPECT_THAT(get_message(restore_backup(restored.context, *backup).status()),
              testing::HasSubstr(descriptor.objects(0).key()));
}

TEST_F(BackupTest, ClusterWaitsAfterARestoreThatCannotReadItsInput) {
  const std::string bytes = backup->get_object(archive::kBackupDescriptorKey).value();
  ASSERT_OK(backup->put_object(archive::kBackupDescriptorKey, bytes.substr(1)));
  ASSERT_FALSE(restore_backup(restored.context, *backup).ok());
  restored.start_nodes();
  EXPECT_FALSE(restored.get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  ASSERT_OK(backup->put_object(archive::kBackupDescriptorKey, bytes));
  ASSERT_OK(restore_backup(restored.context, *backup));
  EXPECT_GT(restored.commit_write(make_delete_write(1)), descriptor.position());
}

TEST_F(BackupTest, ClusterStartsEmptyAfterARestoreWithoutABackup) {
  const auto empty = *store::open_object_store({.url = directory.get_path() / "empty"});
  EXPECT_TRUE(absl::IsNotFound(restore_backup(restored.context, *empty).status()));
  restored.start_nodes();
  EXPECT_OK(restored.get_client().confirm_commit(LogCluster::get_deadline()));
}

}  // namespace
}  // namespace kestrel::backup
