// The kernels of cold_kernels.h that the compiler vectorizes. The source file of each instruction
// set includes this header and exports its own copies.
#pragma once

#include "index/simd/cold_kernels.h"

namespace kestrel::simd {
namespace {

inline float prepare_sign_weights(const FixedPointVector& query, const FixedPointVector& centroid,
                                  const float* __restrict axis_weights, SignTest& test) {
  // The kernels mask 4 bits of each byte in place, so a level must fit 8 bits when shifted by 3.
  constexpr float kMaxLevel = 15;
  constexpr float kRoundingOffset = 0x1.8p23F;  // The float32 spacing here is 1.
  struct Multipliers {
    constexpr Multipliers() {
      for (std::size_t axis = 0; axis < kDimension; ++axis) values[axis] = 8 >> (axis / 8 % 4);
    }
    std::int16_t values[kDimension]{};
  };
  static constexpr Multipliers kMultipliers;
  float weights[kDimension];
  std::int32_t squared_offset = 0;
  // Magnitudes order as their bit patterns do, and an integer maximum vectorizes.
  std::int32_t max_bits = __builtin_bit_cast(std::int32_t, 1e-6F);
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto offset =
        static_cast<std::int16_t>(query.components[axis] - centroid.components[axis]);
    squared_offset += offset * offset;
    weights[axis] = axis_weights[axis] * static_cast<float>(offset);
    const std::int32_t bits = __builtin_bit_cast(std::int32_t, weights[axis]) & INT32_MAX;
    max_bits = bits > max_bits ? bits : max_bits;
  }
  const float scale = kMaxLevel / __builtin_bit_cast(float, max_bits);
  std::int16_t level_sum = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto level = static_cast<std::int16_t>(
        __builtin_bit_cast(std::int32_t, weights[axis] * scale + kRoundingOffset));
    level_sum = static_cast<std::int16_t>(level_sum + level);
    test.weights[axis] = static_cast<std::int8_t>(level * kMultipliers.values[axis]);
  }
  const float unit = 1 / (scale * kFixedPointScale);
  test.sum_factor = unit / 4;
  test.offset = -unit * static_cast<float>(level_sum);
  return static_cast<float>(squared_offset) * (1 / (kFixedPointScale * kFixedPointScale));
}

inline void estimate_tile_distances(const CentroidKey* __restrict keys,
                                    const ExtentTile* __restrict extents, std::size_t tile_count,
                                    float scan_width, float distance_error,
                                    float* __restrict min_distances) {
  for (const ExtentTile* tile = extents; tile != extents + tile_count; ++tile) {
#pragma GCC unroll 1
    for (std::size_t slot = 0; slot < kCentroidsPerTile; ++slot) {
      const auto units = static_cast<std::int32_t>(keys[slot] >> kKeyIndexBits);
      float distance =
          __builtin_sqrtf(static_cast<float>(units) * (1 / kKeyUnitsPerDistance)) - distance_error;
      distance = distance > 0 ? distance : 0;
      // The squared sine of the smallest angle is exp(-exponent).
      const float exponent = 2 * scan_width * tile->cosine_variances[slot];
      const float cosine = __builtin_sqrtf(1 - 1 / (1 + exponent + exponent * exponent / 2));
      const float min_norm = tile->min_norms[slot];
      const float max_norm = tile->max_norms[slot];
      float norm = distance * cosine;
      norm = norm > min_norm ? norm : min_norm;
      norm = norm < max_norm ? norm : max_norm;
      min_distances[slot] = distance * distance + norm * (norm - 2 * distance * cosine);
    }
    keys += kCentroidsPerTile;
    min_distances += kCentroidsPerTile;
  }
}

inline void convert_products(const CodeProducts* __restrict products, const float* __restrict norms,
                             std::size_t count, CodeAccuracy accuracy,
                             DistanceEstimate* __restrict estimates) {
  constexpr float kUnit = 1 / kFixedPointScale;
  // Of float32 arithmetic, and per unit of squared distance, of the reported score itself.
  constexpr float kRoundingVariance = 1e-12F;
  constexpr float kScoreVariance = 1e-8F;
  // The relative error of NormScale over its widest range.
  constexpr float kMaxNormError = 0.04F;
  const float factor = 2 / accuracy.mean_cosine;
  for (std::size_t index = 0; index < count; ++index) {
    const float norm = norms[index];
    const float squared_offset =
        static_cast<float>(products[index].squared_offset) * (kUnit * kUnit);
    const float projection =
        static_cast<float>(products[index].offset_times_code) * kUnit /
        __builtin_sqrtf(static_cast<float>(products[index].squared_code + products[index].zero));
    const float distance = squared_offset + norm * (norm - factor * projection);
    const float parallel_error = accuracy.parallel_deviation * projection;
    const float variance = parallel_error * parallel_error +
                           accuracy.orthogonal_deviation * accuracy.orthogonal_deviation *
                               __builtin_fabsf(squared_offset - projection * projection);
    const float offset = __builtin_sqrtf(squared_offset);
    estimates[index].distance = distance;
    estimates[index].deviation =
        __builtin_sqrtf(4 * norm * norm * variance + kScoreVariance * __builtin_fabsf(distance) +
                        kRoundingVariance);
    estimates[index].may_be_identical =
        static_cast<int>(projection + kIdenticalDistance >= accuracy.min_cosine * offset) &
        static_cast<int>(__builtin_fabsf(offset - norm) <=
                         kMaxNormError * norm + kIdenticalDistance);
    estimates[index].point_distance = squared_offset + norm * (norm - 2 * projection);
  }
}

// Returns the factor, in 128ths, that gives a code of this squared length the length `norm`.
inline std::int16_t compute_code_factor(float norm, std::int32_t squared_code) {
  const float factor =
      norm * (128 * kFixedPointScale) / __builtin_sqrtf(static_cast<float>(squared_code));
  return static_cast<std::int16_t>(factor < INT16_MAX ? factor : INT16_MAX);
}

}  // namespace
}  // namespace kestrel::simd
