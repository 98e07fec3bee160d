#include "index/cold/residual_quantizer.h"

#include <Eigen/Eigenvalues>
#include <Eigen/QR>
#include <algorithm>

#include "base/bytes.h"

namespace kestrel::cold {
namespace {

using Array = Eigen::Array<float, kDimension, 1>;
using Matrix = Eigen::Matrix<float, kDimension, kDimension>;
using Eigen::Index;
using Eigen::MatrixXf;

// The Lloyd-Max levels of a standard normal distribution, in the order of simd::LevelTable.
constexpr std::array<float, 16> kNormalLevels = {0.245F, 0.245F, 0.756F, 0.756F, 1.344F, 1.344F,
                                                 2.152F, 2.152F, 0.128F, 0.388F, 0.657F, 0.942F,
                                                 1.256F, 1.618F, 2.069F, 2.733F};
// A fourth bit divides the squared error by about this, so the total error is lowest if fine axes
// have this much more variance.
constexpr float kFineVarianceRatio = 3.3F;
// The encoder tries each of these scales of the levels.
constexpr std::array kTrialScales = {0.86F, 0.93F, 1.0F, 1.08F, 1.18F};
// Used for a sample that is too small to measure the accuracy.
constexpr std::size_t kMinSampleCount = 256;
// Covers the 5-bit weights of a sign test, relative to the offset.
constexpr float kMaxWeightError = 0.05F;

Eigen::Map<const Array> view_array(const Vector& vector) {
  return Eigen::Map<const Array>(vector.data());
}

Array make_random_array(std::uint64_t seed) {
  Array values;
  for (Index axis = 0; axis < values.size(); ++axis) {
    values[axis] = static_cast<float>(std::popcount(mix_bits(mix_bits(seed) + axis)) - 32);
  }
  return values;
}

// Rotates the columns of `basis` within their span, so that each has the same variance.
MatrixXf equalize_variances(MatrixXf basis, const MatrixXf& covariance) {
  const Index count = basis.cols();
  if (count == 0) return basis;
  MatrixXf random(count, count);
  for (Index column = 0; column < count; ++column) {
    random.col(column) = make_random_array(column).head(count);
  }
  basis *= MatrixXf(Eigen::HouseholderQR<MatrixXf>(random).householderQ());
  Eigen::VectorXf variances = (basis.transpose() * covariance * basis).diagonal();
  for (Index step = 0; step < 4 * count; ++step) {
    Index low = 0;
    Index high = 0;
    const float difference = variances.maxCoeff(&high) - variances.minCoeff(&low);
    if (low == high) break;
    const Eigen::VectorXf first = basis.col(high);
    const Eigen::VectorXf second = basis.col(low);
    const float angle = std::atan2(-difference, 2 * first.dot(covariance * second)) / 2;
    basis.col(high) = std::cos(angle) * first + std::sin(angle) * second;
    basis.col(low) = std::cos(angle) * second - std::sin(angle) * first;
    variances[low] = variances[high] = variances[low] + difference / 2;
  }
  return basis;
}

// The fine axes span consecutive principal axes: the first that stay within kFineVarianceRatio.
void train_rotation(const MatrixXf& covariance, ResidualQuantizer& quantizer) {
  constexpr Index kAxisCount = kDimension;
  const Index fine_count = Index{8} * quantizer.fine_bytes;
  const Index coarse_count = kAxisCount - fine_count;
  const Eigen::SelfAdjointEigenSolver<MatrixXf> solver(covariance);
  const Eigen::VectorXf variances = solver.eigenvalues().reverse();
  const MatrixXf axes = solver.eigenvectors().rowwise().reverse();
  float fine_variance = 0;
  float coarse_variance = 0;
  Index first = -1;
  do {
    const float fine_sum = variances.segment(++first, fine_count).sum();
    fine_variance = fine_sum / static_cast<float>(std::max<Index>(fine_count, 1));
    coarse_variance = (variances.sum() - fine_sum) / static_cast<float>(coarse_count);
  } while (fine_variance > kFineVarianceRatio * coarse_variance && first < coarse_count);
  MatrixXf coarse_axes(kAxisCount, coarse_count);
  coarse_axes << axes.leftCols(first), axes.rightCols(coarse_count - first);
  MatrixXf basis(kAxisCount, kAxisCount);
  basis << equalize_variances(axes.middleCols(first, fine_count), covariance),
      equalize_variances(coarse_axes, covariance);
  Eigen::Map<Matrix>(quantizer.rotation[0].data()) = basis.transpose();

  // The floor keeps rows outside the sample's subspace encodable.
  const float fine_deviation = std::sqrt(std::max(fine_variance, coarse_variance / 2));
  const float coarse_deviation = std::sqrt(coarse_variance);
  std::fill_n(quantizer.axis_deviations.begin(), kDimension, coarse_deviation);
  std::fill_n(quantizer.axis_deviations.begin(), fine_count, fine_deviation);
  Eigen::Map<Array>(quantizer.axis_deviations.data()).matrix().normalize();
  const float unit =
      std::max(fine_deviation * kNormalLevels[15], coarse_deviation * kNormalLevels[7]) / 127;
  for (std::size_t level = 0; level < kNormalLevels.size(); ++level) {
    quantizer.levels[level] =
        std::lround(kNormalLevels[level] * (level < 8 ? coarse_deviation : fine_deviation) / unit);
  }
}

CodeAccuracy measure_accuracy(const Eigen::ArrayXf& cosines) {
  const float mean = cosines.mean();
  return {
      .mean_cosine = mean,
      .min_cosine = cosines.minCoeff(),
      .parallel_deviation = std::sqrt((cosines - mean).square().mean()) / mean,
      .orthogonal_deviation = std::sqrt((1 - cosines.square().mean()) / (kDimension - 1)) / mean};
}

using Quad [[gnu::vector_size(16)]] = float;

// Rounds magnitudes to every kStride-th of 8 ascending values.
template <int kStride>
class LevelRounder {
 public:
  // A magnitude is compared with the values times `scale`.
  LevelRounder(const std::uint8_t* values, float scale) : first_value_(values[0]) {
    for (int level = kStride; level < 8; level += kStride) {
      thresholds_[level] =
          Quad{} + scale * static_cast<float>(values[level - kStride] + values[level]) / 2;
      steps_[level] = Quad{} + static_cast<float>(values[level] - values[level - kStride]);
    }
  }

