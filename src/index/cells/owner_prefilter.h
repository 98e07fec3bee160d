// A SIMD test of the 16 owners of a tile, for a filter with few visible owners.
#pragma once

#include <span>

#include "index/cells/tile_kernels.h"

namespace kestrel::cells {

// Admits a superset of the visible owners. Each of those sets one of 8 bits in the entries of its
// four nibbles, and an owner is admitted if its entries have a common bit. With 20 visible owners,
// that admits under 1% of the others.
struct OwnerPrefilter {
  // See NodeFilter::visible_owners.
  static OwnerPrefilter create(std::span<const std::uint8_t> visible_owners);

  // Clears the bits of the rejected slots, with the same result for every instruction set.
  void filter_tiles(const std::uint16_t* slot_owners, std::span<TileMatches> tiles) const;

  std::uint8_t bits_by_nibble[4][16];
};

void prefilter_owners_avx2(const OwnerPrefilter& prefilter, const std::uint16_t* slot_owners,
                           TileMatches* tiles, std::size_t tile_count);

}  // namespace kestrel::cells
