#pragma once

#include "base/file.h"
#include "roles/search_node/served_segment.h"

namespace kestrel::search_node {

// Ignores `path` if the segment has no index file. Returns kUnimplemented for a file of an unknown
// format version.
Result<std::shared_ptr<ServedSegment>> open_cold_segment(const pb::Segment& descriptor,
                                                         const Path& path);

}  // namespace kestrel::search_node
