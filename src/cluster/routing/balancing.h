// Equalizes the cells of k-means centroids. Internal to this library.
#pragma once

#include <span>
#include <vector>

#include "cluster/routing/centroid.h"

namespace kestrel::routing {

// Returns centroids near the given ones that are the nearest to about equal numbers of `points`.
// Assignment stays plain nearest-centroid, without weights. If every given centroid has a point,
// every returned one has. Deterministic.
std::vector<FixedPointVector> balance_centroids(std::span<const FixedPointVector> points,
                                                std::vector<FixedPointVector> centroids,
                                                std::size_t thread_count);

}  // namespace kestrel::routing
