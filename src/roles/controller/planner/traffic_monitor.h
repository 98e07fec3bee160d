// Turns the nodes' search counts into each partition's search_share and extra_replica_count.
// Not thread-safe.
#pragma once

#include <map>
#include <utility>

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

class TrafficMonitor {
 public:
  // Changes the manifest only at the end of a measurement window.
  void update_partitions(const ClusterView& view, pb::Manifest& manifest);

 private:
  struct Window {
    std::map<PartitionId, double> search_rates;  // Per second.
    // Whether a host of the tier used enough CPU for its balance to matter.
    PerTier<bool> is_busy = {};
  };

  Window measure_window(const ClusterView& view, TimeMs window_ms);
  void update_replica_counts(const ClusterView& view, Tier tier, double total_rate, Window& window,
                             pb::TierLayout& layout);

  // The counters at the start of the window, by node incarnation.
  std::map<std::pair<std::uint64_t, SegmentId>, std::uint64_t> search_counts_;
  std::map<std::uint64_t, double> cpu_seconds_;
  TimeMs window_start_ms_ = 0;
  // When each partition last needed all of its extra replicas.
  std::map<PartitionId, TimeMs> needed_times_ms_;
};

}  // namespace kestrel::planner
