#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "base/row_batch.h"
#include "cluster/proto/record.pb.h"
#include "cluster/routing/router.h"
#include "index/common/segment_index.h"

namespace kestrel::search_node {

// One log record on its way to a node's segments. It is decoded once, and its images are routed
// once for each router. Thread-safe.
class DecodedRecord {
 public:
  explicit DecodedRecord(const pb::Record& record);

  LogPosition get_first_position() const { return record_.first_position(); }
  LogPosition get_last_position() const { return record_.last_position(); }
  TimeMs get_time_ms() const { return record_.time_ms(); }
  std::uint64_t get_term() const { return record_.term(); }
  bool is_upload() const { return record_.write().has_upload_images(); }
  // Estimates the work for one segment, in lookups of an image ID.
  std::size_t estimate_work() const;

  // Appends the row changes above `after_position`. The runs borrow from this record.
  void append_runs(LogPosition after_position, std::vector<index::RowChangeRun>& runs) const;
  // Returns none if the record ends at or before `after_position`.
  std::span<const AttributeChange> get_attribute_changes(LogPosition after_position) const {
    if (get_last_position() <= after_position) return {};
    return attribute_changes_;
  }
  // Returns the uploaded rows of `partition_id` with positions above `after_position`, for a
  // segment with this Segment.import_id.
  RowBatch select_rows(const std::shared_ptr<const routing::Router>& router,
                       PartitionId partition_id, LogPosition after_position,
                       std::uint64_t import_id) const;

 private:
  pb::Record record_;  // Without a write if it changes no row.
  // Omits the repeats of an ID that a write other than an upload names, which have no effect.
  std::vector<index::RowChangeRun> runs_;
  std::vector<AttributeChange> attribute_changes_;

  mutable Mutex mutex_;  // The fields below are filled on first use.
  mutable RowBatch uploaded_ ABSL_GUARDED_BY(mutex_);
  mutable absl::flat_hash_map<std::shared_ptr<const routing::Router>, std::vector<PartitionId>>
      partition_ids_by_router_ ABSL_GUARDED_BY(mutex_);
};

// Consecutive records.
using RecordBatch = std::vector<std::shared_ptr<const DecodedRecord>>;

}  // namespace kestrel::search_node
