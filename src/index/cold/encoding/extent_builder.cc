#include "index/cold/encoding/extent_builder.h"

#include "base/bytes.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kMaxSampleCount = 512;
constexpr std::size_t kPairsPerSample = 4;
// Some queries are more like the rows of a cell than the rows of its neighbors are.
constexpr float kCrossVarianceFactor = 1.3F;

// Returns the mean squared cosine between the offsets of the cell's rows and those of the other
// cells' rows, both from the cell's centroid. Requires at least 2 samples.
float measure_cross_variance(std::span<const CellSample> samples, std::size_t cell_index) {
  constexpr std::size_t kOtherRowCount = 64;
  const auto compute_direction = [&](Vector row) {
    add_scaled_vector(samples[cell_index].centroid, -1, row);
    normalize_in_place(row);
    return row;
  };
  auto directions = samples[cell_index].rows;
  std::ranges::transform(directions, directions.begin(), compute_direction);
  float sum = 0;
  for (std::size_t index = 0; index < kOtherRowCount; ++index) {
    const auto& other_rows =
        samples[(cell_index + 1 + index % (samples.size() - 1)) % samples.size()].rows;
    const Vector other_direction =
        compute_direction(other_rows[mix_bits(index + cell_index) % other_rows.size()]);
    for (const Vector& direction : directions) {
      const float cosine = compute_dot_product(direction, other_direction);
      sum += cosine * cosine;
    }
  }
  return std::max(sum / static_cast<float>(kOtherRowCount * directions.size()), 1.0F / kDimension);
}

}  // namespace

float measure_cosine_variance(std::span<const Vector> first, std::span<const Vector> second,
                              std::size_t min_gap) {
  const std::size_t count = first.size();
  if (count < 2 * min_gap) return 1;
  const std::size_t pair_count = kPairsPerSample * std::min(count, kMaxSampleCount);
  float sum = 0;
  for (std::size_t pair = 0; pair < pair_count; ++pair) {
    const std::size_t index = pair * count / pair_count;
    const std::size_t gap = min_gap + mix_bits(pair) % (count + 1 - 2 * min_gap);
    const float cosine = compute_dot_product(first[index], second[(index + gap) % count]);
    sum += cosine * cosine;
  }
  return std::max(sum / static_cast<float>(pair_count), 1.0F / kDimension);
}

simd::HugeArray<simd::ExtentTile> make_empty_extents(std::size_t tile_count) {
  simd::HugeArray<simd::ExtentTile> tiles(tile_count);
  for (simd::ExtentTile& tile : tiles) {
    std::ranges::fill(tile.min_norms, simd::kEmptyClusterNorm);
    std::ranges::fill(tile.max_norms, simd::kEmptyClusterNorm);
  }
  return tiles;
}

void smooth_cosine_variances(std::span<const CellSample> samples,
                             std::span<simd::ExtentTile> cell_extents) {
  std::vector<float> variances;
  for (const simd::ExtentTile& tile : cell_extents) {
    std::ranges::copy_if(tile.cosine_variances, std::back_inserter(variances),
                         [](float variance) { return variance > 0; });
  }
  if (variances.empty()) return;
  float median = find_quantile(variances, 0.5);
  if (samples.size() > 1) {
    variances.resize(samples.size());
    for (std::size_t index = 0; index < samples.size(); ++index) {
      variances[index] = measure_cross_variance(samples, index);
    }
    median = std::min(median, kCrossVarianceFactor * find_quantile(variances, 0.5));
  }
  for (simd::ExtentTile& tile : cell_extents) std::ranges::fill(tile.cosine_variances, median);
}

ExtentBuilder::ExtentBuilder(std::span<const simd::CentroidTile> tiles, std::size_t index,
                             std::size_t row_count)
    : centroid_(simd::undo_rotation(simd::unpack_centroid(tiles, index))),
      index_(index),
      sample_interval_(row_count / kMaxSampleCount + 1) {}

void ExtentBuilder::add_rows(std::span<const Vector> vectors) {
  for (Vector offset : vectors) {
    add_scaled_vector(centroid_, -1, offset);
    const float norm = normalize_in_place(offset);
    min_norm_ = std::min(min_norm_, norm);
    max_norm_ = std::max(max_norm_, norm);
    if (row_count_++ % sample_interval_ == 0) directions_.push_back(offset);
  }
}

void ExtentBuilder::write_extent(simd::ExtentTile* tiles) const {
  if (row_count_ == 0) return;
  simd::ExtentTile& tile = tiles[index_ / simd::kCentroidsPerTile];
  const std::size_t slot = index_ % simd::kCentroidsPerTile;
  tile.min_norms[slot] = min_norm_;
  tile.max_norms[slot] = max_norm_;
  tile.cosine_variances[slot] = measure_cosine_variance(directions_, directions_, 1);
}

CellSample ExtentBuilder::sample_rows(std::span<const Vector> vectors) const {
  CellSample sample{.centroid = centroid_};
  for (std::size_t index = 0; index < sample.rows.size(); ++index) {
    sample.rows[index] = vectors[index * vectors.size() / sample.rows.size()];
  }
  return sample;
}

}  // namespace kestrel::cold
