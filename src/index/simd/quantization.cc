#include "index/simd/quantization.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "index/simd/kernels.h"

namespace kestrel::simd {
namespace {

using Quad [[gnu::vector_size(16)]] = float;

// The orthonormal Walsh-Hadamard transform, which is its own inverse.
Vector apply_hadamard(const Vector& vector) {
  Quad quads[kDimension / 4];
  std::memcpy(quads, &vector, sizeof(quads));
  for (Quad& quad : quads) {
    quad = quad * Quad{1, -1, 1, -1} + __builtin_shufflevector(quad, quad, 1, 0, 3, 2);
    quad = (quad * Quad{1, 1, -1, -1} + __builtin_shufflevector(quad, quad, 2, 3, 0, 1)) / 8;
  }
#pragma GCC unroll 4
  for (std::size_t stride = 1; stride < std::size(quads); stride *= 2) {
#pragma GCC unroll 8
    for (std::size_t pair = 0; pair < std::size(quads) / 2; ++pair) {
      const std::size_t low = pair + (pair & ~(stride - 1));
      const Quad difference = quads[low] - quads[low + stride];
      quads[low] += quads[low + stride];
      quads[low + stride] = difference;
    }
  }
  return std::bit_cast<Vector>(quads);
}

// The signs are a bent function, whose transform is flat, so the rotation also spreads a vector
// that is aligned with a row of the Hadamard matrix.
Vector flip_signs(Vector vector) {
  static constexpr Vector kSigns = [] {
    Vector signs{};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      signs[axis] = std::popcount(axis / 8 & axis % 8) % 2 == 0 ? 1 : -1;
    }
    return signs;
  }();
  for (std::size_t axis = 0; axis < kDimension; ++axis) vector[axis] *= kSigns[axis];
  return vector;
}

// Returns the rotated `vector`, scaled so that its largest magnitude is `range`.
Vector rotate_and_scale(const Vector& vector, float range) {
  Vector rotated = rotate_vector(vector);
  // Magnitudes order as their bit patterns do, and an integer maximum vectorizes.
  std::int32_t largest_bits = 0;
  for (const float component : rotated) {
    largest_bits = std::max(largest_bits, std::bit_cast<std::int32_t>(component) & 0x7FFFFFFF);
  }
  const float scale = largest_bits == 0 ? 0 : range / std::bit_cast<float>(largest_bits);
  for (float& component : rotated) component *= scale;
  return rotated;
}

template <typename Integer>
std::array<Integer, kDimension> round_components(const Vector& vector) {
  constexpr float kRoundingOffset = 0x1.8p23F;  // The float32 spacing here is 1.
  std::array<Integer, kDimension> rounded;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    rounded[axis] =
        static_cast<Integer>(std::bit_cast<std::int32_t>(vector[axis] + kRoundingOffset));
  }
  return rounded;
}

}  // namespace

Vector rotate_vector(const Vector& vector) { return apply_hadamard(flip_signs(vector)); }

Vector undo_rotation(const Vector& rotated) { return flip_signs(apply_hadamard(rotated)); }

Vector scale_to_code_range(const Vector& vector) { return rotate_and_scale(vector, 127); }

Int8Vector round_to_code(const Vector& scaled) { return round_components<std::int8_t>(scaled); }

Int8Vector quantize_vector(const Vector& vector) {
  return round_to_code(scale_to_code_range(vector));
}

float compute_inverse_norm(const Int8Vector& vector) {
  std::int32_t squared_norm = 0;
  for (const std::int8_t component : vector) squared_norm += component * component;
  return 1 / std::sqrt(static_cast<float>(std::max(squared_norm, 1)));
}

Vector dequantize_vector(const Int8Vector& vector) {
  const float inverse_norm = compute_inverse_norm(vector);
  Vector decoded;
  for (std::size_t axis = 0; axis < kDimension; ++axis) decoded[axis] = vector[axis] * inverse_norm;
  return undo_rotation(decoded);
}

Int16Query quantize_query(const Vector& vector) {
  Int16Query query{.components = round_components<std::int16_t>(rotate_and_scale(vector, 32767))};
  std::int64_t squared_norm = 0;
  for (const std::int16_t component : query.components) squared_norm += component * component;
  query.inverse_norm = 1 / std::sqrt(static_cast<float>(std::max<std::int64_t>(squared_norm, 1)));
  return query;
}

Int16Query widen_to_query(const Int8Vector& vector) {
  Int16Query query;
  std::copy(vector.begin(), vector.end(), query.components.begin());
  query.inverse_norm = compute_inverse_norm(vector);
  return query;
}

void compute_cosines(const Int16Query& query, const Int8Vector* first_row, std::size_t stride_bytes,
                     std::size_t row_count, float* cosines) {
  get_kernels().compute_cosines(query, first_row, stride_bytes, row_count, cosines);
}

void gather_cosines(const Int16Query& query, const Int8Vector* rows,
                    std::span<const std::uint32_t> indexes, float* cosines) {
  get_kernels().gather_cosines(query, rows, indexes.data(), indexes.size(), cosines);
}

Refinement compute_refinement(const HalfVector& vector) {
  const Vector scaled = rotate_and_scale(decode_half_vector(vector), 127);
  const Int8Vector code = round_components<std::int8_t>(scaled);
  std::array<std::uint8_t, kDimension> quarters;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const float remainder = scaled[axis] - code[axis];
    quarters[axis] = (remainder >= -0.25F) + (remainder >= 0) + (remainder >= 0.25F);
  }
  Refinement refinement;
  for (std::size_t index = 0; index < refinement.size(); ++index) {
    refinement[index] = quarters[index] | quarters[index + 16] << 2 | quarters[index + 32] << 4 |
                        quarters[index + 48] << 6;
  }
  return refinement;
}

float compute_refined_cosine(const Int16Query& query, const Int8Vector& row,
                             const Refinement& refinement) {
  // In eighths of a step. A dot product is at most 64 * 1,019 * 32,767 < 2^31.
  std::array<std::int16_t, kDimension> components;
#pragma GCC unroll 4
  for (std::size_t part = 0; part < 4; ++part) {
#pragma GCC unroll 1
    for (std::size_t index = 0; index < refinement.size(); ++index) {
      const std::size_t axis = part * refinement.size() + index;
      components[axis] = 8 * row[axis] + 2 * (refinement[index] >> 2 * part & 3) - 3;
    }
  }
  std::int32_t dot_product = 0;
  std::int32_t squared_norm = 0;  // Positive, because every component is odd.
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    dot_product += query.components[axis] * components[axis];
    squared_norm += components[axis] * components[axis];
  }
  return std::clamp(dot_product * query.inverse_norm / std::sqrt(static_cast<float>(squared_norm)),
                    -1.0F, 1.0F);
}

float get_min_unrefined_cosine(float refined_cosine) {
  // The error is proportional to the sine of the angle, plus a second-order term.
  return refined_cosine - 0.003F * std::sqrt(2 * std::max(1 - refined_cosine, 0.0F)) - 2e-4F;
}

}  // namespace kestrel::simd
