#pragma once

#include "base/mutex.h"
#include "cluster/delta/hot_delta.h"

namespace kestrel::search_node {

// Collects what the log does to one hot segment, and cuts it into deltas. A delta ends with the
// first record that reaches the next multiple of the interval or kMaxRowCount, so all replicas cut
// alike. Thread-safe.
class DeltaRecorder {
 public:
  // 1.4 MB of rows, which is what a node buffers for each segment.
  static constexpr std::size_t kMaxRowCount = 8192;

  using DeltaSink = std::function<void(delta::HotDelta)>;

  // `start` is the end of the snapshot or of its last restored delta.
  DeltaRecorder(std::uint64_t index_checksum, delta::RecordEnd start, LogPosition interval,
                DeltaSink save_delta);

  // Adds the effect of the record that ends at `end`, unless it is already recorded. The index
  // that it was applied to lacks the rows through `evicted_position`.
  void add_record(delta::RecordEnd end, const RowBatch& uploaded,
                  std::span<const delta::Change> changes, LogPosition evicted_position,
                  std::span<const AttributeChange> attribute_changes = {});
  // Searches the rows that are in no delta yet.
  std::optional<ImageRow> find_row(LogPosition position) const;

 private:
  const LogPosition interval_;
  const DeltaSink save_delta_;
  mutable Mutex mutex_;
  delta::HotDelta open_delta_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::search_node
