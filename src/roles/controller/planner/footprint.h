// The memory and disk space of partitions. Each figure is the best one known: what a replica
// reports, then what the builder measured, then the bounds of index/common/row_costs.h.
#pragma once

#include <vector>

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

struct Footprint {
  double row_count = 0;
  double memory_bytes = 0;
  // A hot node uses this space only if it is spare.
  double disk_bytes = 0;

  Footprint& operator+=(const Footprint& other);
  Footprint operator*(double factor) const;
};

Footprint measure_segment(const ClusterView& view, Tier tier, const pb::Partition& partition,
                          const pb::Segment& segment);

// Returns one footprint for each partition of the committed layout, or of the layout that
// `import_job` stages. An unbuilt partition of an import is estimated from the built ones.
std::vector<Footprint> measure_partitions(const ClusterView& view, const pb::Manifest& manifest,
                                          Tier tier, const pb::Job* import_job = nullptr);

// The footprint of one row of `total`: the usual bounds, until it has enough rows to be measured.
Footprint compute_row_footprint(Tier tier, const Footprint& total);

}  // namespace kestrel::planner
