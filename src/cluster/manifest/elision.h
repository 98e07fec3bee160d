// Keeps manifest updates small. Every node reads every update, and a handoff makes a few for each
// partition, so whole manifests would cost traffic quadratic in the partition count.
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

}  // namespace kestrel::manifest
