// Moves jobs through the phases of cluster/manifest/job_phase.h. Not thread-safe.
//
// A job commits when every staged partition is ready on at least one replica, or can be loaded only
// after the commit (blocked_jobs.h). It waits for the other responsive replicas for a bounded time.
#pragma once

#include <map>

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

class JobTracker {
 public:
  void advance_jobs(const ClusterView& view, pb::Manifest& manifest);

 private:
  bool is_ready_to_commit(const ClusterView& view, const pb::Manifest& manifest,
                          const pb::Job& job);

  // For each job, the observed time since which every staged partition has had a ready replica.
  std::map<std::uint64_t, TimeMs> available_times_ms_;
};

}  // namespace kestrel::planner
