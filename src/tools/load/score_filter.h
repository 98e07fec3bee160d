// The inner loop of exact search: float32 scores of many queries against many products.
#pragma once

#include <span>

#include "base/vector.h"

namespace kestrel::load {

inline constexpr std::size_t kPanelWidth = 64;

// kPanelWidth queries, transposed so that each occupies one SIMD lane.
struct alignas(64) QueryPanel {
  float components[kDimension][kPanelWidth];
  float min_scores[kPanelWidth];
};

// `images` holds synthetic::kImagesPerProduct vectors for each element of `query_masks`. Sets bit q
// of query_masks[p] if and only if an image of product p scores above panel.min_scores[q].
void filter_products(const QueryPanel& panel, const Vector* images,
                     std::span<std::uint64_t> query_masks);

}  // namespace kestrel::load
