// A cold segment keeps its size, and starts from a mask checkpoint.
#include "index/common/row_costs.h"
#include "roles/search_node/cold_segment.h"
#include "roles/search_node/mask_checkpointer.h"
#include "roles/search_node/segment_policy.h"

namespace kestrel::search_node {
namespace {

class ColdPolicy final : public SegmentPolicy {
 public:
  explicit ColdPolicy(Context context)
      : context_(std::move(context)),
        checkpointer_(context_.options, context_.cache, context_.table) {}

  std::uint64_t estimate_memory_bytes(const pb::Segment& segment) const override {
    return segment.attribute_memory_bytes() +
           (segment.memory_bytes() > 0
                ? segment.memory_bytes()
                : segment.row_count() * index::kResidentBytesPerRow[Tier::kCold]);
  }

  // The controller has placed a live segment by its real size.
  std::uint64_t get_load_limit_bytes(const SegmentAssignment& assignment) const override {
    return assignment.is_live ? UINT64_MAX : context_.memory.get_staging_limit_bytes();
  }

  SegmentLoad::OpenFunction make_open_function(const SegmentAssignment& assignment) override {
    return [this, assignment](SegmentLoad& load, const std::stop_token&) -> Status {
      std::shared_ptr<ServedSegment> segment;
      RETURN_IF_ERROR(context_.cache.open_file(assignment, [&](const Path& path) -> Status {
        ASSIGN_OR_RETURN(segment, open_cold_segment(assignment.segment, path));
        return {};
      }));
      RETURN_IF_ERROR(context_.cache.read_attribute_file(
          assignment, std::bind_front(&ServedSegment::load_attribute_file, segment)));
      load.set_segment(segment);
      checkpointer_.restore_masks(*segment);
      segment->summarize_attributes();
      return {};
    };
  }

  Clock::duration maintain_segments() override {
    for (auto& [segment_id, slot] : context_.slots.get_slots()) {
      if (!slot.assignment.is_unloaded || (slot.load && !slot.is_served)) continue;
      context_.slots.unload_segment(slot);
      context_.cache.remove_index_file(slot.assignment.segment);
    }
    return Clock::duration::max();
  }

 private:
  const Context context_;
  MaskCheckpointer checkpointer_;
};

}  // namespace

std::unique_ptr<SegmentPolicy> make_cold_policy(SegmentPolicy::Context context) {
  return std::make_unique<ColdPolicy>(std::move(context));
}

}  // namespace kestrel::search_node
