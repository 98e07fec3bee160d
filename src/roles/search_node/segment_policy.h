#pragma once

#include "cluster/proto/node_status.pb.h"
#include "roles/search_node/memory_budget.h"
#include "roles/search_node/segment_cache.h"
#include "roles/search_node/segment_slots.h"

namespace kestrel::search_node {

// What differs between the tiers in the life of a segment. Only the manager's thread calls it.
class SegmentPolicy {
 public:
  // Everything is borrowed from the manager.
  struct Context {
    const NodeOptions& options;
    SegmentTable& table;
    SegmentCache& cache;
    SegmentSlots& slots;
    const MemoryBudget& memory;
    std::function<void()> request_reconciliation;
  };

  virtual ~SegmentPolicy() = default;

  // The memory of `segment` when it has just been opened.
  virtual std::uint64_t estimate_memory_bytes(const pb::Segment& segment) const = 0;
  // The most memory that all indexes may take together for the load of `assignment` to start.
  virtual std::uint64_t get_load_limit_bytes(const SegmentAssignment& assignment) const = 0;
  // The result runs on a load's thread, and borrows the policy.
  virtual SegmentLoad::OpenFunction make_open_function(const SegmentAssignment& assignment) = 0;

  virtual void set_manifest(const pb::Manifest& /*manifest*/) {}
  // Runs in each reconciliation after the first manifest. Returns how soon it must run again.
  virtual Clock::duration maintain_segments() { return Clock::duration::max(); }
  // Runs after the segment has left the node.
  virtual void release_segment(const pb::Segment& /*segment*/) {}
  virtual void fill_metrics(pb::NodeStatus& /*status*/) const {}
};

std::unique_ptr<SegmentPolicy> make_hot_policy(SegmentPolicy::Context context);
std::unique_ptr<SegmentPolicy> make_cold_policy(SegmentPolicy::Context context);

}  // namespace kestrel::search_node
