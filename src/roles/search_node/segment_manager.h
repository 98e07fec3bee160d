#pragma once

#include <condition_variable>
#include <thread>

#include "base/mutex.h"
#include "base/progress_timer.h"
#include "roles/search_node/segment_loader.h"

namespace kestrel::search_node {

// Makes the table hold the segments that the manifest assigns to this node, and reports them. Its
// own thread runs the loader and the tier's policy. Thread-safe.
class SegmentManager {
 public:
  // Borrows both arguments.
  SegmentManager(const NodeOptions& options, SegmentTable& table);
  ~SegmentManager();

  void set_manifest(std::shared_ptr<const pb::Manifest> manifest);
  // Sets `segments`, the memory fields, some `metrics`, and `is_ready`: whether every live segment
  // is ready.
  void fill_status(pb::NodeStatus& status) const;
  const SegmentCache& get_cache() const { return cache_; }

 private:
  SegmentPolicy::Context make_context(SegmentTable& table);
  void request_reconciliation();
  // Returns after `interval` or a request, with the new manifest if there is one.
  std::shared_ptr<const pb::Manifest> wait_for_request(const std::stop_token& stop_token,
                                                       Clock::duration interval);
  void run_reconciliations(const std::stop_token& stop_token);
  void apply_manifest(const std::shared_ptr<const pb::Manifest>& manifest);
  void purge_erased_files();
  void fill_segment_status(const SegmentSlot& slot, pb::SegmentStatus& status) const;
  // Returns true if reported_segments_ has changed.
  bool publish_status();

  const NodeOptions& options_;
  SegmentCache cache_;
  ProgressTimer reconciliation_timer_;

  mutable Mutex mutex_;
  std::shared_ptr<const pb::Manifest> new_manifest_ ABSL_GUARDED_BY(mutex_);
  bool is_reconciliation_requested_ ABSL_GUARDED_BY(mutex_) = false;
  pb::NodeStatus status_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any condition_;

  // Only thread_ uses these.
  bool has_manifest_ = false;
  pb::ErasureProgress erasure_progress_;
  pb::ErasureReport erasure_report_;
  // The ID, readiness and evicted position of each segment in the last heartbeat request.
  std::vector<std::tuple<SegmentId, bool, std::uint64_t>> reported_segments_;
  MemoryBudget memory_;
  SegmentSlots slots_;
  const std::unique_ptr<SegmentPolicy> policy_;
  SegmentLoader loader_;

  std::jthread thread_;
};

}  // namespace kestrel::search_node
