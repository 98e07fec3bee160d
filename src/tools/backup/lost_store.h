#pragma once

#include "tools/backup/stored_records.h"

namespace kestrel::backup {

// The state that the object store of a lost cluster holds. It only reads that store, and gives the
// same results each time while the store does not change. See docs/formats/checkpoint.md.
class LostStore {
 public:
  // Finds the newest state, or the one after the last record that ends at or before
  // `max_position`. Returns kDataLoss if that state cannot be derived, and never an earlier one.
  static Result<std::unique_ptr<LostStore>> open(std::shared_ptr<store::ObjectStore> store,
                                                 std::optional<LogPosition> max_position = {});

  LogPosition get_position() const { return records_->get_position(); }
  // At get_position, without jobs and pins.
  const pb::Manifest& get_manifest() const { return manifest_; }
  // Has no cluster ID and no objects. Its checkpoint is as copy_checkpoint stores it, and absent if
  // the whole log must be replayed.
  pb::BackupDescriptor make_descriptor() const;

  Status copy_checkpoint(store::ObjectStore& target) const;
  // Stores the records that the log, the search nodes and the builders replay, as chunks.
  // `check_target` runs before each write, on any of the threads.
  Status copy_recent_records(archive::Archive& target, std::size_t thread_count,
                             const std::function<Status()>& check_target) const;
  // Stores all retained records that the listing of `target` lacks. If the store lacks some too,
  // stores the others and returns kDataLoss.
  Status copy_history(archive::Archive& target, std::size_t thread_count) const;

 private:
  LostStore(std::shared_ptr<store::ObjectStore> store, std::unique_ptr<StoredRecords> records)
      : store_(std::move(store)), records_(std::move(records)) {}

  Status select_checkpoint();
  // Returns `error` of replay_manifest, unless its cause is that records have expired.
  Status explain_replay_error(Status error) const;
  // The restored log reads the records after this position to start.
  LogPosition get_log_position() const;
  // The restored cluster needs no record up to this position.
  LogPosition get_expired_position() const {
    return std::min(get_log_position(), manifest_.expired_position());
  }
  // Sets the manifest and the time, and rounds the position down to the end of a record.
  Status replay_manifest();
  Status copy_ranges(const std::vector<archive::ChunkRange>& ranges, archive::Archive& target,
                     std::size_t thread_count, const std::function<Status()>& check_target,
                     const GapVisitor& visit_gap) const;

  const std::shared_ptr<store::ObjectStore> store_;
  const std::unique_ptr<StoredRecords> records_;
  std::optional<pb::Checkpoint> checkpoint_;
  pb::Manifest manifest_;
  TimeMs time_ms_ = 0;
};

}  // namespace kestrel::backup
