#include "index/cold/cell_encoder.h"

#include "index/cold/arrays.h"
#include "index/cold/run_tasks.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kSampledCellCount = 1024;
constexpr std::size_t kSamplesPerCell = 16;
constexpr std::uint32_t kMaxSampledCellRowCount = 256;
// Shorter residuals are rounding noise, and have no direction.
constexpr float kMinResidualNorm = 1e-4F;

Vector compute_mean(std::span<const Vector> vectors) {
  // A sum of differences stays accurate for any number of nearly equal vectors.
  Vector difference_sum{};
  for (Vector vector : vectors) {
    add_scaled_vector(vectors[0], -1, vector);
    add_scaled_vector(vector, 1, difference_sum);
  }
  Vector mean = vectors[0];
  add_scaled_vector(difference_sum, 1.0F / static_cast<float>(vectors.size()), mean);
  return mean;
}

// Measures how the rows of one cell or group lie around its centroid.
class ExtentBuilder {
 public:
  ExtentBuilder(std::span<const simd::CentroidTile> tiles, std::size_t index, std::size_t row_count)
      : centroid_(simd::undo_rotation(simd::unpack_centroid(tiles, index))),
        index_(index),
        sample_interval_(row_count / kMaxSampleCount + 1) {}

  void add_rows(std::span<const Vector> vectors) {
    for (Vector offset : vectors) {
      add_scaled_vector(centroid_, -1, offset);
      const float norm = normalize_in_place(offset);
      min_norm_ = std::min(min_norm_, norm);
      max_norm_ = std::max(max_norm_, norm);
      if (row_count_++ % sample_interval_ == 0) directions_.push_back(offset);
    }
  }

  void write_extent(simd::ExtentTile* tiles) const {
    if (row_count_ == 0) return;
    simd::ExtentTile& tile = tiles[index_ / simd::kCentroidsPerTile];
    const std::size_t slot = index_ % simd::kCentroidsPerTile;
    tile.min_norms[slot] = min_norm_;
    tile.max_norms[slot] = max_norm_;
    tile.cosine_variances[slot] = measure_cosine_variance();
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 512;
  static constexpr std::size_t kPairsPerSample = 4;

  float measure_cosine_variance() const {
    const std::size_t count = directions_.size();
    if (count < 2) return 1;
    float sum = 0;
    for (std::size_t pair = 0; pair < kPairsPerSample * count; ++pair) {
      const std::size_t first = pair / kPairsPerSample;
      const std::size_t second = (first + 1 + mix_bits(pair) % (count - 1)) % count;
      const float cosine = compute_dot_product(directions_[first], directions_[second]);
      sum += cosine * cosine;
    }
    return std::max(sum / static_cast<float>(kPairsPerSample * count), 1.0F / kDimension);
  }

  const Vector centroid_;
  const std::size_t index_;
  const std::size_t sample_interval_;
  std::size_t row_count_ = 0;
  float min_norm_ = simd::kEmptyClusterNorm;
  float max_norm_ = 0;
  std::vector<Vector> directions_;
};

simd::HugeArray<simd::ExtentTile> make_empty_extents(std::size_t tile_count) {
  simd::HugeArray<simd::ExtentTile> tiles(tile_count);
  for (simd::ExtentTile& tile : tiles) {
    std::ranges::fill(tile.min_norms, simd::kEmptyClusterNorm);
    std::ranges::fill(tile.max_norms, simd::kEmptyClusterNorm);
  }
  return tiles;
}

class CellEncoder {
 public:
  CellEncoder(const VectorReader& read_vectors, ResidentSections& resident)
      : read_vectors_(read_vectors), resident_(resident) {}

  Result<ResidualQuantizer> train_quantizer(std::uint32_t fine_bytes) const {
    std::vector<Vector> directions;
    const std::size_t cell_count = std::min(kSampledCellCount, resident_.cells.size());
    for (std::size_t sample = 0; sample < cell_count; ++sample) {
      const std::uint32_t row = sample * resident_.graph_row_count / cell_count;
      Cell cell = std::ranges::upper_bound(resident_.cells, row, {}, &Cell::first_row)[-1];
      cell.row_count = std::min(cell.row_count, kMaxSampledCellRowCount);
      ASSIGN_OR_RETURN(const std::vector<Vector> vectors, read_cell(cell));
      const Vector mean = compute_mean(vectors);
      const std::size_t count =
          std::min(vectors.size(), kSamplesPerCell * kSampledCellCount / cell_count);
      for (std::size_t index = 0; index < count; ++index) {
        Vector direction = vectors[index * vectors.size() / count];
        add_scaled_vector(mean, -1, direction);
        if (normalize_in_place(direction) > kMinResidualNorm) directions.push_back(direction);
      }
    }
    return ResidualQuantizer::train(directions, fine_bytes);
  }

