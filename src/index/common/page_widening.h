#pragma once

#include <cmath>
#include <cstddef>

namespace kestrel::index {

// The margin of a first page, in standard deviations.
inline constexpr float kFirstPageDeviations = 2.4F;

// Returns the factor by which a later page searches farther than a first one.
//
// A product that the earlier pages missed is the best match of this one, so the probability of a
// miss must fall in proportion to the number of products on them. The margin that finding a product
// needs is about normally distributed.
inline float compute_page_widening(std::size_t excluded_product_count) {
  return std::sqrt(1 + 2 * std::log1p(static_cast<float>(excluded_product_count)) /
                           (kFirstPageDeviations * kFirstPageDeviations));
}

}  // namespace kestrel::index
