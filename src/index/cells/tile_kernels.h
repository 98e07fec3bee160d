// The sign codes of a cell, and the kernels that scan them. Every function is thread-safe and gives
// identical results for every instruction set.
//
// A node's code is the sign of each component of its offset from the cell's centroid. Seen from the
// centroid, the node's photos lie in a cone around that sign vector, between two radii. The 16
// nodes of a tile share the cone's angle and both radii. A ball around the query subtends a second
// cone, so a node is a candidate only if the angle between its sign vector and the query's offset
// is at most the sum of the two. That is one integer limit per tile on a weighted Hamming distance.
//
// The sign code and its random error follow RaBitQ (Gao and Long, arXiv 2405.12497). Unlike there,
// a node stores no norm or correction, and the test is a true bound if its factor is 1.
#pragma once

#include <bit>
#include <cstdint>

#include "index/cells/stop_rule.h"
#include "index/simd/quantization.h"

namespace kestrel::cells {

inline constexpr std::size_t kTileSize = 16;
inline constexpr std::size_t kMaxExtentTileCount = 16;

// Bit i of bytes[j][slot] is set if component 8j + i of the slot's offset is negative.
struct alignas(128) SignTile {
  std::uint8_t bytes[kDimension / 8][kTileSize];
};

// A radius byte has 32 steps per octave, and its highest value exceeds 2.
[[gnu::always_inline]] inline float decode_radius(std::uint8_t code) {
  return std::bit_cast<float>((120U << 23) + ((code + 2U) << 18));
}

// Consecutive tiles of one cell. The arrays bound the photos of each tile's nodes.
struct alignas(64) Extent {
  std::uint8_t max_radii[kMaxExtentTileCount];
  std::uint8_t min_radii[kMaxExtentTileCount];   // 0 stands for the radius 0.
  std::int8_t min_cosines[kMaxExtentTileCount];  // In units of 1 / 127.
  std::uint32_t first_tile;
  std::uint32_t node_count;   // The slots from this rank on were never used.
  std::uint32_t capacity;     // In nodes.
  std::uint32_t next_extent;  // Of the same cell, or 0.
};
static_assert(sizeof(Extent) == 64);

// A cell's centroid is `scale` times `code`.
struct CellOffset {
  const float* query;
  const std::int8_t* code;
  float scale;
  float squared_distance;  // Between the query and the centroid.
};

// A node passes if the sum of the weights of the axes on which its signs differ from `signs` is at
// most its tile's limit. The sum over the axes of byte rows j and j + 4 saturates at 255.
struct alignas(64) SignTest {
  std::uint8_t weights[kDimension];  // At most 63.
  std::int16_t max_sums[kMaxExtentTileCount];
  std::uint64_t signs;
  std::uint32_t tile_mask;  // The tiles whose radius reaches a ball.
};

// The slots of a tile that pass a test, with bit i for slot i.
struct TileMatches {
  std::uint32_t tile;
  std::uint32_t slot_mask;
  std::uint32_t cell = 0;  // The kernels leave it 0.
};

struct TileKernels {
  // Considers the first `tile_count` tiles of `extent`.
  void (*prepare_test)(const CellOffset& offset, const Extent& extent, std::size_t tile_count,
                       const Ball* balls, std::size_t ball_count, SignTest& test);
  // Writes one element for each tile of the mask that has a match, and returns the end. Tile i
  // of the mask has the index first_tile + i. It may overwrite one more element.
  // For each tile, scan_signs prefetches the next one of `later_tiles`. Spreading the prefetches
  // lets the misses overlap the arithmetic.
  TileMatches* (*scan_signs)(const SignTest& test, const SignTile* tiles, std::uint32_t first_tile,
                             const std::uint32_t* later_tiles, TileMatches* matches);
};

extern const TileKernels kPortableTileKernels;
extern const TileKernels kAvx2TileKernels;
extern const TileKernels kAvx512TileKernels;

// Returns the functions for simd::get_instruction_set().
const TileKernels& get_tile_kernels();

}  // namespace kestrel::cells
