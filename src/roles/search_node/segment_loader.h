#pragma once

#include "roles/search_node/segment_policy.h"

namespace kestrel::search_node {

// Starts and retries the loads of assigned segments, reloads corrupt segments, and releases retired
// ones. Not thread-safe.
class SegmentLoader {
 public:
  // Borrows `policy`.
  SegmentLoader(SegmentPolicy::Context context, SegmentPolicy& policy)
      : context_(std::move(context)), policy_(policy) {}

  void update_assignments(std::span<const SegmentAssignment> assignments);
  // Takes the results of loads, and releases the retired segments that are due.
  void advance_slots();
  void start_loads();
  // True if a load is due that will not fit even after retired segments and a burst's memory are
  // freed. The controller may answer it with a handoff.
  bool lacks_memory_for(const SegmentSlot& slot) const;
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  // Returns true once a retired slot can be erased.
  bool advance_slot(SegmentSlot& slot);
  void finish_load(SegmentSlot& slot, const Status& result);
  bool has_disk_for(const SegmentSlot& slot) const;

  const SegmentPolicy::Context context_;
  SegmentPolicy& policy_;
  std::uint64_t failed_load_count_ = 0;
  std::uint64_t corrupt_segment_count_ = 0;
};

}  // namespace kestrel::search_node
