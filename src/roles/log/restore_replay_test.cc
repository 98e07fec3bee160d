#include <gmock/gmock.h>

#include "cluster/archive/archive.h"
#include "cluster/archive/markers.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

// Leaves in the store a backup at `backup_position` that has only its first `record_count` records.
void write_backup(LogCluster& cluster, LogPosition record_count, LogPosition backup_position) {
  const auto& store = cluster.context.store;
  ASSERT_OK(store->claim_store());
  for (const auto objects = store->list_objects("log/").value(); const auto& object : objects) {
    if (object.key != archive::kOwnerMarkerKey) {
      ASSERT_OK(store->delete_object(object.key));
    }
  }
  ASSERT_OK(ownership::issue_log_permit(*store));
  pb::RecordList chunk;
  for (LogPosition position = 1; position <= record_count; ++position) {
    pb::Record& record = *chunk.add_records();
    record.set_first_position(position);
    record.set_last_position(position);
    *record.mutable_write() = make_delete_write(position);
  }
  ASSERT_OK(archive::Archive(store).write_chunk(chunk));
  pb::BackupDescriptor descriptor;
  descriptor.set_position(backup_position);
  ASSERT_OK(archive::write_descriptor(*store, archive::kRestoreMarkerKey, descriptor));
}

TEST(RestoreReplayTest, PartlyReplayedLogDoesNotOpenWithAnotherBackup) {
  LogCluster cluster;
  const auto is_open = [&] {
    return cluster.get_client().confirm_commit(make_deadline(std::chrono::seconds(4))).ok();
  };
  write_backup(cluster, 5, 10);
  cluster.start_nodes();
  EXPECT_FALSE(is_open());
  cluster.stop_nodes();
  write_backup(cluster, 2, 2);
  cluster.start_nodes();
  EXPECT_FALSE(is_open());
}

}  // namespace
}  // namespace kestrel::log
