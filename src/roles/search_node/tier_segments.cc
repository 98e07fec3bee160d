#include "roles/search_node/tier_segments.h"

#include "index/cold/cold_segment.h"
#include "index/hot/hot_index.h"

namespace kestrel::search_node {
namespace {

constexpr std::size_t kLinkBatchSize = 32;

class HotServedSegment final : public ServedSegment {
 public:
  HotServedSegment(const SegmentAssignment& assignment,
                   std::shared_ptr<const routing::Router> router,
                   const std::shared_ptr<hot::HotIndex>& index)
      : ServedSegment(assignment.segment, index),
        partition_id_(assignment.partition_id),
        router_(std::move(router)),
        index_(*index) {}

  std::size_t get_unlinked_row_count() const override { return index_.get_pending_row_count(); }

  void link_rows() override {
    while (index_.link_pending_rows(kLinkBatchSize) > 0) {
    }
  }

 private:
  Status update_index(const RecordBatch& records, bool is_memory_full) override {
    std::vector<index::RowChangeRun> runs;
    for (const auto& record : records) {
      // Appending precedes masking, so a later copy in the record masks an earlier one.
      if (record->is_upload() && !has_stopped_indexing()) append_rows(*record, is_memory_full);
      runs.clear();
      record->append_runs(get_applied_position(), runs);
      RETURN_IF_ERROR(index_.apply_batch(runs));
    }
    return {};
  }

  void append_rows(const DecodedRecord& record, bool is_memory_full) {
    const auto rows = record.select_rows(router_, partition_id_, get_applied_position());
    if (rows.empty()) return;
    const Status status = is_memory_full ? absl::ResourceExhaustedError("node.memory_mb is reached")
                                         : index_.append_rows(rows);
    if (!status.ok()) stop_indexing(rows.front().position, status);
  }

  const PartitionId partition_id_;
  const std::shared_ptr<const routing::Router> router_;
  hot::HotIndex& index_;
};

class ColdServedSegment final : public ServedSegment, public CheckpointTarget {
 public:
  ColdServedSegment(const pb::Segment& descriptor,
                    const std::shared_ptr<cold::ColdSegment>& segment)
      : ServedSegment(descriptor, segment), segment_(*segment) {}

  CheckpointTarget* get_checkpoint_target() override { return this; }

  MaskCheckpoint make_checkpoint(LogPosition position, TimeMs time_ms) const override {
    return {.index_checksum = get_descriptor().index_file().checksum(),
            .position = position,
            .time_ms = time_ms,
            .encoded_flags = segment_.get_masks().encode_flags(position)};
  }

  Status restore_checkpoint(const MaskCheckpoint& checkpoint) override {
    const std::size_t expected_size =
        index::RowStates::get_encoded_size(segment_.get_file().get_row_count());
    if (checkpoint.index_checksum != get_descriptor().index_file().checksum() ||
        checkpoint.encoded_flags.size() != expected_size ||
        checkpoint.position < get_initial_position()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "the checkpoint does not match the segment: index_checksum={:#x} position={}",
          checkpoint.index_checksum, checkpoint.position);
    }
    segment_.get_masks().restore_flags(checkpoint.encoded_flags);
    set_initial_position(checkpoint.position);
    return {};
  }

 private:
  Status update_index(const RecordBatch& records, bool /*is_memory_full*/) override {
    std::vector<index::RowChangeRun> runs;
    for (const auto& record : records) record->append_runs(get_applied_position(), runs);
    return segment_.apply_batch(runs);
  }

  cold::ColdSegment& segment_;
};

}  // namespace

Result<std::shared_ptr<ServedSegment>> open_hot_segment(
    const SegmentAssignment& assignment, std::shared_ptr<const routing::Router> router,
    const Path& path) {
  std::unique_ptr<hot::HotIndex> index;
  if (assignment.segment.has_index_file()) {
    ASSIGN_OR_RETURN(index, hot::HotIndex::load_snapshot(path));
  } else {
    index = hot::HotIndex::create_empty();
  }
  return std::make_shared<HotServedSegment>(assignment, std::move(router), std::move(index));
}

Result<std::shared_ptr<ServedSegment>> open_cold_segment(const pb::Segment& descriptor,
                                                         const Path& path) {
  if (!descriptor.has_index_file()) return std::make_shared<ServedSegment>(descriptor, nullptr);
  ASSIGN_OR_RETURN(std::unique_ptr<cold::ColdSegment> segment, cold::ColdSegment::open(path));
  return std::make_shared<ColdServedSegment>(descriptor, std::move(segment));
}

}  // namespace kestrel::search_node
