#pragma once

#include "cluster/manifest/update.h"
#include "tools/backup/stored_records.h"

namespace kestrel::backup {

// The last record to restore: the newest one that is within both bounds.
struct RestorePoint {
  std::optional<LogPosition> max_position = std::nullopt;
  std::optional<TimeMs> max_time_ms = std::nullopt;
};

// The records that follow a backup in the object store of its cluster.
//
// The builds that those records commit are not in the backup, and the cluster may have deleted
// them. The restored cluster therefore keeps the backup's segments, and derives the rest from the
// records. Their manifest updates keep their positions, and only the changes that need no build.
class BackupContinuation {
 public:
  // Returns kFailedPrecondition if the store's log is not the backup's, or a bulk import commits in
  // these records, whose rows neither has. Returns kOutOfRange if the store may lack records up to
  // `point`. Reads the backup's log.
  static Result<std::unique_ptr<BackupContinuation>> open(
      store::ObjectStore& backup_store, const pb::BackupDescriptor& backup,
      std::shared_ptr<store::ObjectStore> cluster_store, RestorePoint point);

  // That of the backup, with the last record's position and time.
  const pb::BackupDescriptor& get_descriptor() const { return descriptor_; }
  // `check_target` runs before each write.
  Status copy_records(archive::Archive& target, const std::function<Status()>& check_target) const;

 private:
  BackupContinuation(pb::BackupDescriptor backup, std::unique_ptr<StoredRecords> records)
      : backup_position_(backup.position()),
        descriptor_(std::move(backup)),
        records_(std::move(records)) {}

  // Sets backup_manifest_, and compares the backup's last record with the store's.
  Status read_backup_log(store::ObjectStore& backup_store);
  // Visits the records as the restored log gets them.
  Status visit_records(TimeMs max_time_ms, const RecordVisitor& visit_record) const;

  const LogPosition backup_position_;
  pb::BackupDescriptor descriptor_;
  const std::unique_ptr<StoredRecords> records_;
  manifest::SharedManifest backup_manifest_ = std::make_shared<pb::Manifest>();
};

}  // namespace kestrel::backup