  Quad find_values(Quad magnitudes) const {
    Quad values = Quad{} + first_value_;
#pragma GCC unroll 8
    for (int level = kStride; level < 8; level += kStride) {
      values += magnitudes > thresholds_[level] ? steps_[level] : Quad{};
    }
    return values;
  }

  Quad find_levels(Quad magnitudes) const {
    Quad levels{};
#pragma GCC unroll 8
    for (int level = kStride; level < 8; level += kStride) {
      levels += magnitudes > thresholds_[level] ? Quad{} + float{kStride} : Quad{};
    }
    return levels;
  }

 private:
  float first_value_;
  std::array<Quad, 8> thresholds_;
  std::array<Quad, 8> steps_;
};

float add_lanes(Quad quad) { return quad[0] + quad[1] + quad[2] + quad[3]; }

}  // namespace

simd::FixedPointVector convert_to_fixed_point(const Vector& vector) {
  simd::FixedPointVector converted;
  Eigen::Map<Eigen::Array<std::int16_t, kDimension, 1>>(converted.components) =
      (view_array(vector) * simd::kFixedPointScale).rint().cast<std::int16_t>();
  return converted;
}

ResidualQuantizer ResidualQuantizer::train(std::span<const Vector> directions,
                                           std::uint32_t fine_bytes) {
  Eigen::Matrix<float, kDimension, Eigen::Dynamic> sample(
      kDimension, std::max(directions.size(), kMinSampleCount));
  for (Index index = 0; index < sample.cols(); ++index) {
    sample.col(index) = index < std::ssize(directions)
                            ? view_array(directions[index]).matrix().eval()
                            : make_random_array(~index).matrix().normalized();
  }
  ResidualQuantizer quantizer{.fine_bytes = fine_bytes};
  train_rotation(sample * sample.transpose() / sample.cols(), quantizer);

  Eigen::ArrayXf sign_cosines(sample.cols());
  Eigen::ArrayXf code_cosines(sample.cols());
  for (Index index = 0; index < sample.cols(); ++index) {
    Vector direction;
    std::ranges::copy(sample.col(index), direction.begin());
    direction = quantizer.rotate_vector(direction);
    simd::SignCode signs = 0;
    std::array<std::uint8_t, simd::kCoarseBytes + simd::kMaxFineBytes> magnitudes;
    const CodeCosines cosines = quantizer.encode_direction(direction, signs, magnitudes.data());
    sign_cosines[index] = cosines.sign_cosine;
    code_cosines[index] = cosines.code_cosine;
  }
  quantizer.sign_accuracy = measure_accuracy(sign_cosines);
  quantizer.code_accuracy = measure_accuracy(code_cosines);
  return quantizer;
}

Vector ResidualQuantizer::rotate_vector(const Vector& vector) const {
  Vector rotated;
  Eigen::Map<Array>(rotated.data()).matrix().noalias() =
      Eigen::Map<const Matrix>(rotation[0].data()) * view_array(vector).matrix();
  return rotated;
}

CodeCosines ResidualQuantizer::encode_direction(const Vector& direction, simd::SignCode& signs,
                                                std::uint8_t* magnitudes) const {
  const std::size_t fine_count = std::size_t{8} * fine_bytes;
  Vector absolute;
  Eigen::Map<Array>(absolute.data()) = view_array(direction).abs();
  auto quads = std::bit_cast<std::array<Quad, kDimension / 4>>(absolute);
  const float unit = axis_deviations.back() * kNormalLevels[7] / static_cast<float>(levels[7]);
  float best_scale = 1;
  float best_cosine = 0;
  for (const float scale : kTrialScales) {
    const LevelRounder<1> fine(&levels[8], unit * scale);
    const LevelRounder<2> coarse(levels.data(), unit * scale);
    Quad products{};
    Quad squares{};
    for (std::size_t index = 0; index < quads.size(); ++index) {
      const Quad values = 4 * index < fine_count ? fine.find_values(quads[index])
                                                 : coarse.find_values(quads[index]);
      products += values * quads[index];
      squares += values * values;
    }
    const float cosine = add_lanes(products) / std::sqrt(add_lanes(squares));
    best_scale = cosine > best_cosine ? scale : best_scale;
    best_cosine = std::max(best_cosine, cosine);
  }
  const LevelRounder<1> fine(&levels[8], unit * best_scale);
  const LevelRounder<2> coarse(levels.data(), unit * best_scale);
  for (std::size_t index = 0; index < quads.size(); ++index) {
    quads[index] =
        4 * index < fine_count ? fine.find_levels(quads[index]) : coarse.find_levels(quads[index]);
  }
  const Eigen::Array<int, kDimension, 1> codes =
      view_array(std::bit_cast<Vector>(quads)).cast<int>();
  signs = 0;
  std::fill_n(magnitudes, get_magnitude_bytes(), 0);
  for (int axis = 0; axis < codes.size(); ++axis) {
    signs |= simd::SignCode{direction[axis] > 0} << (axis % 8 * 8 + axis / 8);
  }
  for (int index = 0; index < 16; ++index) {
    magnitudes[index] = codes[index] >> 1 | codes[index + 16] >> 1 << 2 |
                        codes[index + 32] >> 1 << 4 | codes[index + 48] >> 1 << 6;
  }
  for (int axis = 0; axis < static_cast<int>(fine_count); ++axis) {
    magnitudes[simd::kCoarseBytes + axis / 8] |= (codes[axis] & 1) << (axis % 8);
  }
  return {(view_array(absolute) * view_array(axis_deviations)).sum(), best_cosine};
}

simd::SignTest ResidualQuantizer::make_sign_test(const simd::FixedPointVector& query,
                                                 const simd::FixedPointVector& centroid,
                                                 simd::NormScale norm_scale, float max_distance,
                                                 float deviation_count,
                                                 bool finds_identical_row) const {
  simd::SignTest test;
  const float squared_offset = simd::prepare_sign_test(query, centroid, axis_deviations, test);
  // The offset's component across a row's direction is at most the row's distance.
  const float squared_across = std::min(max_distance, squared_offset);
  const auto& [mean_cosine, min_cosine, parallel_deviation, orthogonal_deviation] = sign_accuracy;
  const float parallel_variance = parallel_deviation * parallel_deviation;
  float margin =
      deviation_count * std::sqrt(orthogonal_deviation * orthogonal_deviation * squared_across +
                                  parallel_variance * (squared_offset - squared_across / 2));
  if (finds_identical_row) {
    margin = std::max(margin,
                      (1 + kMaxWeightError - min_cosine / mean_cosine) * std::sqrt(squared_offset) +
                          kIdenticalDistance);
  }
  const float factor = 2 / mean_cosine;
  test.sum_factor *= factor;
  test.offset = factor * test.offset + 2 * margin;
  test.max_value = max_distance - squared_offset;
  test.norm_scale = norm_scale;
  return test;
}

}  // namespace kestrel::cold
