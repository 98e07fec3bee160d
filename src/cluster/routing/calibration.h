// Measures how far beyond its own cell a search must look. Internal to this library.
#pragma once

#include "cluster/proto/routing.pb.h"
#include "cluster/routing/centroid.h"

namespace kestrel::routing {

// Sets the ratios and sample_hit_distance of `node`. `sample` is a uniform
// sample of `row_count` rows.
void calibrate_node(std::span<const FixedPointVector> sample, std::uint64_t row_count,
                    std::span<const FixedPointVector> centroids, std::size_t thread_count,
                    pb::RoutingNode& node);

}  // namespace kestrel::routing
