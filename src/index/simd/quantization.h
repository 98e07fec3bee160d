// The 8-bit row encoding and the score that both tiers report. Every function is thread-safe and
// gives bit-identical results for every instruction set, so an image has the same score in every
// segment that holds it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/vector.h"

namespace kestrel::simd {

// A direction with components in [-127, 127]. Its length carries no information. Codes and
// queries use a fixed rotated basis, which spreads the variance of PCA-like embeddings over all
// axes, so only these functions convert between them and a Vector.
using Int8Vector = std::array<std::int8_t, kDimension>;

// Two more bits for each component of an Int8Vector: the quarter of the rounding interval that
// holds the exact value. Byte j holds axes j, j + 16, j + 32 and j + 48, lowest bits first.
using Refinement = std::array<std::uint8_t, kDimension / 4>;

struct Int16Query {
  alignas(64) std::array<std::int16_t, kDimension> components;
  float inverse_norm;
};

// Converts to the basis of codes and queries.
Vector rotate_vector(const Vector& vector);
Vector undo_rotation(const Vector& rotated);
// Rotates, and scales the largest magnitude to 127.
Vector scale_to_code_range(const Vector& vector);
Int8Vector round_to_code(const Vector& scaled);
// Applies the previous two functions.
Int8Vector quantize_vector(const Vector& vector);
inline Int8Vector quantize_vector(const HalfVector& vector) {
  return quantize_vector(decode_half_vector(vector));
}
float compute_inverse_norm(const Int8Vector& vector);
// Returns a unit vector.
Vector dequantize_vector(const Int8Vector& vector);
Int16Query quantize_query(const Vector& vector);
Int16Query widen_to_query(const Int8Vector& vector);

// Writes the cosine similarities, in [-1, 1], of `query` and `row_count` rows that start
// `stride_bytes` apart. Row norms are computed on the fly, so none needs to be stored.
void compute_cosines(const Int16Query& query, const Int8Vector* first_row, std::size_t stride_bytes,
                     std::size_t row_count, float* cosines);
// Like compute_cosines, for rows[indexes[0]], rows[indexes[1]] and so on. Does not prefetch.
void gather_cosines(const Int16Query& query, const Int8Vector* rows,
                    std::span<const std::uint32_t> indexes, float* cosines);

inline float compute_cosine(const Int16Query& query, const Int8Vector& row) {
  float cosine = 0;
  compute_cosines(query, &row, sizeof(row), 1, &cosine);
  return cosine;
}

// Returns the refinement of quantize_vector(vector).
Refinement compute_refinement(const HalfVector& vector);
// The score that searches report, in [-1, 1]. Its error is a quarter of compute_cosine's.
float compute_refined_cosine(const Int16Query& query, const Int8Vector& row,
                             const Refinement& refinement);
// Returns the lowest compute_cosine of a row whose refined cosine may reach `refined_cosine`, which
// may be infinite. The allowance is about 4 standard deviations.
float get_min_unrefined_cosine(float refined_cosine);

}  // namespace kestrel::simd
