#pragma once

#include "cluster/archive/tail.h"

namespace kestrel::backup {

using RecordVisitor = std::function<Status(pb::Record record)>;
using GapVisitor = std::function<Status(archive::ChunkRange gap, const Status& cause)>;

// Any other error says nothing about the object, and must end the restore.
inline bool is_damage(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsNotFound(status);
}

Status make_gap_error(archive::ChunkRange gap, const Status& cause);
// A GapVisitor whose error also names the last position before the gap.
Status refuse_gap(archive::ChunkRange gap, const Status& cause);
// Returns kUnimplemented if a later release has written `stored`.
Status check_feature_level(const pb::Manifest& stored);

// The records in the chunks and tail objects of a cluster's store, in the history of its head. It
// only reads that store. The const methods are thread-safe.
class StoredRecords {
 public:
  // The history ends at `max_position`, or else at the head.
  static Result<std::unique_ptr<StoredRecords>> open(std::shared_ptr<store::ObjectStore> store,
                                                     std::optional<LogPosition> max_position);

  const pb::RecordHistory& get_history() const { return history_; }
  LogPosition get_position() const { return history_.last_position(); }
  // The setting of the leader that wrote the head.
  const std::string& get_embedding_model() const { return embedding_model_; }
  void truncate_history(LogPosition last_position);
  // Of the head, however the history was truncated.
  LogPosition get_head_position() const { return head_position_; }
  Result<std::unique_ptr<StoredRecords>> open_whole_history() const {
    return open(store_, head_position_);
  }

  // Visits, in order, the records that end within `range` and the positions that the store lacks.
  Status visit_records(archive::ChunkRange range, const RecordVisitor& visit_record,
                       const GapVisitor& visit_gap = refuse_gap) const;
  // Divides the history after `after_position` at the ends of the store's chunks.
  std::vector<archive::ChunkRange> list_ranges(LogPosition after_position) const;

 private:
  explicit StoredRecords(std::shared_ptr<store::ObjectStore> store)
      : store_(std::move(store)), archive_(store_) {}

  Status read_head(std::optional<LogPosition> max_position);
  // Returns the history's records in one object, from the one that contains `position`.
  Result<archive::Records> read_records_at(LogPosition position) const;

  const std::shared_ptr<store::ObjectStore> store_;
  mutable archive::Archive archive_;
  std::set<archive::TailKey> tail_keys_;
  // The position before the first one of each chunk and tail object.
  std::set<LogPosition> object_starts_;
  pb::RecordHistory history_;
  LogPosition head_position_ = 0;
  std::string embedding_model_;
};

}  // namespace kestrel::backup
