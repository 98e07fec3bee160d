// Arithmetic on a Vector through Eigen, whose reductions are vectorized.
#pragma once

#include <Eigen/Core>
#include <random>

#include "base/vector.h"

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

}  // namespace kestrel::cells
