// The tile kernels, written once for every instruction set. The compiler vectorizes the loops over
// axes and tiles. `Isa` has internal linkage and provides:
//   collect_signs(values)          the sign bits of 16 floats
//   SignMatcher(test), with match_tile(tile, max_sum), which returns the mask of a tile
#pragma once

#include "index/cells/prefetch.h"
#include "index/cells/tile_kernels.h"

namespace kestrel::cells {

template <typename Isa>
class TileKernelTemplate {
 public:
  static constexpr TileKernels make_kernels() { return {prepare_test, scan_signs}; }

 private:
  static float select_min(float left, float right) { return left < right ? left : right; }
  static float select_max(float left, float right) { return left > right ? left : right; }
  static float compute_root(float value) { return __builtin_sqrtf(select_max(value, 0)); }

  // Returns an upper bound for the sum of the unrounded weights. Rounding a weight down lowers the
  // sums, so it never rejects a node.
  static float prepare_weights(const CellOffset& offset, float weight_scale, SignTest& test) {
    constexpr int kFractionBits = 8;
    alignas(64) float components[kDimension];
    std::int32_t weights[kDimension];
    std::int32_t sum = kDimension;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = offset.query[axis] - offset.scale * offset.code[axis];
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

  static void prepare_test(const CellOffset& offset, const Extent& extent, std::size_t tile_count,
                           const Ball* balls, std::size_t ball_count, SignTest& test) {
    constexpr std::size_t kCount = kMaxExtentTileCount;
    // The root mean square of the weights is 16.
    constexpr float kWeightNorm = 128;
    const float squared_distance = select_max(offset.squared_distance, 1e-6F);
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
    for (std::size_t rank = 0; rank < ball_count; ++rank) {
      const Ball& ball = balls[rank];
      const float squared_tangent = squared_distance - ball.distance * ball.distance;
      const float tangent = compute_root(squared_tangent);
#pragma GCC unroll 1
      for (std::size_t tile = 0; tile < kCount; ++tile) {
        // The ball subtends the widest angle at the radius that is nearest to its tangent's length.
        const float radius = select_min(select_max(tangent, min_radii[tile]), max_radii[tile]);
        const float along = (squared_tangent + radius * radius) / (2 * radius);
        const float across = compute_root(squared_distance - along * along);
        float projection = along * cosines[tile] - ball.factors[kCodeStage] * across * sines[tile];
        projection = along <= -distance * cosines[tile] ? -2 * distance : projection;
        projection = distance <= ball.distance + max_radii[tile] ? projection - kNoProjection : 0;
        projections[tile] = select_min(projections[tile], projection);
      }
    }
    test.tile_mask = Isa::collect_signs(projections) & ((1U << tile_count) - 1);

    // 8 times a projection is the sum of all weights, less twice those of the differing signs.
    const float weight_scale = kWeightNorm / distance;
    const float half_sum = prepare_weights(offset, weight_scale, test) / 2 + 1;
    std::int32_t max_sums[kCount];
#pragma GCC unroll 1
    for (std::size_t tile = 0; tile < kCount; ++tile) {
      const float max_sum = half_sum - 4 * weight_scale * (projections[tile] + kNoProjection);
      max_sums[tile] = static_cast<std::int32_t>(select_min(select_max(max_sum, -1), 1024));
    }
    for (std::size_t tile = 0; tile < kCount; ++tile) test.max_sums[tile] = max_sums[tile];
  }

  template <typename MatchTile>
  [[gnu::always_inline]] static TileMatches* scan_tiles(std::uint32_t tile_mask,
                                                        std::uint32_t first_tile,
                                                        TileMatches* matches,
                                                        MatchTile match_tile) {
    for (; tile_mask != 0; tile_mask &= tile_mask - 1) {
      const std::uint32_t rank = __builtin_ctz(tile_mask);
      const std::uint32_t slot_mask = match_tile(first_tile + rank, rank);
      *matches = {first_tile + rank, slot_mask};
      matches += slot_mask != 0 ? 1 : 0;
    }
    return matches;
  }

  static TileMatches* scan_signs(const SignTest& test, const SignTile* tiles,
                                 std::uint32_t first_tile, const std::uint32_t* later_tiles,
                                 TileMatches* matches) {
    const typename Isa::SignMatcher matcher(test);
    return scan_tiles(test.tile_mask, first_tile, matches, [&](std::size_t tile, std::size_t rank) {
      const SignTile& later_tile = tiles[*later_tiles++];
      prefetch_line(later_tile.bytes[0]);
      prefetch_line(later_tile.bytes[4]);
      return matcher.match_tile(tiles[tile], test.max_sums[rank]);
    });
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
