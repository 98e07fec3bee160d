// Opens the served segments of each tier. Both functions ignore `path` if the segment has no index
// file, and return kUnimplemented for a file of an unknown format version.
#pragma once

#include "base/file.h"
#include "roles/search_node/segment_assignment.h"
#include "roles/search_node/served_segment.h"

namespace kestrel::search_node {

Result<std::shared_ptr<ServedSegment>> open_hot_segment(
    const SegmentAssignment& assignment, std::shared_ptr<const routing::Router> router,
    const Path& path);
Result<std::shared_ptr<ServedSegment>> open_cold_segment(const pb::Segment& descriptor,
                                                         const Path& path);

}  // namespace kestrel::search_node
