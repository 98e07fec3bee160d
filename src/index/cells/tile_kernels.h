// The centroids and sign codes of cells, and the kernels that scan them. Every function is
// thread-safe and gives identical results for every instruction set.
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

// A cell's or a group's center, which is `scale` times `code`.
struct Centroid {
  simd::Int8Vector code;
  float scale;
  float squared_norm;
  // Of the photos around it. The mean is an estimate once nodes are appended or removed.
  // For outliers it is the square of the maximum, so that a gap never hides one from its own
  // vector.
  float max_radius;
  float mean_squared_radius;
};

struct RankedCenter {
  float squared_distance;  // From the query.
  std::uint32_t index;
};

// Admits a centroid if its radius reaches within `distance` of the query, and if its squared
// distance is at most `limit`, or exceeds its mean squared radius by at most `max_excess`.
struct CenterLimits {
  // `Value` is float, or a vector of floats for several centroids. An admitted lane is -1.
  template <typename Value>
  [[gnu::always_inline]] auto admits_gap(Value squared_distance, Value mean_squared_radius) const {
    return (squared_distance <= limit) | (squared_distance <= mean_squared_radius + max_excess);
  }
  template <typename Value>
  [[gnu::always_inline]] auto admits_center(Value squared_distance, Value max_radius,
                                            Value mean_squared_radius) const {
    const Value reach = distance + max_radius;
    return admits_gap(squared_distance, mean_squared_radius) & (squared_distance <= reach * reach);
  }
  [[gnu::always_inline]] bool admits_center(float squared_distance,
                                            const Centroid& centroid) const {
    return admits_center(squared_distance, centroid.max_radius, centroid.mean_squared_radius) != 0;
  }

  float distance;
  float limit;
  float max_excess;
};

struct ScanBall {
  CenterLimits cell_limits;
  float code_factor;
};

struct QueuedExtent {
  RankedCenter cell;
  std::uint32_t extent;
};

// The slots of a tile that pass a test, with bit i for slot i.
struct TileMatches {
  std::uint32_t tile;
  std::uint32_t slot_mask;
  std::uint32_t cell;
};

// One scan ends after this many extents, or soon after this many tiles with a match.
inline constexpr std::size_t kMaxScannedExtentCount = 384;
inline constexpr std::size_t kMaxMatchCount = 512;
inline constexpr std::size_t kMatchCapacity = kMaxMatchCount + 10 * kMaxExtentTileCount;
// Kernels read this many elements beyond the end of a list, and only prefetch what those name.
inline constexpr std::size_t kListPadding = 32;

struct ExtentScan {
  const float* query;
  const Centroid* centroids;
  const Extent* extents;
  const SignTile* tiles;
  ScanBall balls[2];
  std::size_t ball_count;
  bool skips_codes;  // Every slot matches, in each tile whose radius reaches a ball.
};

struct ScanProgress {
  std::size_t extent_count;  // The first ones of the queue.
  std::size_t queue_size;
  std::size_t tile_count;
  std::size_t match_count;
};

struct TileKernels {
  // Writes the centroids of `indexes` that `limits` admits, in order, and returns their count.
  // `centers` must hold count + kListPadding elements.
  std::size_t (*select_centers)(const simd::Int16Query& query, const Centroid* centroids,
                                const std::uint32_t* indexes, std::size_t count,
                                const CenterLimits& limits, RankedCenter* centers);
  // Scans the first extents of `queue`, and appends those that follow them in their cells. `queue`
  // must have room for kMaxScannedExtentCount + kListPadding more, and `matches` for
  // kMatchCapacity.
  ScanProgress (*scan_extents)(const ExtentScan& scan, QueuedExtent* queue, std::size_t queue_size,
                               TileMatches* matches);
};

extern const TileKernels kPortableTileKernels;
extern const TileKernels kAvx2TileKernels;
extern const TileKernels kAvx512TileKernels;

// Returns the functions for simd::get_instruction_set().
const TileKernels& get_tile_kernels();

}  // namespace kestrel::cells
