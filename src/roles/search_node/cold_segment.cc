#include "roles/search_node/cold_segment.h"

#include "index/attributes/cold_attributes.h"
#include "index/columns/store_file.h"

namespace kestrel::search_node {
namespace {

class ColdServedSegment final : public ServedSegment, public CheckpointTarget {
 public:
  ColdServedSegment(const pb::Segment& descriptor,
                    const std::shared_ptr<cold::ColdSegment>& segment)
      : ServedSegment(descriptor, segment, cold::create_attribute_store(*segment)),
        segment_(*segment) {}

  CheckpointTarget* get_checkpoint_target() override { return this; }

  MaskCheckpoint make_checkpoint(LogPosition position, TimeMs time_ms) const override {
    return {.index_checksum = get_descriptor().index_file().checksum(),
            .position = position,
            .time_ms = time_ms,
            .encoded_flags = segment_.get_masks().encode_flags(position),
            .encoded_attributes =
                has_changed_attributes() ? columns::encode_store(*get_attributes(), position) : ""};
  }

  bool has_changed_attributes() const override {
    return has_restored_attributes_ || get_attributes()->has_changed_after(0);
  }

  void summarize_attributes() override {
    cold::summarize_attributes(segment_, get_mutable_attributes());
  }

  Result<AttributeValues> find_attributes(const ImageRow& row,
                                          LogPosition read_position) const override {
    return cold::find_attributes(segment_, *get_attributes(), row, read_position);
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
    if (!checkpoint.encoded_attributes.empty()) {
      RETURN_IF_ERROR(columns::load_store(checkpoint.encoded_attributes, get_mutable_attributes()));
      has_restored_attributes_ = true;
    }
    segment_.get_masks().restore_flags(checkpoint.encoded_flags);
    set_initial_position(checkpoint.position);
    return {};
  }

 private:
  Status update_index(const RecordBatch& records, bool /*is_memory_full*/) override {
    std::vector<index::RowChangeRun> runs;
    std::vector<const AttributeChange*> attribute_changes;
    for (const auto& record : records) {
      record->append_runs(get_applied_position(), runs);
      for (const AttributeChange& change : record->get_attribute_changes(get_applied_position()))
        attribute_changes.push_back(&change);
    }
    RETURN_IF_ERROR(segment_.apply_batch(runs));
    return cold::apply_changes(segment_, attribute_changes, get_mutable_attributes());
  }

  cold::ColdSegment& segment_;
  bool has_restored_attributes_ = false;
};

}  // namespace

Result<std::shared_ptr<ServedSegment>> open_cold_segment(const pb::Segment& descriptor,
                                                         const Path& path) {
  if (!descriptor.has_index_file()) return std::make_shared<ServedSegment>(descriptor, nullptr);
  ASSIGN_OR_RETURN(std::unique_ptr<cold::ColdSegment> segment, cold::ColdSegment::open(path));
  return std::make_shared<ColdServedSegment>(descriptor, std::move(segment));
}

}  // namespace kestrel::search_node
