// Reads manifest updates that are not deltas. Earlier releases reduced their unchanged routing
// nodes, partitions, tasks and node list to references, and a replay of the log must resolve those.
#pragma once

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Returns kFailedPrecondition for a reference that `current` does not resolve, or for a changed
// routing node.
Result<pb::Manifest> expand_unchanged_parts(const pb::Manifest& current,
                                            const pb::ManifestUpdate& update);

// Returns kFailedPrecondition if a routing node of `next` differs from the one with its ID in
// `current`.
Status check_routing_nodes(const pb::Manifest& current, const pb::Manifest& next);

}  // namespace kestrel::manifest
