// The tile kernels, written once for every instruction set. The compiler vectorizes the loops over
// axes and tiles. `Isa` has internal linkage and provides:
//   collect_signs(values)                  the sign bits of 16 floats
//   multiply_codes(query, codes, products) the dot products of four codes
//   SignMatcher(test), with match_tile(tile, max_sum), which returns the mask of a tile
#pragma once

#include "index/cells/prefetch.h"
#include "index/cells/tile_kernels.h"

namespace kestrel::cells {

// A node passes if the sum of the weights of the axes on which its signs differ from `signs` is at
// most its tile's limit. The sum over the axes of byte rows j and j + 4 saturates at 255.
struct alignas(64) SignTest {
  std::uint8_t weights[kDimension];  // At most 63.
  std::int32_t max_sums[kMaxExtentTileCount];
  std::uint64_t signs;
  // Of the tiles to test. The ranks are relative to `first_tile`.
  std::uint32_t first_tile;
  std::uint32_t begin_rank;
  std::uint32_t end_rank;
};

template <typename Isa>
class TileKernelTemplate {
 public:
  static constexpr TileKernels make_kernels() { return {select_centers, scan_extents}; }

 private:
  using Floats [[gnu::vector_size(16)]] = float;

  static float select_min(float left, float right) { return left < right ? left : right; }
  static float select_max(float left, float right) { return left > right ? left : right; }
  static float compute_root(float value) { return __builtin_sqrtf(select_max(value, 0)); }

  static std::size_t select_centers(const simd::Int16Query& query, const Centroid* centroids,
                                    const std::uint32_t* indexes, std::size_t count,
                                    const CenterLimits& center_limits, RankedCenter* centers) {
    constexpr std::size_t kBlockSize = 4;
    constexpr std::size_t kLookahead = kListPadding - kBlockSize;
    const auto prefetch_centroid = [&](std::size_t rank) __attribute__((always_inline)) {
      prefetch_line(&centroids[indexes[rank]]);
      prefetch_line(&centroids[indexes[rank]].mean_squared_radius);
    };
    for (std::size_t rank = 0; rank < kLookahead; ++rank) prefetch_centroid(rank);
    const CenterLimits limits = center_limits;
    const float query_scale = 2 * query.inverse_norm;
    RankedCenter* end = centers;
    const auto select_block = [&](const std::uint32_t* block, std::size_t size)
        __attribute__((always_inline)) {
      const std::int8_t* codes[kBlockSize];
#pragma GCC unroll 4
      for (std::size_t rank = 0; rank < kBlockSize; ++rank)
        codes[rank] =
            reinterpret_cast<const std::int8_t*>(&centroids[block[rank < size ? rank : 0]]);
      Floats products;
      Isa::multiply_codes(reinterpret_cast<const std::int16_t*>(&query.components), codes,
                          reinterpret_cast<float*>(&products));
      // The four floats of each centroid are transposed, so that each lane tests one centroid.
      Floats rows[kBlockSize];
#pragma GCC unroll 4
      for (std::size_t rank = 0; rank < kBlockSize; ++rank)
        __builtin_memcpy(&rows[rank], codes[rank] + offsetof(Centroid, scale), sizeof(Floats));
      const Floats pairs[] = {__builtin_shufflevector(rows[0], rows[1], 0, 4, 1, 5),
                              __builtin_shufflevector(rows[2], rows[3], 0, 4, 1, 5),
                              __builtin_shufflevector(rows[0], rows[1], 2, 6, 3, 7),
                              __builtin_shufflevector(rows[2], rows[3], 2, 6, 3, 7)};
      const Floats scales = __builtin_shufflevector(pairs[0], pairs[1], 0, 1, 4, 5);
      const Floats squared_norms = __builtin_shufflevector(pairs[0], pairs[1], 2, 3, 6, 7);
      const Floats distances = 1 + squared_norms - query_scale * scales * products;
      const auto is_admitted =
          limits.admits_center(distances, __builtin_shufflevector(pairs[2], pairs[3], 0, 1, 4, 5),
                               __builtin_shufflevector(pairs[2], pairs[3], 2, 3, 6, 7));
#pragma GCC unroll 4
      for (std::size_t rank = 0; rank < size; ++rank) {
        *end = {distances[rank], block[rank]};
        end -= is_admitted[rank];
      }
    };
    std::size_t begin = 0;
    for (; begin + kBlockSize <= count; begin += kBlockSize) {
#pragma GCC unroll 4
      for (std::size_t rank = 0; rank < kBlockSize; ++rank)
        prefetch_centroid(begin + rank + kLookahead);
      select_block(indexes + begin, kBlockSize);
    }
    if (begin < count) select_block(indexes + begin, count - begin);
    return end - centers;
  }

