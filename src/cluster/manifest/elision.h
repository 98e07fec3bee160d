// The encoding of manifest updates that are not deltas: those below the feature level of deltas,
// and reservations.
#pragma once

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Replaces the routing nodes, partitions, tasks and node list that equal those of `current` with
// references to them.
void elide_unchanged_parts(const pb::Manifest& current, pb::ManifestUpdate& update);

// The inverse. Returns kFailedPrecondition for a reference that `current` does not resolve, or for
// a changed routing node.
Result<pb::Manifest> expand_unchanged_parts(const pb::Manifest& current,
                                            const pb::ManifestUpdate& update);

// Returns kFailedPrecondition if a routing node of `next` differs from the one with its ID in
// `current`.
Status check_routing_nodes(const pb::Manifest& current, const pb::Manifest& next);

}  // namespace kestrel::manifest
