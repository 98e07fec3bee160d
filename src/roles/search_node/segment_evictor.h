#pragma once

#include "roles/search_node/eviction_horizon.h"
#include "roles/search_node/segment_policy.h"

namespace kestrel::search_node {

// Evicts handed-off and deleted rows by replacing one hot segment at a time with a compacted copy.
// Not thread-safe.
class SegmentEvictor {
 public:
  // Borrows `context`, whose slots must hold HotSegment objects.
  explicit SegmentEvictor(const SegmentPolicy::Context& context)
      : context_(context), horizon_(context.options.retirement_delay) {}

  // Starts at most one compaction, and updates the eviction state of every slot.
  void start_compaction(LogPosition watermark);
  void finish_compactions();
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  void finish_compaction(SegmentSlot& slot, const Status& result);

  const SegmentPolicy::Context& context_;
  EvictionHorizon horizon_;
  std::uint64_t evicted_row_count_ = 0;
  std::uint64_t evicted_bytes_ = 0;
};

}  // namespace kestrel::search_node