  // Returns an upper bound for the sum of the unrounded weights. Rounding a weight down lowers the
  // sums, so it never rejects a node.
  [[gnu::always_inline]] static float prepare_weights(const float* query, const Centroid& centroid,
                                                      float weight_scale, SignTest& test) {
    constexpr int kFractionBits = 8;
    const auto* code = reinterpret_cast<const std::int8_t*>(&centroid);
    alignas(64) float components[kDimension];
    std::int32_t weights[kDimension];
    std::int32_t sum = kDimension;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = query[axis] - centroid.scale * code[axis];
      const auto weight = static_cast<std::int32_t>(__builtin_fabsf(components[axis]) *
                                                    (weight_scale * (1 << kFractionBits)));
      sum += weight;
      weights[axis] = weight >> kFractionBits < 63 ? weight >> kFractionBits : 63;
    }
    for (std::size_t axis = 0; axis < kDimension; ++axis) test.weights[axis] = weights[axis];
    std::uint64_t signs = 0;
    for (std::size_t axis = 0; axis < kDimension; axis += 16)
      signs |= std::uint64_t{Isa::collect_signs(components + axis)} << axis;
    test.signs = signs;
    return static_cast<float>(sum) / (1 << kFractionBits);
  }

  // Returns the mask of the tiles whose radius reaches a ball. No slot of the others passes.
  [[gnu::always_inline]] static std::uint32_t prepare_test(const ExtentScan& scan,
                                                           QueuedExtent queued, SignTest& test) {
    const Extent& extent = scan.extents[queued.extent];
    const Centroid& centroid = scan.centroids[queued.cell.index];
    const std::uint32_t node_count = __atomic_load_n(&extent.node_count, __ATOMIC_ACQUIRE);
    constexpr std::size_t kCount = kMaxExtentTileCount;
    // The root mean square of the weights is 16.
    constexpr float kWeightNorm = 128;
    const float squared_distance = select_max(queued.cell.squared_distance, 1e-6F);
    const float distance = compute_root(squared_distance);

    // Loops over mixed element sizes would be vectorized at a quarter of the width.
    std::int32_t bounds[3 * kCount];
    const auto* bound_bytes = reinterpret_cast<const std::uint8_t*>(&extent);
    for (std::size_t index = 0; index < 3 * kCount; ++index) bounds[index] = bound_bytes[index];
    alignas(64) float max_radii[kCount];
    alignas(64) float min_radii[kCount];
    alignas(64) float cosines[kCount];
    alignas(64) float sines[kCount];
    // The lowest projection of the query's offset on the unit sign vector of a candidate, less
    // kNoProjection. It is negative if the tile may reach a ball.
    constexpr float kNoProjection = 4;
    alignas(64) float projections[kCount];
#pragma GCC unroll 1
    for (std::size_t tile = 0; tile < kCount; ++tile) {
      max_radii[tile] = decode_radius(bounds[tile]);
      min_radii[tile] = bounds[kCount + tile] == 0 ? 1e-6F : decode_radius(bounds[kCount + tile]);
      cosines[tile] = static_cast<float>((bounds[2 * kCount + tile] ^ 128) - 128) * (1.0F / 127);
      sines[tile] = compute_root(1 - cosines[tile] * cosines[tile]);
      projections[tile] = 0;
    }
    for (std::size_t rank = 0; rank < scan.ball_count; ++rank) {
      const ScanBall& ball = scan.balls[rank];
      const float ball_distance = ball.cell_limits.distance;
      // No radius reaches a ball whose gap excludes the cell.
      const float min_radius = distance - ball_distance +
                               (ball.cell_limits.admits_gap(queued.cell.squared_distance,
                                                            centroid.mean_squared_radius) != 0
                                    ? 0
                                    : 8);
      const float squared_tangent = squared_distance - ball_distance * ball_distance;
      const float tangent = compute_root(squared_tangent);
#pragma GCC unroll 1
      for (std::size_t tile = 0; tile < kCount; ++tile) {
        // The ball subtends the widest angle at the radius that is nearest to its tangent's length.
        const float radius = select_min(select_max(tangent, min_radii[tile]), max_radii[tile]);
        const float along = (squared_tangent + radius * radius) / (2 * radius);
        const float across = compute_root(squared_distance - along * along);
        float projection = along * cosines[tile] - ball.code_factor * across * sines[tile];
        projection = along <= -distance * cosines[tile] ? -2 * distance : projection;
        projection = min_radius <= max_radii[tile] ? projection - kNoProjection : 0;
        projections[tile] = select_min(projections[tile], projection);
      }
    }
    const std::uint32_t tile_mask =
        Isa::collect_signs(projections) & ((1U << (node_count + kTileSize - 1) / kTileSize) - 1);
    if (scan.skips_codes) return tile_mask;

    // 8 times a projection is the sum of all weights, less twice those of the differing signs.
    const float weight_scale = kWeightNorm / distance;
    const float half_sum = prepare_weights(scan.query, centroid, weight_scale, test) / 2 + 1;
#pragma GCC unroll 1
    for (std::size_t tile = 0; tile < kCount; ++tile) {
      const float max_sum = half_sum - 4 * weight_scale * (projections[tile] + kNoProjection);
      test.max_sums[tile] = static_cast<std::int32_t>(select_min(select_max(max_sum, -1), 1024));
    }
    return tile_mask;
  }

  [[gnu::always_inline]] static void prefetch_tile(const SignTile& tile) {
    prefetch_line(tile.bytes[0]);
    prefetch_line(tile.bytes[4]);
  }

