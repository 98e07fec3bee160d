#include "roles/search_node/cold_segment.h"

#include "index/cold/search/cold_segment.h"

namespace kestrel::search_node {
namespace {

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

Result<std::shared_ptr<ServedSegment>> open_cold_segment(const pb::Segment& descriptor,
                                                         const Path& path) {
  if (!descriptor.has_index_file()) return std::make_shared<ServedSegment>(descriptor, nullptr);
  ASSIGN_OR_RETURN(std::unique_ptr<cold::ColdSegment> segment, cold::ColdSegment::open(path));
  return std::make_shared<ColdServedSegment>(descriptor, std::move(segment));
}

}  // namespace kestrel::search_node
