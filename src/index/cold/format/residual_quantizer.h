// Encodes the direction of a residual, and estimates distances from that code with a known standard
// deviation. A residual leads from a cell's centroid to a node, or from a node to one of its rows.
//
// As in RaBitQ (Gao and Long, SIGMOD 2024), the norm is stored apart and the estimate is divided by
// the mean cosine between a direction and its code. That makes it unbiased, with an error
// proportional to the norm times the distance between query and row, at any scale of the data.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "base/vector.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

using simd::CodeAccuracy;
using simd::DistanceEstimate;
using simd::kIdenticalDistance;

// Exceeds the rounding errors of a distance to a decoded point, in a build and a search together.
inline constexpr float kRoundingDistance = 0.002F;

// Stored as is. The const methods are thread-safe.
struct ResidualQuantizer {
  // `directions` are rotated unit vectors. The minimum cosine is that of this sample, until
  // add_cosine lowers it.
  static ResidualQuantizer train(std::span<const Vector> directions, std::uint32_t plane_count,
                                 std::uint32_t fine_bytes);

  void add_cosine(float cosine) {
    code_accuracy.min_cosine = std::min(code_accuracy.min_cosine, cosine);
  }

  // `direction` is a rotated unit vector. Writes a simd::SignCode, which need not be aligned, and
  // format.get_magnitude_bytes() bytes. Returns the cosine between the direction and its code.
  float encode_direction(const Vector& direction, void* signs, std::uint8_t* magnitudes) const;

  // Writes one estimate for each of at most simd::kMaxCodeBatchSize codes. Does not prefetch.
  void estimate_distances(const simd::FixedPointVector& query,
                          std::span<const simd::CodeLocation> locations, const float* norms,
                          DistanceEstimate* estimates) const {
    simd::estimate_distances(query, format, code_accuracy, locations, norms, estimates);
  }

  float coarse_deviation;  // Of a direction's components on the axes that are not fine.
  simd::CodeFormat format;
  CodeAccuracy code_accuracy;
};

}  // namespace kestrel::cold
