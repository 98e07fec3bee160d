// The inner loop of exact search: which products can be near which of many queries.
#pragma once

#include <span>

#include "base/vector.h"

namespace kestrel::load {

inline constexpr std::size_t kPanelWidth = 64;
inline constexpr std::size_t kProductsPerTile = 4;

// kPanelWidth unit vectors, transposed so that each occupies one SIMD lane. An unused lane is zero.
struct alignas(64) QueryPanel {
  float components[kDimension][kPanelWidth];
  float max_distances[kPanelWidth];
};

// A ball that holds every image of a product.
struct ProductBall {
  Vector center;
  float squared_center_norm;
  float radius;
};

ProductBall compute_ball(std::span<const Vector> images);

// Sets bit q of query_masks[p] if balls[p] has a point within panel.max_distances[q] of query q.
// Rounding can only set further bits. The number of balls is a multiple of kProductsPerTile.
void filter_products(const QueryPanel& panel, std::span<const ProductBall> balls,
                     std::uint64_t* query_masks);

}  // namespace kestrel::load