  Status encode_group(std::size_t group, CodeCosines& min_cosines) const {
    CentroidTree& tree = resident_.tree;
    const std::uint32_t first_cell = tree.groups[group].first_cell;
    const std::uint32_t end_cell = tree.groups[group + 1].first_cell;
    if (first_cell == end_cell) return {};
    const Cell& last_cell = resident_.cells[end_cell - 1];
    ExtentBuilder group_extent(
        tree.group_tiles, group,
        last_cell.first_row + last_cell.row_count - resident_.cells[first_cell].first_row);
    for (std::uint32_t cell = first_cell; cell < end_cell; ++cell) {
      if (resident_.cells[cell].row_count == 0) continue;
      ASSIGN_OR_RETURN(std::vector<Vector> vectors, read_cell(resident_.cells[cell]));
      ExtentBuilder cell_extent(tree.get_cell_tiles(group), cell - first_cell, vectors.size());
      cell_extent.add_rows(vectors);
      cell_extent.write_extent(&tree.cell_extents[tree.groups[group].first_tile]);
      group_extent.add_rows(vectors);
      encode_cell(cell, vectors, min_cosines);
    }
    group_extent.write_extent(tree.group_extents.data());
    return {};
  }

 private:
  // Returns unit vectors. Padding rows end a cell, and are left out.
  Result<std::vector<Vector>> read_cell(Cell cell) const {
    while (resident_.is_padding(resident_.get_tag(cell.first_row + cell.row_count - 1))) {
      --cell.row_count;
    }
    std::vector<HalfVector> stored(cell.row_count);
    RETURN_IF_ERROR(read_vectors_(cell.first_row, stored));
    std::vector<Vector> vectors(stored.size());
    std::ranges::transform(stored, vectors.begin(), decode_half_vector);
    std::ranges::for_each(vectors, normalize_in_place);
    return vectors;
  }

  // Overwrites `vectors`.
  void encode_cell(std::uint32_t cell_index, std::span<Vector> vectors,
                   CodeCosines& min_cosines) const {
    const ResidualQuantizer& quantizer = resident_.quantizer[0];
    const simd::FixedPointVector& centroid = resident_.centroids[cell_index] =
        convert_to_fixed_point(quantizer.rotate_vector(compute_mean(vectors)));
    Vector components;
    std::ranges::copy(centroid.components, components.begin());
    std::vector<float> norms;
    for (Vector& vector : vectors) {
      vector = quantizer.rotate_vector(vector);
      add_scaled_vector(components, -1 / simd::kFixedPointScale, vector);
      norms.push_back(normalize_in_place(vector));
    }
    Cell& cell = resident_.cells[cell_index];
    cell.norm_scale = simd::NormScale::create(std::ranges::min(norms), std::ranges::max(norms));
    for (std::size_t index = 0; index < vectors.size(); ++index) {
      const std::size_t row = cell.first_row + index;
      resident_.norms[row] = cell.norm_scale.encode_norm(norms[index]);
      const CodeCosines cosines =
          quantizer.encode_direction(vectors[index], resident_.signs[row],
                                     &resident_.magnitudes[row * quantizer.get_magnitude_bytes()]);
      if (norms[index] < kIdenticalDistance / 2) continue;
      min_cosines = {std::min(min_cosines.sign_cosine, cosines.sign_cosine),
                     std::min(min_cosines.code_cosine, cosines.code_cosine)};
    }
  }

  const VectorReader& read_vectors_;
  ResidentSections& resident_;
};

}  // namespace

Status encode_cells(const VectorReader& read_vectors, std::uint32_t fine_bytes,
                    std::size_t thread_count, ResidentSections& resident) {
  const CellEncoder encoder(read_vectors, resident);
  resident.quantizer = simd::HugeArray<ResidualQuantizer>(1);
  ASSIGN_OR_RETURN(resident.quantizer[0], encoder.train_quantizer(fine_bytes));
  const std::size_t row_count = resident.graph_row_count;
  resident.signs = simd::HugeArray<simd::SignCode>(row_count + simd::kCodePaddingCount);
  resident.norms = simd::HugeArray<std::uint8_t>(row_count + simd::kCodePaddingCount);
  resident.magnitudes = simd::HugeArray<std::uint8_t>(
      row_count * resident.quantizer[0].get_magnitude_bytes() + simd::kCodePaddingCount);
  resident.centroids = simd::HugeArray<simd::FixedPointVector>(resident.cells.size());
  resident.tree.group_extents = make_empty_extents(resident.tree.group_tiles.size());
  resident.tree.cell_extents = make_empty_extents(resident.tree.cell_tiles.size());
  std::vector<CodeCosines> min_cosines(resident.tree.groups.size() - 1);
  RETURN_IF_ERROR(run_tasks(thread_count, min_cosines.size(), [&](std::size_t group) {
    return encoder.encode_group(group, min_cosines[group]);
  }));
  for (const CodeCosines cosines : min_cosines) resident.quantizer[0].add_cosines(cosines);
  return {};
}

}  // namespace kestrel::cold
