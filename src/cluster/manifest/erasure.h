// What an erasure requires of the manifest and its builds. Pure functions.
#pragma once

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Returns the least time between the starts of two batches of erasures.
TimeMs compute_batch_interval_ms(const pb::Manifest& manifest);

// Whether all that the job reads, has built or will build lacks the rows that were deleted up to
// `position`.
bool reflects_position(const pb::Job& job, LogPosition position);

// Whether the objects of a build may hold data of an erasure up to progress.rebuilt_position. No
// manifest with that progress needs such a build, except for a pin.
bool may_hold_erased_data(const pb::ErasureProgress& progress, std::uint64_t build_id);
// Likewise for the build that has written `key`. False for any other key.
bool may_hold_erased_data(const pb::ErasureProgress& progress, const std::string& key);

// Whether nodes and the store have yet to confirm that they hold no data up to rebuilt_position.
inline bool is_purging(const pb::ErasureProgress& progress) {
  return progress.done_position() < progress.rebuilt_position();
}

}  // namespace kestrel::manifest
