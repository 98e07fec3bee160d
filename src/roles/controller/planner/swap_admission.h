// Decides when built segments may be staged, so that the nodes of one memory pool together stay
// within their swap reserve. Lives for one planning step. Not thread-safe.
#pragma once

#include <optional>

#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {

class SwapAdmission {
 public:
  // Borrows both arguments, and sees later changes of `manifest`.
  SwapAdmission(const ClusterView& view, const pb::Manifest& manifest)
      : view_(view), manifest_(manifest) {}

  // A pool swaps one large partition at a time. `nodes` names the replicas that would load it.
  bool admit_rewrite(const pb::Partition& nodes) const;
  // A handoff stages all its segments together. One waits for a hot swap only if both do not fit.
  bool admit_handoff(const pb::Partition& committed, const pb::Partition& output);

 private:
  const ClusterView& view_;
  const pb::Manifest& manifest_;
  std::optional<ResourcePools> pools_;
};

}  // namespace kestrel::planner
