#pragma once

#include <stop_token>

#include "index/hot/hot_index.h"
#include "roles/search_node/delta_recorder.h"
#include "roles/search_node/served_segment.h"

namespace kestrel::search_node {

class SegmentTable;

// A hot snapshot, extended by the log. Its descriptor's after_position rises with each eviction.
// Thread safety is that of ServedSegment.
class HotSegment final : public ServedSegment {
 public:
  HotSegment(pb::Segment descriptor, PartitionId partition_id,
             std::shared_ptr<const routing::Router> router,
             const std::shared_ptr<hot::HotIndex>& index);

  // The next two require that no record was applied.
  // Advances the segment by the next delta of its snapshot.
  Status restore_delta(const delta::HotDelta& delta);
  void set_recorder(std::shared_ptr<DeltaRecorder> recorder) { recorder_ = std::move(recorder); }

  // True if enough rows are handed off or masked in `view` to pay for a compaction.
  bool is_compaction_due(index::ReadView view) const;
  // Returns a segment with the unmasked rows of `view`, which continues from its read position.
  // Returns kAborted if that position expires in `table` first. Blocks for about a microsecond a
  // row.
  Result<std::shared_ptr<HotSegment>> make_compacted_copy(index::ReadView view,
                                                          const SegmentTable& table,
                                                          const std::stop_token& stop_token) const;

  std::optional<PartitionId> get_appended_partition() const override { return partition_id_; }
  std::size_t get_unlinked_row_count() const override { return index_.get_pending_row_count(); }
  void link_rows(const std::stop_token& stop_token) override;
  void link_first_rows() override;
  std::uint64_t get_evicted_row_count() const override { return evicted_row_count_; }

 private:
  Status update_index(const RecordBatch& records, bool is_memory_full) override;
  // Returns the rows that were appended.
  std::vector<ImageRow> append_rows(const DecodedRecord& record, bool is_memory_full);

  const PartitionId partition_id_;
  const std::shared_ptr<const routing::Router> router_;
  hot::HotIndex& index_;
  std::shared_ptr<DeltaRecorder> recorder_;  // Null if the snapshot has no file.
  std::uint64_t evicted_row_count_ = 0;
};

}  // namespace kestrel::search_node
