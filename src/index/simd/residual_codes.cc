#include "index/simd/residual_codes.h"

#include <algorithm>
#include <cstring>

#include "index/simd/cold_loops.h"
#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

int get_bit(const void* plane, std::size_t axis) {
  return static_cast<const std::uint8_t*>(plane)[axis % 8] >> (axis / 8) & 1;
}

int decode_value(const CodeFormat& format, const CodeLocation& location, std::size_t axis) {
  int level = 0;
  int weight = 4;
  const std::uint8_t* plane = location.magnitudes;
  for (std::size_t index = 0; index < format.plane_count; ++index, weight /= 2) {
    level += weight * get_bit(plane, axis);
    plane += sizeof(SignCode);
  }
  if (axis / 8 < format.fine_bytes) level += 8 + weight * (plane[axis / 8] >> axis % 8 & 1);
  return get_bit(location.signs, axis) != 0 ? format.levels[level] : -format.levels[level];
}

void multiply_codes_portable(const FixedPointVector& query, const CodeFormat& format,
                             const CodeLocation* locations, std::size_t count,
                             CodeProducts* products) {
  for (const CodeLocation& location : std::span(locations, count)) {
    CodeProducts& sums = *products++ = {};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      const int value = decode_value(format, location, axis);
      const int offset = query.components[axis] - location.origin->components[axis];
      sums.offset_times_code += offset * value;
      sums.squared_code += value * value;
      sums.squared_offset += offset * offset;
    }
  }
}

void decode_point_portable(const CodeFormat& format, const CodeLocation& location, float norm,
                           FixedPointVector& point) {
  CodeProducts products;
  multiply_codes_portable(*location.origin, format, &location, 1, &products);
  const int factor = compute_code_factor(norm, products.squared_code);
  constexpr int kLimit = kFixedPointScale;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const int negated_step = (64 - decode_value(format, location, axis) * factor) >> 7;
    point.components[axis] = static_cast<std::int16_t>(
        std::clamp(location.origin->components[axis] - negated_step, -kLimit, kLimit));
  }
}

void multiply_half_vectors_portable(const float* query, const std::uint8_t* vectors,
                                    std::size_t count, float* products) {
  Vector components;
  std::copy_n(query, kDimension, components.begin());
  for (std::size_t index = 0; index < count; ++index) {
    HalfVector vector;
    std::memcpy(&vector, vectors + index * sizeof(vector), sizeof(vector));
    products[index] = compute_dot_product(components, decode_half_vector(vector));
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

std::uint8_t NormScale::encode_upper_bound(float norm) const {
  const std::uint32_t bits = std::max(std::bit_cast<std::uint32_t>(norm), min_bits);
  return std::min<std::uint32_t>((bits - min_bits + step_bits - 1) / step_bits, UINT8_MAX);
}

void multiply_codes(const FixedPointVector& query, const CodeFormat& format,
                    std::span<const CodeLocation> locations, CodeProducts* products) {
  select_kernel(multiply_codes_portable, multiply_codes_avx2, multiply_codes_avx512)(
      query, format, locations.data(), locations.size(), products);
}

void estimate_distances(const FixedPointVector& query, const CodeFormat& format,
                        const CodeAccuracy& accuracy, std::span<const CodeLocation> locations,
                        const float* norms, DistanceEstimate* estimates) {
  std::array<CodeProducts, kMaxCodeBatchSize> products;
  multiply_codes(query, format, locations, products.data());
  select_kernel(convert_products, convert_products_avx2, convert_products_avx512)(
      products.data(), norms, locations.size(), accuracy, estimates);
}

void decode_point(const CodeFormat& format, const CodeLocation& location, float norm,
                  FixedPointVector& point) {
  select_kernel(decode_point_portable, decode_point_avx2, decode_point_avx512)(format, location,
                                                                               norm, point);
}

void multiply_half_vectors(const Vector& query, const std::uint8_t* vectors, std::size_t count,
                           float* products) {
  select_kernel(multiply_half_vectors_portable, multiply_half_vectors_avx2,
                multiply_half_vectors_avx2)(query.data(), vectors, count, products);
}

}  // namespace kestrel::simd
