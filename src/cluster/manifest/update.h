// Conditional manifest changes. Pure functions.
//
// The log stores updates forever and every follower evaluates them again, so a release must not
// change which updates apply_update accepts or what it returns for them.
#pragma once

#include <memory>

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

using SharedManifest = std::shared_ptr<const pb::Manifest>;

// Returns the manifest that follows `current`, with the next version. `first_position` is that of
// the update's record. Errors: kAborted if expected_version is not current.version(), and
// kFailedPrecondition if the transition is invalid.
Result<pb::Manifest> apply_update(const pb::Manifest& current, const pb::ManifestUpdate& update,
                                  LogPosition first_position);

// The same, but after a delta the result shares its unchanged parts with `current`.
Result<SharedManifest> apply_update(const SharedManifest& current, const pb::ManifestUpdate& update,
                                    LogPosition first_position);
// The same for an update that the log has accepted. A delta is not validated again, so it costs
// about its own size.
Result<SharedManifest> replay_update(const SharedManifest& current,
                                     const pb::ManifestUpdate& update, LogPosition first_position);

// Returns the manifest that `update` proposes, without validating it. It borrows from `current`.
Result<SharedManifest> expand_update(const pb::Manifest& current, const pb::ManifestUpdate& update);

// Returns the update from `current` to `next`, without the large parts that are equal in both. It
// is a delta if the feature level of `current` allows one.
pb::ManifestUpdate make_update(const pb::Manifest& current, pb::Manifest next);

}  // namespace kestrel::manifest
