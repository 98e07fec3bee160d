// The element of ReadResponse.packed_hits, which spares both ends one allocation per hit.
#pragma once

#include <cstdint>

namespace kestrel {

// The fields are those of pb::Image. The layout is part of the wire format.
struct PackedHit {
  std::uint64_t image_id;
  std::uint64_t product_id;
  std::uint64_t merchant_id;
  std::uint64_t position;
  std::int64_t uploaded_at_ms;
  float score;
  std::uint32_t category_id;
};
static_assert(sizeof(PackedHit) == 48);

}  // namespace kestrel
