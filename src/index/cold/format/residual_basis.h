// The rotation that precedes the quantization of residuals.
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

  std::array<Vector, kDimension> rotation;  // [input axis][rotated axis]
};

// Appends pseudo-random unit vectors to a sample that is too small to train on.
void pad_sample(std::vector<Vector>& directions);

// Returns a unit vector that is a function of `seed`, and nearly uniform over the seeds.
Vector make_random_direction(std::uint64_t seed);

// Converts a rotated vector to the basis of the segment's cells::CellIndex. It reorders and negates
// the axes, so that a simd::SignCode is also that index's code.
Vector convert_to_cell_basis(const Vector& rotated);

simd::FixedPointVector convert_to_fixed_point(const Vector& vector);
Vector convert_from_fixed_point(const simd::FixedPointVector& vector);

}  // namespace kestrel::cold
