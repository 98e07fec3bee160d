// Embedding vectors. HalfVector is the canonical encoding: the log stores it, and partition
// assignment and every index derive from it. All conversions are bit-identical on every machine.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/status.h"

namespace kestrel {

inline constexpr std::size_t kDimension = 64;

using Vector = std::array<float, kDimension>;
// IEEE 754 binary16 components of a unit vector.
using HalfVector = std::array<std::uint16_t, kDimension>;

// Scales `components` to unit length. Returns kInvalidArgument unless there are kDimension finite
// components that are not all zero.
Result<Vector> normalize_vector(std::span<const double> components);

// Rounds to nearest, ties to even. Requires components in [-1, 1].
HalfVector encode_half_vector(const Vector& vector);
Vector decode_half_vector(const HalfVector& vector);

float compute_dot_product(const Vector& left, const Vector& right);

}  // namespace kestrel
