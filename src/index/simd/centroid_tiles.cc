#include "index/simd/centroid_tiles.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "index/simd/cold_kernels.h"
#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

void compute_centroid_keys_portable(const CentroidQuery& query, const CentroidTile* tiles,
                                    std::size_t tile_count, std::uint32_t first_index,
                                    CentroidKey* keys) {
  for (const CentroidTile& tile : std::span(tiles, tile_count)) {
    for (std::size_t slot = 0; slot < kCentroidsPerTile; ++slot) {
      std::int32_t sum = -query.bias_product;
      for (std::size_t axis = 0; axis < kDimension; ++axis) {
        sum += tile.components[axis / 4][slot][axis % 4] * query.components[axis];
      }
      const float distance =
          tile.offsets[slot] - tile.scales[slot] * query.inverse_norm * static_cast<float>(sum);
      *keys++ = static_cast<CentroidKey>(std::max(distance, 0.0F)) << kKeyIndexBits | first_index++;
    }
  }
}

std::uint32_t find_min_difference_portable(const CentroidKey* keys, std::size_t key_count,
                                           CentroidKey min_key) {
  std::uint32_t difference = std::numeric_limits<std::uint32_t>::max();
  for (const CentroidKey key : std::span(keys, key_count)) {
    difference = std::min(difference, key - min_key);
  }
  return difference;
}

void pack_centroid(const Vector& centroid, std::size_t slot, CentroidTile& tile) {
  float max_magnitude = 1e-6F;
  for (const float value : centroid) max_magnitude = std::max(max_magnitude, std::fabs(value));
  const float step = max_magnitude / (kCentroidBias - 1);
  int squared_norm = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto level = static_cast<int>(centroid[axis] / step + (kCentroidBias + 0.5F));
    tile.components[axis / 4][slot][axis % 4] = level;
    squared_norm += (level - kCentroidBias) * (level - kCentroidBias);
  }
  tile.scales[slot] = 2 * step * kKeyUnitsPerDistance;
  tile.offsets[slot] = (1 + step * step * static_cast<float>(squared_norm)) * kKeyUnitsPerDistance;
}

}  // namespace

CentroidQuery::CentroidQuery(const Int8Vector& vector)
    : inverse_norm(compute_inverse_norm(vector)) {
  std::ranges::copy(vector, components);
  int sum = 0;
  for (const std::int8_t component : vector) sum += component;
  bias_product = kCentroidBias * sum;
}

std::vector<CentroidTile> pack_centroids(std::span<const Vector> centroids) {
  CentroidTile unused_tile{};
  std::ranges::fill(unused_tile.offsets, static_cast<float>(kUnusedSlotDistance));
  std::vector tiles((centroids.size() + kCentroidsPerTile - 1) / kCentroidsPerTile, unused_tile);
  for (std::size_t index = 0; index < centroids.size(); ++index) {
    pack_centroid(rotate_vector(centroids[index]), index % kCentroidsPerTile,
                  tiles[index / kCentroidsPerTile]);
  }
  return tiles;
}

Vector unpack_centroid(std::span<const CentroidTile> tiles, std::size_t index) {
  const CentroidTile& tile = tiles[index / kCentroidsPerTile];
  const std::size_t slot = index % kCentroidsPerTile;
  const float step = tile.scales[slot] / (2 * kKeyUnitsPerDistance);
  Vector centroid;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const int level = tile.components[axis / 4][slot][axis % 4] - kCentroidBias;
    centroid[axis] = step * static_cast<float>(level);
  }
  return centroid;
}

void compute_centroid_keys(const CentroidQuery& query, std::span<const CentroidTile> tiles,
                           std::uint32_t first_index, CentroidKey* keys) {
  select_kernel(compute_centroid_keys_portable, compute_centroid_keys_avx2,
                compute_centroid_keys_avx512)(query, tiles.data(), tiles.size(), first_index, keys);
}

CentroidKey find_next_key(std::span<const CentroidKey> keys, CentroidKey min_key) {
  const auto kernel = select_kernel(find_min_difference_portable, find_min_difference_avx2,
                                    find_min_difference_avx512);
  const CentroidKey key = min_key + kernel(keys.data(), keys.size(), min_key);
  return key < min_key ? std::numeric_limits<CentroidKey>::max() : key;
}

}  // namespace kestrel::simd
