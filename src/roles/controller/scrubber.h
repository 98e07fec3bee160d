#pragma once

#include <functional>
#include <set>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

// Reads the segment's index file and row files from the store and verifies their checksums.
// Returns kDataLoss if one is corrupt or missing. `throttle` runs after each read with its size.
Status scrub_segment(store::ObjectStore& store, const pb::Segment& segment,
                     const std::function<void(std::uint64_t byte_count)>& throttle);

// Returns the committed segments with a file that the store does not list.
Result<std::set<SegmentId>> list_incomplete_segments(store::ObjectStore& store,
                                                     const pb::Manifest& manifest);

}  // namespace kestrel::controller
