// The 12-bit code from which every reported score is computed. It is a pure function of the
// canonical HalfVector, so an index may store either and give the same score. Every function is
// thread-safe and gives bit-identical results on every machine.
#pragma once

#include "index/simd/quantization.h"

namespace kestrel::simd {

// Component i is 16 * c + r, where c is component i of the vector's Int8Vector and r in [0, 15]
// selects the sixteenth of the rounding interval that holds the exact value.
using FineVector = std::array<std::int16_t, kDimension>;

// The values r of a FineVector. Byte j holds axis j in its low half, and axis j + 32.
using FineRefinement = std::array<std::uint8_t, kDimension / 2>;

FineVector quantize_finely(const HalfVector& vector);
// Returns a unit vector whose Int8Vector is get_coarse_code(vector).
HalfVector dequantize_fine_vector(const FineVector& vector);

Int8Vector get_coarse_code(const FineVector& vector);
FineRefinement get_fine_refinement(const FineVector& vector);
FineVector combine_codes(const Int8Vector& code, const FineRefinement& refinement);
// Converts the 10-bit code of version 1 files.
FineVector combine_codes(const Int8Vector& code, const Refinement& refinement);

// Returns a value in [-1, 1], and exactly 1 if quantization explains the whole difference from 1.
float compute_fine_cosine(const Int16Query& query, const FineVector& vector);

}  // namespace kestrel::simd
