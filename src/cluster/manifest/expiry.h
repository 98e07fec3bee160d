// Which log records a manifest needs, and which may expire. Pure functions.
//
// Every read of the records after Manifest.expired_position succeeds. That position rises in a
// conditional update like any other, so a pin or an import that commits first prevents it, and one
// that commits later sees it.
#pragma once

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Search nodes and builders replay the records after this position for the committed segments.
// It is UINT64_MAX for a partition without any.
LogPosition find_replay_position(const pb::Partition& partition);
LogPosition find_replay_position(const pb::Manifest& manifest);

// No segment, job, pin or import of `manifest` needs a record up to this position, unless it has
// expired already.
LogPosition find_expirable_position(const pb::Manifest& manifest);

// Returns kFailedPrecondition if `next` needs an expired record, or lowers either position.
Status validate_expiry(const pb::Manifest& current, const pb::Manifest& next);

}  // namespace kestrel::manifest
