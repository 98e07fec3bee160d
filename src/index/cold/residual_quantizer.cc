#include "index/cold/residual_quantizer.h"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <cmath>
#include <limits>

namespace kestrel::cold {
namespace {

using Array = Eigen::Array<float, kDimension, 1>;
using Matrix = Eigen::Matrix<float, kDimension, kDimension>;

// Scales are tried downwards from the lowest one that clips no axis.
constexpr int kScaleTrialCount = 5;
constexpr int kMaxAdjustmentCount = 6;
// The cost of squared error along the vector, relative to squared error across it.
constexpr float kParallelErrorWeight = 25;

Eigen::Map<const Array> view_array(const Vector& vector) {
  return Eigen::Map<const Array>(vector.data());
}

Array make_axis_values(float four_bit_value, float three_bit_value) {
  Array values = Array::Constant(three_bit_value);
  values.head<simd::kFineAxisCount>() = four_bit_value;
  return values;
}

// Level l of an axis decodes to (l - mid level) * step * scale.
const Array kMidLevels = make_axis_values(7.5F, 3.5F);

// Returns the lowest non-zero scale code that decodes to at least `scale`, or the highest code.
std::uint32_t encode_scale(float scale) {
  scale = std::clamp(scale, simd::decode_scale(1), simd::decode_scale(simd::kScaleMask));
  return ((std::bit_cast<std::uint32_t>(scale) - simd::kMinScaleBits - 1) >> simd::kScaleShift) + 1;
}

// Moves single levels by one while that lowers |error|^2 + weight * (error . vector)^2.
void cancel_parallel_error(const Array& vector, const Array& residual, const Array& steps,
                           Array& levels) {
  for (int count = 0; count < kMaxAdjustmentCount; ++count) {
    const Array errors = (levels - kMidLevels) * steps - residual;
    const float parallel_error = (errors * vector).sum();
    Array moves;
    Array costs;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      moves[axis] = std::copysign(1.0F, -parallel_error * vector[axis]);
      const float change = moves[axis] * steps[axis];
      const float parallel_change = change * vector[axis];
      const float cost =
          change * (2 * errors[axis] + change) +
          kParallelErrorWeight * parallel_change * (2 * parallel_error + parallel_change);
      const bool is_in_range =
          std::fabs(levels[axis] + moves[axis] - kMidLevels[axis]) <= kMidLevels[axis];
      costs[axis] = is_in_range ? cost : 0;
    }
    const float min_cost = costs.minCoeff();
    if (min_cost >= 0) return;
    const auto axis = std::find(costs.begin(), costs.end(), min_cost) - costs.begin();
    levels[axis] += moves[axis];
  }
}

}  // namespace

float QuantizedQuery::compute_deviation(float score) const {
  return std::sqrt(code_variance * std::clamp(2 - 2 * score, 0.0F, 1.0F) + constant_variance);
}

