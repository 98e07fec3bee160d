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
  bool may_be_identical;  // Never false for a row with the query's own vector.
  float point_distance;   // Squared, to the result of simd::decode_point.
};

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

// Vectors this near have the score 1.
inline constexpr float kIdenticalDistance = 0.004F;
// The relative error of simd::NormScale over its widest range.
inline constexpr float kMaxNormError = 0.04F;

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

  DistanceEstimate estimate_distance(const simd::CodeProducts& products, float norm) const {
    constexpr float kUnit = 1 / simd::kFixedPointScale;
    // Of float32 arithmetic, and per unit of squared distance, of the reported score itself.
    constexpr float kRoundingVariance = 1e-12F;
    constexpr float kScoreVariance = 1e-8F;
    const float squared_offset = static_cast<float>(products.squared_offset) * (kUnit * kUnit);
    const float projection = static_cast<float>(products.offset_times_code) * kUnit /
                             std::sqrt(static_cast<float>(products.squared_code));
    const float distance =
        squared_offset + norm * (norm - 2 * projection / code_accuracy.mean_cosine);
    const float parallel_error = code_accuracy.parallel_deviation * projection;
    const float variance = parallel_error * parallel_error +
                           code_accuracy.orthogonal_deviation * code_accuracy.orthogonal_deviation *
                               std::abs(squared_offset - projection * projection);
    const float offset = std::sqrt(squared_offset);
    const bool may_be_identical =
        projection + kIdenticalDistance >= code_accuracy.min_cosine * offset &&
        std::abs(offset - norm) <= kMaxNormError * norm + kIdenticalDistance;
    return {distance,
            std::sqrt(4 * norm * norm * variance + kScoreVariance * std::abs(distance) +
                      kRoundingVariance),
            may_be_identical, squared_offset + norm * (norm - 2 * projection)};
  }

  Vector axis_deviations;  // Of a direction's components; a unit vector.
  simd::CodeFormat format;
  CodeAccuracy sign_accuracy;
  CodeAccuracy code_accuracy;
};

}  // namespace kestrel::cold
