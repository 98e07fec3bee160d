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
#include <optional>
#include <span>

#include "base/vector.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cold {

using simd::CodeAccuracy;
using simd::DistanceEstimate;
using simd::kIdenticalDistance;

// Which nodes of a cell must pass the first stage. Distances are squared.
struct SignBounds {
  float max_distance;  // Of a row.
  float node_excess;   // How far beyond max_distance the node of such a row can lie.
  float deviation_count;
  // If set, the node of a row with the query's own vector passes at any max_distance, provided that
  // the row lies at most this far from it. Not squared.
  std::optional<float> own_row_offset;
};

// Between a direction and its signs, and between it and its whole code.
struct CodeCosines {
  float sign_cosine = 1;
  float code_cosine = 1;
};

// Stored as is. The const methods are thread-safe.
struct ResidualQuantizer {
  // `directions` are rotated unit vectors. The minimum cosines are those of this sample, until
  // add_cosines lowers them.
  static ResidualQuantizer train(std::span<const Vector> directions, std::uint32_t plane_count,
                                 std::uint32_t fine_bytes);

  void add_cosines(CodeCosines cosines) {
    sign_accuracy.min_cosine = std::min(sign_accuracy.min_cosine, cosines.sign_cosine);
    code_accuracy.min_cosine = std::min(code_accuracy.min_cosine, cosines.code_cosine);
  }

  // `direction` is a rotated unit vector. Writes a simd::SignCode, which need not be aligned, and
  // format.get_magnitude_bytes() bytes.
  CodeCosines encode_direction(const Vector& direction, void* signs,
                               std::uint8_t* magnitudes) const;

  // Returns the test of the first stage for the nodes of one cell.
  simd::SignTest make_sign_test(const simd::FixedPointVector& query,
                                const simd::FixedPointVector& centroid, simd::NormScale norm_scale,
                                const SignBounds& bounds) const;

  // Writes one estimate for each of at most simd::kMaxCodeBatchSize codes. Does not prefetch.
  void estimate_distances(const simd::FixedPointVector& query,
                          std::span<const simd::CodeLocation> locations, const float* norms,
                          DistanceEstimate* estimates) const {
    simd::estimate_distances(query, format, code_accuracy, locations, norms, estimates);
  }

  Vector axis_deviations;  // Of a direction's components; a unit vector.
  simd::CodeFormat format;
  CodeAccuracy sign_accuracy;
  CodeAccuracy code_accuracy;
};

}  // namespace kestrel::cold
