// Bounds of the upload times in a manifest's position ranges.
//
// Time never decreases with position, except at one end of a bulk import (pb::ImportOverlap, or
// pb::EarlierUploads), and among the cold rows of appending imports. The tiers' time ranges can
// then overlap.
#pragma once

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// No hot image is older.
TimeMs get_min_hot_time_ms(const pb::Manifest& manifest);
// No cold image is newer.
TimeMs get_max_cold_time_ms(const pb::Manifest& manifest);

// The time by which a handoff selects the item at `position`. It never decreases with position.
TimeMs get_handoff_time_ms(const pb::Manifest& manifest, LogPosition position, TimeMs time_ms);

}  // namespace kestrel::manifest
