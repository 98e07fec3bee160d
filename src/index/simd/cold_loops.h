// The kernels of cold_kernels.h that the compiler vectorizes. The source file of each instruction
// set includes this header and exports its own copies.
#pragma once

#include "index/simd/cold_kernels.h"

namespace kestrel::simd {
namespace {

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
