#include "index/common/planted_matches.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/bytes.h"

namespace kestrel::index {
namespace {

constexpr std::size_t kRegionCount = 12;
// The offsets, as multiples of the difference between two regions, end between 0.9 and 1.3.
constexpr int kOffsetCount = 5;
constexpr double kMinOffset = 0.2;
constexpr double kOffsetRatio = 1.45;
// Exceeds the difference between a row's score and the cosine of its decoded vector.
constexpr float kScoreTolerance = 5e-4F;
constexpr std::size_t kMaxMissedRowCount = kPlantedRowCount / 100;

float compute_cosine(const Vector& left, const Vector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0F);
}

Vector compute_region_mean(std::span<const Vector> rows, const Vector& center) {
  std::vector<std::pair<float, std::size_t>> ranked(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index)
    ranked[index] = {-compute_cosine(rows[index], center), index};
  std::ranges::sort(ranked);
  ranked.resize(rows.size() / kRegionCount + 1);
  Vector mean{};
  for (const auto& [negated_cosine, index] : ranked) {
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      mean[axis] += rows[index][axis] / ranked.size();
  }
  return mean;
}

}  // namespace

std::size_t measure_match_level(std::span<const Vector> rows, std::size_t row_index,
                                const MatchSearch& find_best_score) {
  const Vector& row = rows[row_index];
  const Vector source = compute_region_mean(rows, row);
  const Vector target = compute_region_mean(rows, rows[(row_index + 1) % rows.size()]);
  const double phase = static_cast<double>(compute_checksum(view_array_bytes(row))) * 0x1p-64;
  std::size_t sufficient_level = 0;
  for (int step = 0; step < kOffsetCount; ++step) {
    const double offset = kMinOffset * std::pow(kOffsetRatio, step + phase);
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      components[axis] = row[axis] + offset * (target[axis] - source[axis]);
    const Vector query = normalize_vector(components).value_or(row);
    for (std::size_t level = sufficient_level; level < kMatchLevelCount; ++level) {
      const float lead = find_best_score(query, level) - compute_cosine(query, row);
      if (lead < -kScoreTolerance) continue;
      sufficient_level = level;
      if (lead > kScoreTolerance) return sufficient_level;
      break;
    }
  }
  return sufficient_level;
}

std::size_t select_match_level(std::vector<std::size_t> levels) {
  std::ranges::sort(levels, std::greater());
  return levels.size() > kMaxMissedRowCount ? levels[kMaxMissedRowCount] : 0;
}

}  // namespace kestrel::index
