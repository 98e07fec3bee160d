#pragma once

#include <stop_token>

#include "index/hot/hot_index.h"
#include "roles/search_node/delta_recorder.h"
#include "roles/search_node/served_segment.h"

namespace kestrel::search_node {

// A hot snapshot, extended by the log. Thread safety is that of ServedSegment.
class HotSegment final : public ServedSegment {
 public:
  HotSegment(pb::Segment descriptor, PartitionId partition_id,
             std::shared_ptr<const routing::Router> router,
             const std::shared_ptr<hot::HotIndex>& index);

  // The next two require that no record was applied.
  // Advances the segment by the next delta of its snapshot.
  Status restore_delta(const delta::HotDelta& delta);
  void set_recorder(std::unique_ptr<DeltaRecorder> recorder) { recorder_ = std::move(recorder); }

  // Has the contract of HotIndex::evict_rows, and raises get_after_position first.
  bool evict_rows(LogPosition watermark, std::size_t thread_count,
                  const std::stop_token& stop_token);
  void rebuild_cells(std::size_t thread_count, const std::stop_token& stop_token) {
    index_.rebuild_cells(thread_count, stop_token);
  }
  const DeltaRecorder* get_recorder() const { return recorder_.get(); }
  const hot::HotIndex& get_hot_index() const { return index_; }

  std::optional<PartitionId> get_appended_partition() const override { return partition_id_; }
  std::size_t get_unlinked_row_count() const override { return index_.get_pending_row_count(); }
  void link_rows(const std::stop_token& stop_token, std::size_t max_row_count) override;
  void link_first_rows() override;
  void summarize_attributes() override;
  Result<AttributeValues> find_attributes(const ImageRow& row,
                                          LogPosition read_position) const override;

 private:
  Status update_index(const RecordBatch& records, bool is_memory_full) override;
  // Requires that the index has the delta's rows.
  void restore_attributes(const delta::HotDelta& delta);
  // Returns the rows that were appended.
  RowBatch append_rows(const DecodedRecord& record, bool is_memory_full);

  const PartitionId partition_id_;
  const std::shared_ptr<const routing::Router> router_;
  hot::HotIndex& index_;
  std::unique_ptr<DeltaRecorder> recorder_;  // Null if the snapshot has no file.
};

}  // namespace kestrel::search_node
