// The product attributes of the synthetic catalog, which are independent of its vectors.
#pragma once

#include <cmath>

#include "base/attribute_values.h"
#include "base/bytes.h"
#include "base/types.h"
#include "cluster/proto/attributes.pb.h"

namespace kestrel::synthetic {

// The indexes of the attributes in make_product_schema.
enum ProductAttribute : std::uint8_t { kPriceCents, kMinOrder, kInStock, kColors };

inline constexpr std::uint32_t kColorCount = 16;

// Declares price_cents, min_order, in_stock and colors, with the tags c0 to c15.
pb::AttributeSchema make_product_schema();

// Prices are log-uniform from 1 to 1,100 euros. `quantile` lies in [0, 1].
inline std::int32_t compute_price(double quantile) {
  return static_cast<std::int32_t>(std::lround(100 * std::exp(7 * quantile)));
}
inline std::int32_t draw_price(std::uint64_t seed) {
  return compute_price(static_cast<double>(mix_bits(~seed) >> 32) * 0x1p-32);
}

// Inclusive.
struct PriceRange {
  std::int32_t min_cents;
  std::int32_t max_cents;
};

// Returns the range around the median price that holds this share of the products.
inline PriceRange make_price_range(double share) {
  return {compute_price(0.5 - share / 2), compute_price(0.5 + share / 2)};
}

// 80% of the products are in stock, and 62.5% have a minimum order of at most 100.
struct ProductValues {
  explicit ProductValues(ProductId product_id);

  AttributeValues pack_words() const;
  // The field `attributes` of an upload.
  std::string format_json() const;

  std::int32_t price_cents;
  std::uint32_t min_order;
  bool in_stock;
  std::uint32_t color;
};

}  // namespace kestrel::synthetic