ResidualQuantizer ResidualQuantizer::train(std::span<const Vector> vectors,
                                           std::span<const Vector> centroids) {
  const float sample_count = std::max<std::size_t>(vectors.size(), 1);
  Eigen::MatrixXf covariance = Matrix::Zero();
  for (std::size_t index = 0; index < vectors.size(); ++index) {
    const Array residual = view_array(vectors[index]) - view_array(centroids[index]);
    covariance.noalias() += residual.matrix() * residual.matrix().transpose();
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(covariance / sample_count);
  ResidualQuantizer quantizer{};
  Eigen::Map<Matrix>(quantizer.rotation[0].data()) =
      solver.eigenvectors().rowwise().reverse().transpose();
  // The floor keeps rows outside the sample's subspace encodable.
  const float min_variance = std::max(solver.eigenvalues().mean() / 100, 1e-8F);
  // These are the optimal uniform steps for a normal distribution, in standard deviations.
  Eigen::Map<Array>(quantizer.steps.data()) =
      solver.eigenvalues().reverse().array().max(min_variance).sqrt() *
      make_axis_values(0.335F, 0.586F);

  float squared_error = 0;
  float squared_parallel_error = 0;
  float squared_scale = std::numeric_limits<float>::min();
  for (std::size_t index = 0; index < vectors.size(); ++index) {
    const Vector vector = quantizer.rotate_vector(vectors[index]);
    const Vector centroid = quantizer.rotate_vector(centroids[index]);
    simd::CodeBlock block{};
    quantizer.encode_vector(vector, centroid, 0, 0, block);
    const Vector residual = quantizer.decode_residual(block, 0);
    const Array error = view_array(centroid) + view_array(residual) - view_array(vector);
    squared_error += error.square().mean();
    squared_parallel_error += std::pow((error * view_array(vector)).sum(), 2.0F);
    squared_scale += std::pow(simd::decode_scale(block.tags[0]), 2.0F);
  }
  quantizer.error_variance = squared_error / squared_scale;
  quantizer.parallel_error_variance = squared_parallel_error / squared_scale;
  return quantizer;
}

Vector ResidualQuantizer::rotate_vector(const Vector& vector) const {
  Vector rotated;
  Eigen::Map<Array>(rotated.data()).matrix().noalias() =
      Eigen::Map<const Matrix>(rotation[0].data()) * view_array(vector).matrix();
  return rotated;
}

void ResidualQuantizer::encode_vector(const Vector& vector, const Vector& centroid,
                                      std::uint32_t tag, std::size_t slot,
                                      simd::CodeBlock& block) const {
  const Array residual = view_array(vector) - view_array(centroid);
  const Array step_counts = residual / view_array(steps);
  const int max_scale_code = encode_scale((step_counts.abs() / (kMidLevels + 0.5F)).maxCoeff());
  Array best_levels = Array::Zero();
  int best_scale_code = max_scale_code;
  float min_error = std::numeric_limits<float>::infinity();
  for (int scale_code = max_scale_code; scale_code > std::max(0, max_scale_code - kScaleTrialCount);
       --scale_code) {
    const float scale = simd::decode_scale(scale_code);
    const Array levels = (step_counts * (1 / scale) + kMidLevels).rint().max(0).min(2 * kMidLevels);
    const float error =
        ((levels - kMidLevels) * scale * view_array(steps) - residual).square().sum();
    if (error < min_error) {
      min_error = error;
      best_levels = levels;
      best_scale_code = scale_code;
    }
  }
  cancel_parallel_error(view_array(vector), residual,
                        view_array(steps) * simd::decode_scale(best_scale_code), best_levels);

  block.tags[slot] = (tag & ~simd::kScaleMask) | best_scale_code;
  simd::CodeLevels levels;
  std::copy(best_levels.begin(), best_levels.end(), levels.begin());
  block.set_levels(slot, levels);
}

Vector ResidualQuantizer::decode_residual(const simd::CodeBlock& block, std::size_t slot) const {
  Array levels;
  std::ranges::copy(block.get_levels(slot), levels.data());
  Vector residual;
  Eigen::Map<Array>(residual.data()) =
      (levels - kMidLevels) * view_array(steps) * simd::decode_scale(block.tags[slot]);
  return residual;
}

QuantizedQuery ResidualQuantizer::quantize_query(const Vector& query) const {
  const Vector rotated = rotate_vector(query);
  const Array exact_weights = view_array(rotated) * view_array(steps);
  const float unit = exact_weights.abs().maxCoeff() / 127;
  const Array weights = (exact_weights / unit).rint();
  // A rounding error has variance unit^2 / 12, and a row's squared levels add up to about 288.
  QuantizedQuery quantized{.code_variance = error_variance,
                           .constant_variance = 24 * unit * unit + parallel_error_variance};
  std::copy(weights.begin(), weights.end(), quantized.code_query.weights);
  quantized.code_query.unit = unit;
  quantized.code_query.offset = -unit * (weights * kMidLevels).sum();
  return quantized;
}

}  // namespace kestrel::cold
