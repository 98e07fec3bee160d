#include "index/simd/residual_codes.h"

#include <algorithm>
#include <cmath>

#include "index/simd/cold_kernels.h"
#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

bool is_positive(SignCode signs, std::size_t axis) {
  return (signs >> (axis % 8 * 8 + axis / 8) & 1) != 0;
}

std::size_t scan_signs_portable(const SignTest& test, const SignCode* signs,
                                const std::uint8_t* norms, std::size_t row_count,
                                std::uint32_t* matches) {
  std::size_t match_count = 0;
  for (std::uint32_t row = 0; row < row_count; ++row) {
    int sum = 0;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      sum += is_positive(signs[row], axis) ? test.weights[axis] * (1 << (axis / 8 % 4)) : 0;
    }
    const float norm = test.norm_scale.decode_norm(norms[row]);
    if (norm * (norm - test.sum_factor * static_cast<float>(sum) - test.offset) <= test.max_value) {
      matches[match_count++] = row;
    }
  }
  return match_count;
}

void multiply_codes_portable(const FixedPointVector& query, const CodeArrays& codes,
                             const CodeLocation* locations, std::size_t count,
                             CodeProducts* products) {
  for (const auto& [row, cell] : std::span(locations, count)) {
    const std::uint8_t* code = codes.magnitudes + row * (kCoarseBytes + codes.fine_bytes);
    CodeProducts& sums = *products++ = {};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      int level = 2 * (code[axis % 16] >> (axis / 16 * 2) & 3);
      if (axis / 8 < codes.fine_bytes) level += 8 + (code[kCoarseBytes + axis / 8] >> axis % 8 & 1);
      const int value =
          is_positive(codes.signs[row], axis) ? codes.levels[level] : -codes.levels[level];
      const int offset = query.components[axis] - codes.centroids[cell].components[axis];
      sums.offset_times_code += offset * value;
      sums.squared_code += value * value;
      sums.squared_offset += offset * offset;
    }
  }
}

}  // namespace

NormScale NormScale::create(float min_norm, float max_norm) {
  constexpr float kLowestNorm = 1e-5F;
  const auto min_bits = std::bit_cast<std::uint32_t>(std::max(min_norm, kLowestNorm));
  const auto max_bits = std::bit_cast<std::uint32_t>(std::max(max_norm, kLowestNorm));
  return {min_bits, (std::max(max_bits, min_bits) - min_bits) / UINT8_MAX + 1};
}

std::uint8_t NormScale::encode_norm(float norm) const {
  const std::uint32_t bits = std::max(std::bit_cast<std::uint32_t>(norm), min_bits);
  return (bits - min_bits + step_bits / 2) / step_bits;
}

float prepare_sign_test(const FixedPointVector& query, const FixedPointVector& centroid,
                        const Vector& axis_weights, SignTest& test) {
  // The kernels mask 4 bits of each byte in place, so a level must fit 8 bits when shifted by 3.
  constexpr float kMaxLevel = 15;
  constexpr float kRoundingOffset = 0x1.8p23F;  // The float32 spacing here is 1.
  static constexpr auto kMultipliers = [] {
    std::array<std::int16_t, kDimension> multipliers{};
    for (std::size_t axis = 0; axis < kDimension; ++axis) multipliers[axis] = 8 >> (axis / 8 % 4);
    return multipliers;
  }();
  Vector weights;
  std::int32_t squared_offset = 0;
  // Magnitudes order as their bit patterns do, and an integer maximum vectorizes.
  std::int32_t max_bits = std::bit_cast<std::int32_t>(1e-6F);
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto offset =
        static_cast<std::int16_t>(query.components[axis] - centroid.components[axis]);
    squared_offset += offset * offset;
    weights[axis] = axis_weights[axis] * static_cast<float>(offset);
    max_bits = std::max(max_bits, std::bit_cast<std::int32_t>(weights[axis]) & INT32_MAX);
  }
  const float scale = kMaxLevel / std::bit_cast<float>(max_bits);
  std::int16_t level_sum = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto level = static_cast<std::int16_t>(
        std::bit_cast<std::int32_t>(weights[axis] * scale + kRoundingOffset));
    level_sum = static_cast<std::int16_t>(level_sum + level);
    test.weights[axis] = static_cast<std::int8_t>(level * kMultipliers[axis]);
  }
  const float unit = 1 / (scale * kFixedPointScale);
  test.sum_factor = unit / 4;
  test.offset = -unit * static_cast<float>(level_sum);
  return static_cast<float>(squared_offset) * (1 / (kFixedPointScale * kFixedPointScale));
}

std::size_t scan_signs(const SignTest& test, const SignCode* signs, const std::uint8_t* norms,
                       std::size_t row_count, std::uint32_t* matches) {
  return select_kernel(scan_signs_portable, scan_signs_avx2, scan_signs_avx512)(test, signs, norms,
                                                                                row_count, matches);
}

void multiply_codes(const FixedPointVector& query, const CodeArrays& codes,
                    std::span<const CodeLocation> locations, CodeProducts* products) {
  select_kernel(multiply_codes_portable, multiply_codes_avx2, multiply_codes_avx2)(
      query, codes, locations.data(), locations.size(), products);
}

}  // namespace kestrel::simd
