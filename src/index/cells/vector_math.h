// Arithmetic on a Vector through Eigen, whose reductions are vectorized.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <random>
#include <span>

#include "index/simd/quantization.h"

namespace kestrel::cells {

using Column = Eigen::Matrix<float, kDimension, 1>;

inline Eigen::Map<Column> view_column(Vector& vector) { return Eigen::Map<Column>(vector.data()); }
inline Eigen::Map<const Column> view_column(const Vector& vector) {
  return Eigen::Map<const Column>(vector.data());
}

inline Vector convert_to_vector(const Column& column) {
  Vector vector;
  view_column(vector) = column;
  return vector;
}

inline Vector draw_unit_vector(std::mt19937_64& generator) {
  Vector vector;
  std::ranges::generate(vector, [&] { return std::normal_distribution<float>()(generator); });
  view_column(vector).normalize();
  return vector;
}

// Returns the unit vector of `code`, in the same basis.
inline Vector normalize_code(const simd::Int8Vector& code) {
  Vector vector;
  std::ranges::copy(code, vector.begin());
  view_column(vector).normalize();
  return vector;
}

// Scales the largest magnitude to 127, and rounds. A zero vector gets the first axis.
inline simd::Int8Vector encode_direction(const Vector& vector) {
  const float max_magnitude = view_column(vector).cwiseAbs().maxCoeff();
  if (max_magnitude < 1e-20F) return {127};
  return simd::round_to_code(convert_to_vector(view_column(vector) * (127 / max_magnitude)));
}

// Reorders `values`, which must not be empty.
inline float find_quantile(std::span<float> values, double share) {
  const auto value = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, value);
  return *value;
}

}  // namespace kestrel::cells
