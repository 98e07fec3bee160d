#include "index/cold/format/residual_basis.h"

#include <Eigen/Eigenvalues>
#include <Eigen/QR>

#include "base/bytes.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

using Column = Eigen::Matrix<float, kDimension, 1>;
using Matrix = Eigen::Matrix<float, kDimension, kDimension>;
using Eigen::Index;
using Eigen::MatrixXf;

// A fourth bit divides the squared error by about this, so the total error is lowest if fine axes
// have this much more variance.
constexpr float kFineVarianceRatio = 3.3F;
constexpr std::size_t kMinSampleCount = 256;

Eigen::Map<const Column> view_column(const Vector& vector) {
  return Eigen::Map<const Column>(vector.data());
}

// Rotates the columns of `basis` within their span, so that each has the same variance.
MatrixXf equalize_variances(MatrixXf basis, const MatrixXf& covariance) {
  const Index count = basis.cols();
  if (count == 0) return basis;
  MatrixXf random(count, count);
  for (Index column = 0; column < count; ++column) {
    random.col(column) = view_column(make_random_direction(column)).head(count);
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
MatrixXf train_rotation(const MatrixXf& covariance, std::uint32_t fine_bytes) {
  constexpr Index kAxisCount = kDimension;
  const Index fine_count = Index{8} * fine_bytes;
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
  return basis.transpose();
}

}  // namespace

ResidualBasis ResidualBasis::train(std::span<const Vector> directions, std::uint32_t fine_bytes) {
  const Eigen::Map<const MatrixXf> sample(directions[0].data(), kDimension, std::ssize(directions));
  const MatrixXf covariance = sample * sample.transpose() / sample.cols();
  ResidualBasis basis;
  Eigen::Map<Matrix>(basis.rotation[0].data()) = train_rotation(covariance, fine_bytes);
  return basis;
}

Vector ResidualBasis::rotate_vector(const Vector& vector) const {
  Vector rotated;
  Eigen::Map<Column>(rotated.data()).noalias() =
      Eigen::Map<const Matrix>(rotation[0].data()) * view_column(vector);
  return rotated;
}

Vector convert_to_cell_basis(const Vector& rotated) {
  Vector converted;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    converted[axis % 8 * 8 + axis / 8] = -rotated[axis];
  return converted;
}

void pad_sample(std::vector<Vector>& directions) {
  while (directions.size() < kMinSampleCount) {
    directions.push_back(make_random_direction(~directions.size()));
  }
}

Vector make_random_direction(std::uint64_t seed) {
  Vector direction;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    direction[axis] = static_cast<float>(std::popcount(mix_bits(mix_bits(seed) + axis)) - 32);
  }
  normalize_in_place(direction);
  return direction;
}

simd::FixedPointVector convert_to_fixed_point(const Vector& vector) {
  simd::FixedPointVector converted;
  Eigen::Map<Eigen::Array<std::int16_t, kDimension, 1>>(converted.components) =
      (view_column(vector).array() * simd::kFixedPointScale).rint().cast<std::int16_t>();
  return converted;
}

Vector convert_from_fixed_point(const simd::FixedPointVector& vector) {
  Vector converted;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    converted[axis] = static_cast<float>(vector.components[axis]) * (1 / simd::kFixedPointScale);
  }
  return converted;
}

}  // namespace kestrel::cold
