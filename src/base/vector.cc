#include "base/vector.h"

#include <bit>
#include <cmath>
#include <limits>

namespace kestrel {
namespace {

// The conversions are branch-free, so the compiler vectorizes them without F16C.
constexpr int kDroppedMantissaBits = 13;
constexpr std::uint32_t kExponentBiasDifference = (127U - 15U) << 23;
constexpr std::uint32_t kMinNormalHalf = 0x400;

std::uint16_t encode_half(float value) {
  const auto bits = std::bit_cast<std::uint32_t>(value);
  const std::uint32_t magnitude = bits & 0x7FFFFFFFU;
  const std::uint32_t rounding = 0xFFFU + ((magnitude >> kDroppedMantissaBits) & 1U);
  const std::uint32_t normal =
      (magnitude - kExponentBiasDifference + rounding) >> kDroppedMantissaBits;
  // The float32 spacing in [0.5, 1) is 2^-24, which is also the subnormal binary16 spacing.
  const std::uint32_t subnormal = std::bit_cast<std::uint32_t>(std::fabs(value) + 0.5F) & 0x7FFU;
  return ((bits >> 16) & 0x8000U) | (std::fabs(value) < 0x1p-14F ? subnormal : normal);
}

float decode_half(std::uint32_t half) {
  const std::uint32_t magnitude = half & 0x7FFFU;
  const std::uint32_t normal = (magnitude << kDroppedMantissaBits) + kExponentBiasDifference;
  const auto subnormal =
      std::bit_cast<std::uint32_t>(static_cast<float>(static_cast<int>(magnitude)) * 0x1p-24F);
  return std::bit_cast<float>(((half & 0x8000U) << 16) |
                              (magnitude < kMinNormalHalf ? subnormal : normal));
}

}  // namespace

Result<Vector> normalize_vector(std::span<const double> components) {
  if (components.size() != kDimension) {
    return make_error(StatusCode::kInvalidArgument, "expected {} numbers, got {}", kDimension,
                      components.size());
  }
  double max_magnitude = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    if (!std::isfinite(components[axis])) {
      return make_error(StatusCode::kInvalidArgument, "component {} is not finite", axis);
    }
    max_magnitude = std::max(max_magnitude, std::abs(components[axis]));
  }
  if (max_magnitude == 0) return make_error(StatusCode::kInvalidArgument, "norm is zero");
  // A power of two changes no rounding, and keeps the squares within the range of a double.
  const double scale = std::ldexp(1.0, -std::max(std::ilogb(max_magnitude), -1000));
  double squared_norm = 0;
  for (const double component : components)
    squared_norm += (component * scale) * (component * scale);
  const double norm = std::sqrt(squared_norm);
  Vector vector;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    vector[axis] = static_cast<float>(components[axis] * scale / norm);
  }
  return vector;
}

HalfVector encode_half_vector(const Vector& vector) {
  HalfVector encoded;
  for (std::size_t axis = 0; axis < kDimension; ++axis) encoded[axis] = encode_half(vector[axis]);
  return encoded;
}

Vector decode_half_vector(const HalfVector& vector) {
  Vector decoded;
  for (std::size_t axis = 0; axis < kDimension; ++axis) decoded[axis] = decode_half(vector[axis]);
  return decoded;
}

float compute_dot_product(const Vector& left, const Vector& right) {
  constexpr std::size_t kLaneCount = 8;
  std::array<float, kLaneCount> sums{};
  for (std::size_t axis = 0; axis < kDimension; axis += kLaneCount) {
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      sums[lane] += left[axis + lane] * right[axis + lane];
    }
  }
  float total = 0;
  for (const float sum : sums) total += sum;
  return total;
}

}  // namespace kestrel
