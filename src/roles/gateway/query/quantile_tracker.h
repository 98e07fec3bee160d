#pragma once

#include <algorithm>

namespace kestrel::query {

// Follows a quantile of positive samples by stochastic approximation, in constant space.
struct QuantileTracker {
  void add_sample(double sample) {
    const double factor = sample > value ? 1 + step * quantile : 1 - step * (1 - quantile);
    value = std::clamp(value * factor, min_value, max_value);
  }

  double quantile;
  // The relative steps up and down add up to this. They balance where `value` is right.
  double step;
  double min_value;
  double max_value;
  double value;
};

}  // namespace kestrel::query
