#pragma once

#include "roles/search_node/segment_policy.h"

namespace kestrel::search_node {

// Keeps a hot node's growing indexes within its MemoryBudget. Above the index limit no further
// segment is loaded. Above it by one margin, staged segments give way; by two,
// retired segments are released early; by three, the segments stop indexing uploads.
//
// It unloads a live segment that still indexes only if the manifest says so, which the controller
// does for one replica of a partition, while another serves it.
void enforce_memory_limit(const SegmentPolicy::Context& context);

}  // namespace kestrel::search_node
