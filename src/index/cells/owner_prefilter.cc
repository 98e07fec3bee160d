#include "index/cells/owner_prefilter.h"

#include <cstring>

#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

void prefilter_owners_portable(const OwnerPrefilter& prefilter, const std::uint16_t* slot_owners,
                               TileMatches* tiles, std::size_t tile_count) {
  for (TileMatches& match : std::span(tiles, tile_count)) {
    for (std::size_t slot = 0; slot < kTileSize; ++slot) {
      const std::uint16_t owner = slot_owners[match.tile * kTileSize + slot];
      std::uint8_t bits = UINT8_MAX;
      for (int nibble = 0; nibble < 4; ++nibble)
        bits &= prefilter.bits_by_nibble[nibble][owner >> 4 * nibble & 15];
      match.slot_mask &= ~(std::uint32_t{bits == 0} << slot);
    }
  }
}

}  // namespace

OwnerPrefilter OwnerPrefilter::create(std::span<const std::uint8_t> visible_owners) {
  OwnerPrefilter prefilter{};
  std::size_t visible_count = 0;
  for (std::size_t first = 0; first < visible_owners.size(); first += 64) {
    std::uint64_t words[8];
    std::memcpy(words, &visible_owners[first], sizeof(words));
    std::uint64_t flags = 0;
    for (const std::uint64_t word : words) flags |= word;
    for (std::size_t owner = first; flags != 0 && owner < first + 64; ++owner) {
      if (visible_owners[owner] == 0) continue;
      for (int nibble = 0; nibble < 4; ++nibble)
        prefilter.bits_by_nibble[nibble][owner >> 4 * nibble & 15] |= 1 << visible_count % 8;
      ++visible_count;
    }
  }
  return prefilter;
}

void OwnerPrefilter::filter_tiles(const std::uint16_t* slot_owners,
                                  std::span<TileMatches> tiles) const {
  simd::select_kernel(prefilter_owners_portable, prefilter_owners_avx2, prefilter_owners_avx2)(
      *this, slot_owners, tiles.data(), tiles.size());
}

}  // namespace kestrel::cells
