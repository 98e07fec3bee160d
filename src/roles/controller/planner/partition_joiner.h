// Joins sibling partitions that have shrunk, or that the partition limit has outgrown. Not
// thread-safe.
//
// A join is a job with one build task, whose input is that of all its partitions. Its staged tree
// is set from the start, so that the builder can route logged rows. The nodes of its first
// partition load the result. A tier runs one join at a time, and gives it up when in doubt.
#pragma once

#include <optional>

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

class PartitionJoiner {
 public:
  // Records peak row counts, and starts and cancels joins. Call it after start_jobs.
  void update_joins(const ClusterView& view, pb::Manifest& manifest);

 private:
  struct Timers {
    TimeMs next_search_time_ms = 0;
    std::optional<TimeMs> due_time_ms;  // Set while some partitions could be joined.
  };

  void update_tier(const ClusterView& view, Tier tier, pb::Manifest& manifest);

  PerTier<Timers> timers_;
};

// Replaces the job's partitions with its staged one.
void commit_join(const pb::Job& job, pb::Manifest& manifest);

}  // namespace kestrel::planner
