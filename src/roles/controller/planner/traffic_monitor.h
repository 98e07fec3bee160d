// Turns the nodes' search counts into each partition's search_share and extra_replica_count.
// Not thread-safe.
#pragma once

#include <map>
#include <optional>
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
    // Whether searches gave one node of the tier far more than the mean CPU time.
    PerTier<bool> is_skewed = {};
  };

  // The counters at the start of a window, by node incarnation.
  struct Meter {
    // Returns nothing until the window has lasted `min_duration_ms`, and then starts the next.
    std::optional<Window> finish_window(const ClusterView& view, TimeMs min_duration_ms);

    std::map<std::pair<std::uint64_t, SegmentId>, std::uint64_t> search_counts;
    std::map<std::uint64_t, double> cpu_seconds;
    TimeMs start_time_ms = 0;
  };

  void add_surge_replicas(const ClusterView& view, Tier tier, Window& window,
                          pb::TierLayout& layout);
  void update_replica_counts(const ClusterView& view, Tier tier, Window& window,
                             pb::TierLayout& layout);

  Meter meter_;
  Meter surge_meter_;
  // When each partition last needed all of its extra replicas.
  std::map<PartitionId, TimeMs> needed_times_ms_;
};

}  // namespace kestrel::planner
