#pragma once

#include <cstdint>

#include "base/types.h"
#include "base/vector.h"

namespace kestrel {

// One uploaded copy of an image: the input of every index build and hot insert.
// Trivially copyable and free of padding, so row files store it as is (little-endian).
struct ImageRow {
  ImageId image_id;
  ProductId product_id;
  MerchantId merchant_id;
  LogPosition position;
  TimeMs uploaded_at_ms;
  // 1 if the product is delisted at the position that the row's container reflects, otherwise 0.
  std::uint16_t is_delisted;
  CategoryId category_id;
  std::uint32_t attribute_id;  // In the AttributeTable that accompanies the row. 0 means no values.
  HalfVector vector;

  bool operator==(const ImageRow&) const = default;
};
static_assert(sizeof(ImageRow) == 176);

}  // namespace kestrel
