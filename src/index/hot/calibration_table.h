// The settings of graph searches that depend on the data. calibration.h derives them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>

#include "index/graph/search_graph.h"

namespace kestrel::hot {

// A search selects its settings by its bound, the distance of its last hit. So a query in a tight
// cluster does not pay for one between clusters.
struct Calibration {
  static constexpr std::size_t kBinCount = 20;
  static constexpr float kBinsPerDoubling = 3;
  static constexpr std::size_t kUnitDistanceBin = 16;
  static constexpr float kDefaultMargin = 0.1F;

  static Calibration make_uniform(float margin = kDefaultMargin,
                                  std::uint8_t scanned_layer = graph::kLayerCount) {
    Calibration calibration{};
    calibration.margins.fill(margin);
    calibration.scanned_layers.fill(scanned_layer);
    return calibration;
  }
  // Whole numbers are the centers of bins.
  static float convert_to_bin(float bound) {
    return std::clamp(kUnitDistanceBin + kBinsPerDoubling * std::log2(bound), 0.0F,
                      kBinCount - 1.0F);
  }

  float get_margin(float bound) const {
    const float bin = convert_to_bin(bound);
    const std::size_t lower_bin = std::min(static_cast<std::size_t>(bin), kBinCount - 2);
    return std::lerp(margins[lower_bin], margins[lower_bin + 1], bin - lower_bin);
  }
  std::uint8_t get_scanned_layer(float bound) const {
    return scanned_layers[std::lround(convert_to_bin(bound))];
  }
  void scale_margins(float factor) {
    for (float& margin : margins) margin *= factor;
  }

  std::array<float, kBinCount> margins;  // See graph::WalkLimits.
  // The upper layer that a search scans once it has converged, or kLayerCount for none. Edges give
  // no direction towards a second cluster that is as near as the first.
  std::array<std::uint8_t, kBinCount> scanned_layers;
  // Nine of ten searches for a stored photo have a lower bound.
  float near_distance;
  // The mean distance count at which such a search finds every hit. 0 if it is unknown.
  std::uint32_t distance_count;
};

// A reader that overlaps a writer may get fields of both values.
class SharedCalibration {
 public:
  SharedCalibration() { store(Calibration::make_uniform()); }

  Calibration load() const {
    Words words{};
    std::ranges::copy(words_, words.begin());
    return std::bit_cast<Calibration>(words);
  }
  void store(const Calibration& calibration) {
    std::ranges::copy(std::bit_cast<Words>(calibration), words_.begin());
  }

 private:
  using Words = std::array<std::uint32_t, sizeof(Calibration) / sizeof(std::uint32_t)>;

  std::array<std::atomic<std::uint32_t>, std::tuple_size_v<Words>> words_;
};

// The calibration of snapshot versions 1 and 2. The margin is linear between the two distances.
struct TwoPointCalibration {
  Calibration convert_to_bins() const {
    Calibration calibration = Calibration::make_uniform(margin, scanned_layer);
    for (std::size_t bin = 0; bin < Calibration::kBinCount; ++bin) {
      const float bound =
          std::exp2((1.0F * bin - Calibration::kUnitDistanceBin) / Calibration::kBinsPerDoubling);
      if (bound <= near_distance) continue;
      const float share = std::min((bound - near_distance) / (far_distance - near_distance), 1.0F);
      calibration.margins[bin] = std::lerp(margin, far_margin, share);
    }
    calibration.near_distance = near_distance;
    calibration.distance_count = distance_count;
    return calibration;
  }

  float margin = 0;
  float far_margin = 0;
  float near_distance = 0;
  float far_distance = 0;
  std::uint32_t scanned_layer = graph::kLayerCount;
  std::uint32_t distance_count = 0;
};

}  // namespace kestrel::hot
