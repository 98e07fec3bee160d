// Gives partitions that are searched far more often than the rest additional replicas.
// Not thread-safe.
#pragma once

#include <map>
#include <utility>

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

class TrafficMonitor {
 public:
  // At the end of each measurement window, changes each extra_replica_count by at most 1.
  void update_replica_counts(const ClusterView& view, pb::Manifest& manifest);

 private:
  // Returns each partition's searches per second since the last call.
  std::map<PartitionId, double> measure_search_rates(const ClusterView& view, TimeMs window_ms);

  // Keyed by node incarnation and segment.
  std::map<std::pair<std::uint64_t, SegmentId>, std::uint64_t> search_counts_;
  TimeMs window_start_ms_ = 0;
  // Consecutive windows in which the partition did not need its last extra replica.
  std::map<PartitionId, int> idle_window_counts_;
};

}  // namespace kestrel::planner