  // A pipeline of three steps: it prefetches an extent, prepares its test and lists its tiles, and
  // tests them. No branch depends on the arithmetic of a test that is still being prepared.
  static ScanProgress scan_extents(const ExtentScan& extent_scan, QueuedExtent* queue,
                                   std::size_t queue_size, TileMatches* matches) {
    constexpr std::size_t kExtentLookahead = 6;
    constexpr std::size_t kTestCount = 8;
    constexpr std::size_t kTileLookahead = 40;
    static_assert(kMaxMatchCount + (kTestCount + 1) * kMaxExtentTileCount <= kMatchCapacity);
    const ExtentScan scan = extent_scan;
    SignTest tests[kTestCount];
    std::uint32_t listed_tiles[(kMaxScannedExtentCount + 1) * kMaxExtentTileCount];
    std::size_t listed_count = 0;
    std::size_t prefetched_count = 0;
    std::size_t tile_count = 0;
    std::size_t prepared_count = 0;
    TileMatches* end = matches;
    const auto prefetch_extent = [&](QueuedExtent queued) __attribute__((always_inline)) {
      __builtin_prefetch(&scan.extents[queued.extent]);
      __builtin_prefetch(&scan.centroids[queued.cell.index]);
      __builtin_prefetch(&scan.centroids[queued.cell.index].mean_squared_radius);
    };
    for (std::size_t rank = 0; rank < kExtentLookahead; ++rank) prefetch_extent(queue[rank]);
    for (std::size_t rank = 0;; ++rank) {
      for (; prepared_count < rank + kTestCount && prepared_count < queue_size &&
             prepared_count < kMaxScannedExtentCount && end < matches + kMaxMatchCount;
           ++prepared_count) {
        prefetch_extent(queue[prepared_count + kExtentLookahead]);
        const QueuedExtent queued = queue[prepared_count];
        const Extent& extent = scan.extents[queued.extent];
        const std::uint32_t next_extent = __atomic_load_n(&extent.next_extent, __ATOMIC_ACQUIRE);
        queue[queue_size] = {queued.cell, next_extent};
        queue_size += static_cast<std::size_t>(next_extent != 0);
        SignTest& test = tests[prepared_count % kTestCount];
        const std::uint32_t tile_mask = prepare_test(scan, queued, test);
        test.first_tile = extent.first_tile;
        test.end_rank = 31 - __builtin_clz(2 * tile_mask + 1);
        test.begin_rank = __builtin_ctz(tile_mask | 1U << test.end_rank);
        if (scan.skips_codes) continue;
        const std::uint32_t first_listed = test.first_tile + test.begin_rank;
#pragma GCC unroll 1
        for (std::uint32_t tile = 0; tile < kMaxExtentTileCount; ++tile)
          listed_tiles[listed_count + tile] = first_listed + tile;
        listed_count += test.end_rank - test.begin_rank;
        for (; prefetched_count < tile_count + kTileLookahead && prefetched_count < listed_count;
             ++prefetched_count)
          prefetch_tile(scan.tiles[listed_tiles[prefetched_count]]);
      }
      if (rank == prepared_count) break;
      const SignTest& test = tests[rank % kTestCount];
      const std::uint32_t cell = queue[rank].cell.index;
      const std::uint32_t first_tile = test.first_tile;
      const std::uint32_t end_rank = test.end_rank;
      tile_count += end_rank - test.begin_rank;
      if (scan.skips_codes) {
        for (std::uint32_t tile = test.begin_rank; tile < end_rank; ++tile)
          *end++ = {first_tile + tile, (1U << kTileSize) - 1, cell};
        continue;
      }
      // Spreading the prefetches over the tiles lets the misses overlap the arithmetic.
      const typename Isa::SignMatcher matcher(test);
      for (std::uint32_t tile = test.begin_rank; tile < end_rank; ++tile) {
        const bool has_later_tile = prefetched_count < listed_count;
        prefetched_count += static_cast<std::size_t>(has_later_tile);
        prefetch_tile(scan.tiles[listed_tiles[prefetched_count - 1]]);
        const std::uint32_t slot_mask =
            matcher.match_tile(scan.tiles[first_tile + tile], test.max_sums[tile]);
        *end = {first_tile + tile, slot_mask, cell};
        end += static_cast<std::size_t>(slot_mask != 0);
      }
    }
    return {prepared_count, queue_size, tile_count, static_cast<std::size_t>(end - matches)};
  }
};

// Row b of this table, as a byte shuffle of 8 weights, puts weight b where bit b % 4 of the index
// is set, and 0 elsewhere. The sum of four rows' results is the lookup table of one nibble.
struct NibbleShuffles {
  constexpr NibbleShuffles() : rows() {
    for (int bit = 0; bit < 8; ++bit) {
      for (int index = 0; index < 64; ++index) rows[bit][index] = (index >> bit % 4 & 1) ? bit : -1;
    }
  }
  alignas(64) std::int8_t rows[8][64];
};
inline constexpr NibbleShuffles kNibbleShuffles;

}  // namespace kestrel::cells
