// The rotation that precedes the quantization of residuals, and how those spread in each direction.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/vector.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

// Stored as is. The const methods are thread-safe.
struct ResidualBasis {
  // `directions` are unit vectors. The first 8 * fine_bytes rotated axes get a higher variance than
  // the others, and the variances within both sets are equal.
  static ResidualBasis train(std::span<const Vector> directions, std::uint32_t fine_bytes);

  Vector rotate_vector(const Vector& vector) const;
  // Returns the variance of the directions along `offset`, which is not rotated, divided by their
  // mean variance per axis.
  float compute_relative_variance(const Vector& offset) const;

  std::array<Vector, kDimension> rotation;  // [input axis][rotated axis]
  std::array<Vector, kDimension> covariance;
};

// Appends pseudo-random unit vectors to a sample that is too small to train on.
void pad_sample(std::vector<Vector>& directions);

// Returns a unit vector that is a function of `seed`, and nearly uniform over the seeds.
Vector make_random_direction(std::uint64_t seed);

simd::FixedPointVector convert_to_fixed_point(const Vector& vector);
Vector convert_from_fixed_point(const simd::FixedPointVector& vector);

}  // namespace kestrel::cold
