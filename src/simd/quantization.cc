#include "simd/quantization.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "simd/kernels.h"

namespace kestrel::simd {
namespace {

// Returns `vector` scaled so that its largest magnitude is `range`, rounded to nearest.
template <typename Integer>
std::array<Integer, kDimension> scale_and_round(const Vector& vector, float range) {
  // Magnitudes order as their bit patterns do, and an integer maximum vectorizes.
  std::int32_t largest_bits = 0;
  for (const float component : vector) {
    largest_bits = std::max(largest_bits, std::bit_cast<std::int32_t>(component) & 0x7FFFFFFF);
  }
  const float scale = largest_bits == 0 ? 0 : range / std::bit_cast<float>(largest_bits);
  constexpr float kRoundingOffset = 0x1.8p23F;  // The float32 spacing here is 1.
  std::array<Integer, kDimension> rounded;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    rounded[axis] =
        static_cast<Integer>(std::bit_cast<std::int32_t>(vector[axis] * scale + kRoundingOffset));
  }
  return rounded;
}

}  // namespace

Int8Vector quantize_vector(const Vector& vector) {
  return scale_and_round<std::int8_t>(vector, 127);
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
  return decoded;
}

Int16Query quantize_query(const Vector& vector) {
  Int16Query query{.components = scale_and_round<std::int16_t>(vector, 32767)};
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

}  // namespace kestrel::simd
