#pragma once

#include <thread>

#include "roles/search_node/eviction_horizon.h"
#include "roles/search_node/hot_segment.h"
#include "roles/search_node/segment_policy.h"

namespace kestrel::search_node {

// Evicts handed-off and deleted rows in place, and rebuilds outdated cells, for one hot segment at
// a time, on threads of reduced priority. Not thread-safe.
class SegmentEvictor {
 public:
  // Borrows `context`, whose slots must hold HotSegment objects.
  explicit SegmentEvictor(const SegmentPolicy::Context& context)
      : context_(context), horizon_(context.options.retirement_delay) {}

  // Starts at most one eviction, and updates the eviction state of every slot.
  void advance_evictions(LogPosition watermark);
  void fill_metrics(pb::NodeStatus& status) const;

 private:
  // Without a watermark, it rebuilds the cells.
  void start_thread(std::shared_ptr<HotSegment> segment, std::optional<LogPosition> watermark);
  std::size_t get_thread_count() const;
  void run_eviction(HotSegment& segment, LogPosition watermark, const std::stop_token& stop_token);

  const SegmentPolicy::Context& context_;
  EvictionHorizon horizon_;
  std::atomic<std::uint64_t> evicted_row_count_ = 0;
  std::atomic<std::uint64_t> evicted_bytes_ = 0;
  std::shared_ptr<HotSegment> segment_;  // Null unless the thread has started.
  std::atomic<bool> has_finished_ = false;
  std::jthread thread_;
};

}  // namespace kestrel::search_node
