// Measures how far beyond its own cell a search for the best match must look. Internal to this
// library. See journal/best-match-round.md.
#pragma once

#include "cluster/routing/centroid.h"

namespace kestrel::routing {

// Returns RoutingNode.match_ratio, under which about `lost_share` of planted matches are outside
// the route. Rows of `sample` within `product_radius` of each other count as one product.
//
// A planted match is a stored row whose query has moved along the difference between the means of
// two regions, as a garment's photo on another background has. Such offsets cross boundaries more
// directly than those between neighbors do. The query moves until another product is as near. The
// sample is sparser than the rows that it stands for, so the ratio errs toward the exact bound.
float calibrate_match_ratio(std::span<const FixedPointVector> sample,
                            std::span<const FixedPointVector> centroids, float product_radius,
                            double lost_share, std::size_t thread_count);

}  // namespace kestrel::routing
