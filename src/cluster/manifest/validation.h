#pragma once

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Returns kFailedPrecondition unless, in `next`, exactly one segment answers for every pair of a
// vector and a position, and nothing that nodes derived from `current` has changed its meaning.
// `record_position` is the first position of the record that holds the change.
Status validate_transition(const pb::Manifest& current, const pb::Manifest& next,
                           LogPosition record_position);

}  // namespace kestrel::manifest
