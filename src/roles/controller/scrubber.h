#pragma once

#include <functional>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

// Reads the segment's index file and row files from the store and verifies their checksums.
// Returns kDataLoss if one is corrupt or missing. `throttle` runs after each read with its size.
Status scrub_segment(store::ObjectStore& store, const pb::Segment& segment,
                     const std::function<void(std::uint64_t byte_count)>& throttle);

}  // namespace kestrel::controller
