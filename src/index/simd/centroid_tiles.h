// Ranks centroids by their squared distance to a unit vector. Centroids are stored transposed, 16
// to a tile, so a distance needs no horizontal sum. Every function is thread-safe and gives
// bit-identical results for every instruction set.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/simd/quantization.h"

namespace kestrel::simd {

inline constexpr std::size_t kCentroidsPerTile = 16;
inline constexpr int kCentroidBias = 64;

struct alignas(64) CentroidTile {
  // [axis / 4][centroid][axis % 4]: a component in [-63, 63] plus kCentroidBias. With 7 bits, the
  // 16-bit pair sums of AVX2 cannot saturate.
  std::uint8_t components[kDimension / 4][kCentroidsPerTile][4];
  // The distance in key units is offset - scale * (components . unit vector).
  float scales[kCentroidsPerTile];
  float offsets[kCentroidsPerTile];
};

// A fixed-point squared distance above a centroid index, so keys are distinct and sort by distance.
using CentroidKey = std::uint32_t;
inline constexpr int kKeyIndexBits = 14;
inline constexpr std::uint32_t kMaxKeyCount = 1U << kKeyIndexBits;
inline constexpr float kKeyUnitsPerDistance = 60'000;
inline constexpr std::uint32_t kUnusedSlotDistance = (1U << (32 - kKeyIndexBits)) - 1;

// False for the unused slots of a tile and for the result of an exhausted find_next_key.
inline bool is_valid_key(CentroidKey key) { return key >> kKeyIndexBits != kUnusedSlotDistance; }
inline std::uint32_t get_key_index(CentroidKey key) { return key % kMaxKeyCount; }
inline float get_key_distance(CentroidKey key) {
  return static_cast<float>(key >> kKeyIndexBits) * (1 / kKeyUnitsPerDistance);
}

struct CentroidQuery {
  explicit CentroidQuery(const Int8Vector& vector);

  std::int8_t components[kDimension];
  std::int32_t bias_product = 0;  // kCentroidBias times the sum of the components.
  float inverse_norm;
};

std::vector<CentroidTile> pack_centroids(std::span<const Vector> centroids);
// Returns the centroid that the keys refer to, in the basis of rotate_vector.
Vector unpack_centroid(std::span<const CentroidTile> tiles, std::size_t index);

// Writes one key per slot of `tiles`, with consecutive indexes from `first_index`. The last index
// must be below kMaxKeyCount.
void compute_centroid_keys(const CentroidQuery& query, std::span<const CentroidTile> tiles,
                           std::uint32_t first_index, CentroidKey* keys);

// Returns the lowest key >= min_key, or an invalid key. The size of `keys` must be a multiple of
// kCentroidsPerTile.
CentroidKey find_next_key(std::span<const CentroidKey> keys, CentroidKey min_key);

}  // namespace kestrel::simd
