// Conditional manifest changes. Pure functions.
//
// The log stores updates forever and every follower evaluates them again, so a release must not
// change which updates apply_update accepts or what it returns for them.
#pragma once

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Returns the manifest that follows `current`, with the next version. `first_position` is that of
// the update's record. Errors: kAborted if expected_version is not current.version(), and
// kFailedPrecondition if the transition is invalid.
Result<pb::Manifest> apply_update(const pb::Manifest& current, const pb::ManifestUpdate& update,
                                  LogPosition first_position);

// Returns the update from `current` to `next`, without the large parts that are equal in both.
pb::ManifestUpdate make_update(const pb::Manifest& current, pb::Manifest next);

}  // namespace kestrel::manifest
