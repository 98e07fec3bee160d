// Reads the float16 vector of a hot row, of which the index has only the 12-bit code. A row of the
// snapshot costs one small request to the store, and a later row one local delta. The log replaces
// either source. See journal/keep-unchanged.md. Thread-safe.
#pragma once

#include "cluster/row_file/row_file.h"
#include "io/rpc/method.h"
#include "roles/search_node/hot_segment.h"
#include "roles/search_node/segment_cache.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

class VectorReader {
 public:
  // Borrows every argument.
  VectorReader(const NodeOptions& options, const SegmentCache& cache, const SegmentTable& table);

  // The error is kNotFound if no index has the row, kDataLoss if no source has an intact copy, and
  // otherwise kUnavailable.
  void submit_read(const pb::VectorRequest& request,
                   const rpc::Callback<pb::VectorResponse>& respond);

 private:
  // Each returns the row at `position`.
  Result<ImageRow> read_row(const HotSegment& segment, LogPosition position, Deadline deadline);
  Result<ImageRow> read_snapshot_row(const HotSegment& segment, LogPosition position);
  Result<ImageRow> read_delta_row(const HotSegment& segment, LogPosition position) const;
  Result<ImageRow> read_log_row(LogPosition position, Deadline deadline) const;
  Result<row_file::Section> get_section(const pb::RowSet& row_set, std::uint64_t file_index);

  const NodeOptions& options_;
  const SegmentCache& cache_;
  const SegmentTable& table_;
  Mutex section_mutex_;
  absl::flat_hash_map<std::string, row_file::Section> sections_ ABSL_GUARDED_BY(section_mutex_);
  Mutex whole_file_mutex_;  // Bounds the memory to that of one row file.
  // A store that hangs blocks only the first.
  WorkerPool store_workers_;
  WorkerPool local_workers_;
};

}  // namespace kestrel::search_node
