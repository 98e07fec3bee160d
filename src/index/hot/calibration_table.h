// The settings of graph searches that depend on the data. calibration.h derives them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>

namespace kestrel::hot {

// A search selects its settings by its bound, the distance of its last hit. So a query in a tight
// cluster does not pay for one between clusters.
struct Calibration {
  static constexpr std::size_t kBinCount = 20;
  static constexpr float kBinsPerDoubling = 3;
  static constexpr std::size_t kUnitDistanceBin = 16;
  static constexpr float kDefaultMargin = 0.1F;
  // A query whose nearest node is beyond this multiple of near_distance is unlike the stored
  // photos.
  static constexpr float kFarDistanceFactor = 1.05F;

  static Calibration make_uniform(float margin = kDefaultMargin) {
    Calibration calibration{};
    calibration.margins.fill(margin);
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
  bool needs_scan(float bound) const { return scan_flags[std::lround(convert_to_bin(bound))] != 0; }
  bool is_far(float distance) const {
    return near_distance > 0 && distance > kFarDistanceFactor * near_distance;
  }
  void scale_margins(float factor) {
    for (float& margin : margins) margin *= factor;
  }

  std::array<float, kBinCount> margins;  // See graph::WalkLimits.
  // 1 if no margin suffices, so that a scan must find the hits. Edges give no direction toward a
  // second cluster that is as near as the first.
  std::array<std::uint8_t, kBinCount> scan_flags;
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

}  // namespace kestrel::hot
