// The code that the cold tier keeps in memory for the direction from an origin to a point, and the
// kernels that score it: the sign and the magnitude of each axis.
// Every function is thread-safe and gives bit-identical results for every instruction set.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/vector.h"

namespace kestrel::simd {

// A point of the unit ball, in units of 1 / kFixedPointScale. A difference of two fits 16 bits.
struct alignas(64) FixedPointVector {
  std::int16_t components[kDimension];
};
inline constexpr float kFixedPointScale = 16'000;

// Bit axis / 8 of byte axis % 8 is set if the axis is positive.
using SignCode = std::uint64_t;

inline constexpr std::size_t kMaxFineBytes = 4;
// Kernels read up to this many elements beyond the last code of an array.
inline constexpr std::size_t kCodePaddingCount = 16;

// A magnitude code starts with one or two bit planes in the order of SignCode, the highest first.
// The first axes are fine: they have one more bit, in bit axis % 8 of the following byte axis / 8.
struct CodeFormat {
  std::size_t get_magnitude_bytes() const { return sizeof(SignCode) * plane_count + fine_bytes; }

  std::uint32_t plane_count;
  std::uint32_t fine_bytes;
  // The magnitude, at most 127, of each level. An axis's bits are worth 4, 2 and 1, in this order,
  // and a fine axis adds 8.
  std::array<std::uint8_t, 16> levels;
};

// The norms of one cell's residuals, one byte each, on a nearly logarithmic scale.
struct NormScale {
  static NormScale create(float min_norm, float max_norm);
  std::uint8_t encode_norm(float norm) const;
  // Rounds up, unless `norm` exceeds the range.
  std::uint8_t encode_upper_bound(float norm) const;
  float decode_norm(std::uint8_t code) const {
    return std::bit_cast<float>(min_bits + code * step_bits);
  }

  std::uint32_t min_bits;
  std::uint32_t step_bits;
};

struct CodeLocation {
  const FixedPointVector* origin;
  const void* signs;  // A SignCode, which need not be aligned.
  const std::uint8_t* magnitudes;
};

// Dot products of a decoded code and the offset, which is the query less the origin.
struct CodeProducts {
  std::int32_t offset_times_code;
  std::int32_t squared_code;
  std::int32_t squared_offset;
  std::int32_t zero;  // A loop that reads every field is vectorized without a scalar remainder.
};

// Writes one result for each location. Does not prefetch.
void multiply_codes(const FixedPointVector& query, const CodeFormat& format,
                    std::span<const CodeLocation> locations, CodeProducts* products);

// The error of one stage's estimate of offset . direction, measured on the segment's own rows.
struct CodeAccuracy {
  float mean_cosine;  // Between a direction and its code.
  float min_cosine;   // Over every row of the segment.
  // Standard deviations per unit of the offset's components along and across the direction.
  float parallel_deviation;
  float orthogonal_deviation;
};

struct DistanceEstimate {
  float distance;  // Squared.
  float deviation;
  std::int32_t may_be_identical;  // 0 or 1. Never 0 for a row with the query's own vector.
  float point_distance;           // Squared, to the result of decode_point.
};

// Vectors this near have the score 1.
inline constexpr float kIdenticalDistance = 0.004F;
inline constexpr std::size_t kMaxCodeBatchSize = 64;

// Estimates the distance of the point at `norms[i]` from each origin, in the direction that its
// code stands for. Takes at most kMaxCodeBatchSize locations. Does not prefetch.
void estimate_distances(const FixedPointVector& query, const CodeFormat& format,
                        const CodeAccuracy& accuracy, std::span<const CodeLocation> locations,
                        const float* norms, DistanceEstimate* estimates);

// Writes the point at about the distance `norm` from the origin, in the direction of the code.
void decode_point(const CodeFormat& format, const CodeLocation& location, float norm,
                  FixedPointVector& point);

// Writes the dot product of `query` and each of `count` consecutive, unaligned HalfVectors.
void multiply_half_vectors(const Vector& query, const std::uint8_t* vectors, std::size_t count,
                           float* products);

}  // namespace kestrel::simd
