// Draws stored images, as queries for the measurement of recall.
#pragma once

#include "base/tier.h"
#include "index/common/segment_index.h"

namespace kestrel::search_node {

// Returns a random unmasked image of `index`, which belongs to `tier`, or nothing if a few draws
// find none. Blocks on disk reads in the cold tier.
Result<std::optional<ImageRow>> sample_image(Tier tier, const index::SegmentIndex& index,
                                             index::ReadView view, std::uint64_t seed);

}  // namespace kestrel::search_node
