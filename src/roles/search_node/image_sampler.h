// Draws stored images, as queries for the measurement of recall.
#pragma once

#include <random>

#include "index/common/segment_index.h"

namespace kestrel::search_node {

// Both return the image ID of a random row, which may be masked, or nothing if there is none.
Result<std::optional<ImageId>> draw_hot_image_id(const index::SegmentIndex& index,
                                                 index::ReadView view, std::mt19937_64& random);
Result<std::optional<ImageId>> draw_cold_image_id(const index::SegmentIndex& index,
                                                  index::ReadView view, std::mt19937_64& random);
using DrawFunction = decltype(&draw_hot_image_id);

// Returns a random unmasked image of `index`, or nothing if a few draws find none.
Result<std::optional<ImageRow>> sample_image(DrawFunction draw_image_id,
                                             const index::SegmentIndex& index, index::ReadView view,
                                             std::uint64_t seed);

}  // namespace kestrel::search_node
