// Fixed-point vectors, whose distances are exact on every machine. Internal to this library.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

#include "base/vector.h"

namespace kestrel::routing {

inline constexpr int kFixedPointScale = 8192;

// The norm is at most about kFixedPointScale, so a squared distance fits in 31 bits.
using FixedPointVector = std::array<std::int16_t, kDimension>;

// Scaling by a power of two is exact, and the cast truncates. Requires a unit vector.
inline FixedPointVector convert_to_fixed_point(const HalfVector& vector) {
  const Vector decoded = decode_half_vector(vector);
  FixedPointVector converted;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    converted[axis] = static_cast<std::int16_t>(decoded[axis] * kFixedPointScale);
  }
  return converted;
}

// Inlined in every build: ThreadSanitizer checks a copy into a local variable as one range, and
// then none of its components, so an exhaustive scan that copies its points is five times as fast
// there.
[[gnu::always_inline]] inline std::int32_t compute_squared_distance(const FixedPointVector& left,
                                                                    const FixedPointVector& right) {
  std::int32_t sum = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto difference = static_cast<std::int16_t>(left[axis] - right[axis]);
    sum += difference * difference;
  }
  return sum;
}

// Ties go to the lowest index.
inline std::size_t find_nearest_centroid(const FixedPointVector& vector,
                                         std::span<const FixedPointVector> centroids) {
  std::size_t nearest_index = 0;
  std::int32_t nearest_distance = std::numeric_limits<std::int32_t>::max();
  for (std::size_t index = 0; index < centroids.size(); ++index) {
    const std::int32_t distance = compute_squared_distance(vector, centroids[index]);
    if (distance >= nearest_distance) continue;
    nearest_distance = distance;
    nearest_index = index;
  }
  return nearest_index;
}

}  // namespace kestrel::routing
