// Encodes the difference between a unit vector and its cell's centroid in 26 bytes.
//
// Residuals are rotated to their principal axes. The 16 axes of highest variance get 16 uniform
// levels, the others 8, and each row has its own scale. The encoder makes the quantization error
// orthogonal to the vector, so the error of an estimated score is proportional to the distance
// between query and row, and no norm needs to be stored.
#pragma once

#include <array>
#include <span>

#include "base/vector.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

// A query prepared for the codes of one segment.
struct QuantizedQuery {
  // Returns the standard deviation of the estimate of a row with scale 1 and this score.
  float compute_deviation(float score) const;

  simd::CodeQuery code_query;
  float code_variance;      // Per unit of squared distance.
  float constant_variance;  // From the 8-bit query weights and the error along the row.
};

// Stored as is. The const methods are thread-safe.
struct ResidualQuantizer {
  // centroids[i] is the centroid of the unit vector vectors[i].
  static ResidualQuantizer train(std::span<const Vector> vectors,
                                 std::span<const Vector> centroids);

  Vector rotate_vector(const Vector& vector) const;
  // Both vectors must be rotated. The code's tag is `tag` with a non-zero scale in its low bits.
  void encode_vector(const Vector& vector, const Vector& centroid, std::uint32_t tag,
                     std::size_t slot, simd::CodeBlock& block) const;
  // Returns the rotated residual.
  Vector decode_residual(const simd::CodeBlock& block, std::size_t slot) const;
  QuantizedQuery quantize_query(const Vector& query) const;

  std::array<Vector, kDimension> rotation;  // [input axis][principal axis]
  Vector steps;                             // The level spacing of each axis at scale 1.
  // The mean squared errors at scale 1: per axis, and along the encoded vector.
  float error_variance;
  float parallel_error_variance;
};

}  // namespace kestrel::cold
