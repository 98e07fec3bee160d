#include "index/cold/encoding/cell_encoder.h"

#include "base/parallel_tasks.h"
#include "index/cold/encoding/extent_builder.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kSampledCellCount = 1024;
constexpr std::size_t kSamplesPerCell = 16;
constexpr std::uint32_t kMaxSampledCellRowCount = 512;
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

// Returns the unit vector from `origin` to `point`, and sets `norm` to their distance.
Vector compute_direction(const Vector& origin, Vector point, float& norm) {
  add_scaled_vector(origin, -1, point);
  norm = normalize_in_place(point);
  return point;
}

simd::NormScale fit_norm_scale(std::span<const float> norms) {
  return simd::NormScale::create(std::ranges::min(norms), std::ranges::max(norms));
}

void add_cosines(CodeCosines cosines, float norm, CodeCosines& min_cosines) {
  if (norm < kIdenticalDistance / 2) return;
  min_cosines = {std::min(min_cosines.sign_cosine, cosines.sign_cosine),
                 std::min(min_cosines.code_cosine, cosines.code_cosine)};
}

struct MinCosines {
  CodeCosines nodes;
  CodeCosines members;
};

// The residuals of consecutive nodes or members.
struct Residuals {
  void add_point(const Vector& origin, const Vector& point) {
    directions.push_back(compute_direction(origin, point, norms.emplace_back()));
  }

  std::vector<Vector> directions;
  std::vector<float> norms;
};

class CellEncoder {
 public:
  CellEncoder(const VectorReader& read_vectors, ResidentSections& resident)
      : read_vectors_(read_vectors), resident_(resident), codebook_(resident.codebook[0]) {}

  Status train_codebook(const MemoryPlan& plan) {
    Residuals nodes;
    std::vector<std::vector<Vector>> offsets_by_node;  // Of its rows, from the centroid.
    const std::size_t cell_count = std::min(kSampledCellCount, resident_.cells.size());
    for (std::size_t sample = 0; sample < cell_count; ++sample) {
      const std::uint32_t row = sample * resident_.graph_row_count / cell_count;
      Cell cell = resident_.cells[resident_.find_cell(row)];
      cell.row_count = std::min(cell.row_count, kMaxSampledCellRowCount);
      ASSIGN_OR_RETURN(std::vector<Vector> vectors, read_cell(cell));
      const Vector mean = compute_mean(vectors);
      for (Vector& vector : vectors) add_scaled_vector(mean, -1, vector);
      const auto rows_by_node = split_into_nodes(cell, vectors);
      const std::size_t count =
          std::min(rows_by_node.size(), kSamplesPerCell * kSampledCellCount / cell_count);
      for (std::size_t index = 0; index < count; ++index) {
        const auto rows = rows_by_node[index * rows_by_node.size() / count];
        nodes.add_point({}, compute_mean(rows));
        offsets_by_node.emplace_back(rows.size() > 1 ? rows.begin() : rows.end(), rows.end());
      }
    }
    codebook_.basis = ResidualBasis::train(select_sample(nodes), plan.node_fine_bytes);
    rotate_vectors(nodes.directions);
    codebook_.nodes = ResidualQuantizer::train(select_sample(nodes), 2, plan.node_fine_bytes);
    Residuals members;
    for (std::size_t node = 0; node < offsets_by_node.size(); ++node) {
      simd::SignCode signs = 0;
      std::array<std::uint8_t, 3 * sizeof(signs)> magnitudes{};
      codebook_.nodes.encode_direction(nodes.directions[node], &signs, magnitudes.data());
      constexpr simd::FixedPointVector kOrigin{};
      rotate_vectors(offsets_by_node[node]);
      add_members({&kOrigin, &signs, magnitudes.data()}, nodes.norms[node], offsets_by_node[node],
                  members);
    }
    codebook_.members = ResidualQuantizer::train(select_sample(members), 1, plan.member_fine_bytes);
    return {};
  }

  Status encode_group(std::size_t group, MinCosines& min_cosines) const {
    CentroidTree& tree = resident_.tree;
    const std::uint32_t first_cell = tree.groups[group].first_cell;
    const std::uint32_t end_cell = tree.groups[group + 1].first_cell;
    if (first_cell == end_cell) return {};
    const Cell& last_cell = resident_.cells[end_cell - 1];
    ExtentBuilder group_extent(
        tree.group_tiles, group,
        last_cell.first_row + last_cell.row_count - resident_.cells[first_cell].first_row);
    std::vector<CellSample> samples;
    for (std::uint32_t cell = first_cell; cell < end_cell; ++cell) {
      if (resident_.cells[cell].row_count == 0) continue;
      ASSIGN_OR_RETURN(std::vector<Vector> vectors, read_cell(resident_.cells[cell]));
      ExtentBuilder cell_extent(tree.get_cell_tiles(group), cell - first_cell, vectors.size());
      cell_extent.add_rows(vectors);
      cell_extent.write_extent(&tree.cell_extents[tree.groups[group].first_tile]);
      samples.push_back(cell_extent.sample_rows(vectors));
      group_extent.add_rows(vectors);
      encode_cell(cell, vectors, min_cosines);
    }
    smooth_cosine_variances(samples, {&tree.cell_extents[tree.groups[group].first_tile],
                                      tree.get_cell_tiles(group).size()});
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

  static std::vector<Vector> select_sample(const Residuals& residuals) {
    std::vector<Vector> directions;
    for (std::size_t index = 0; index < residuals.norms.size(); ++index) {
      if (residuals.norms[index] > kMinResidualNorm) {
        directions.push_back(residuals.directions[index]);
      }
    }
    pad_sample(directions);
    return directions;
  }

  void rotate_vectors(std::span<Vector> vectors) const {
    for (Vector& vector : vectors) vector = codebook_.basis.rotate_vector(vector);
  }

  std::vector<std::span<const Vector>> split_into_nodes(const Cell& cell,
                                                        std::span<const Vector> vectors) const {
    std::vector<std::span<const Vector>> nodes;
    for (std::size_t index = 0; index < vectors.size(); index += nodes.back().size()) {
      nodes.push_back(
          vectors.subspan(index, resident_.nodes.find_rows(cell.first_row + index).row_count));
    }
    return nodes;
  }

  void add_members(const simd::CodeLocation& node, float norm, std::span<const Vector> rows,
                   Residuals& members) const {
    simd::FixedPointVector point;
    simd::decode_point(codebook_.nodes.format, node, norm, point);
    const Vector origin = convert_from_fixed_point(point);
    for (const Vector& row : rows) members.add_point(origin, row);
  }

  // Overwrites `vectors`.
  void encode_cell(std::uint32_t cell_index, std::span<Vector> vectors,
                   MinCosines& min_cosines) const {
    rotate_vectors(vectors);
    const simd::FixedPointVector& centroid = resident_.centroids[cell_index] =
        convert_to_fixed_point(compute_mean(vectors));
    const Vector origin = convert_from_fixed_point(centroid);
    Cell& cell = resident_.cells[cell_index];
    const auto rows_by_node = split_into_nodes(cell, vectors);
    Residuals nodes;
    for (const auto rows : rows_by_node) nodes.add_point(origin, compute_mean(rows));
    cell.norm_scale = fit_norm_scale(nodes.norms);
    Residuals members;
    std::vector<Vector> node_directions;  // One per member.
    for (std::size_t index = 0; index < rows_by_node.size(); ++index) {
      const std::size_t node = cell.first_node + index;
      simd::SignCode* const signs = &resident_.signs[node];
      std::uint8_t* const magnitudes =
          &resident_.magnitudes[node * codebook_.nodes.format.get_magnitude_bytes()];
      resident_.norms[node] = cell.norm_scale.encode_norm(nodes.norms[index]);
      // The kernels read beyond a code, where another thread may write.
      std::array<std::uint8_t, 3 * sizeof(*signs)> code{};
      add_cosines(codebook_.nodes.encode_direction(nodes.directions[index], signs, code.data()),
                  nodes.norms[index], min_cosines.nodes);
      std::copy_n(code.begin(), codebook_.nodes.format.get_magnitude_bytes(), magnitudes);
      if (rows_by_node[index].size() == 1) continue;
      add_members({&centroid, signs, code.data()},
                  cell.norm_scale.decode_norm(resident_.norms[node]), rows_by_node[index], members);
      node_directions.resize(members.norms.size(), nodes.directions[index]);
    }
    if (members.norms.empty()) return;
    cell.member_cosine_variance =
        std::max(measure_cosine_variance(members.directions, members.directions, kRowsPerBlock),
                 measure_cosine_variance(members.directions, node_directions, kRowsPerBlock));
    encode_members(members, cell, min_cosines.members);
  }

  void encode_members(const Residuals& members, Cell& cell, CodeCosines& min_cosines) const {
    cell.member_norm_scale = fit_norm_scale(members.norms);
    const std::size_t byte_count = codebook_.get_member_bytes();
    std::uint8_t* code =
        &resident_.member_codes[resident_.nodes.count_members(cell.first_row) * byte_count];
    for (std::size_t index = 0; index < members.norms.size(); ++index, code += byte_count) {
      add_cosines(codebook_.members.encode_direction(members.directions[index], code,
                                                     code + sizeof(simd::SignCode)),
                  members.norms[index], min_cosines);
      code[byte_count - 1] = cell.member_norm_scale.encode_norm(members.norms[index]);
    }
  }

  const VectorReader& read_vectors_;
  ResidentSections& resident_;
  Codebook& codebook_;
};

}  // namespace

Status encode_cells(const VectorReader& read_vectors, const MemoryPlan& plan,
                    std::size_t thread_count, ResidentSections& resident) {
  resident.codebook = simd::HugeArray<Codebook>(1);
  Codebook& codebook = resident.codebook[0];
  CellEncoder encoder(read_vectors, resident);
  RETURN_IF_ERROR(encoder.train_codebook(plan));
  const std::size_t node_count = resident.nodes.count_nodes(resident.graph_row_count);
  resident.signs = simd::HugeArray<simd::SignCode>(node_count + simd::kCodePaddingCount);
  resident.norms = simd::HugeArray<std::uint8_t>(node_count + simd::kCodePaddingCount);
  resident.magnitudes = simd::HugeArray<std::uint8_t>(
      node_count * codebook.nodes.format.get_magnitude_bytes() + simd::kCodePaddingCount);
  resident.member_codes = simd::HugeArray<std::uint8_t>(
      resident.nodes.count_members(resident.graph_row_count) * codebook.get_member_bytes() +
      simd::kCodePaddingCount);
  resident.centroids = simd::HugeArray<simd::FixedPointVector>(resident.cells.size());
  resident.tree.group_extents = make_empty_extents(resident.tree.group_tiles.size());
  resident.tree.cell_extents = make_empty_extents(resident.tree.cell_tiles.size());
  std::vector<MinCosines> min_cosines(resident.tree.groups.size() - 1);
  RETURN_IF_ERROR(run_parallel_tasks(thread_count, min_cosines.size(), [&](std::size_t group) {
    return encoder.encode_group(group, min_cosines[group]);
  }));
  for (const MinCosines& cosines : min_cosines) {
    codebook.nodes.add_cosines(cosines.nodes);
    codebook.members.add_cosines(cosines.members);
  }
  return {};
}

}  // namespace kestrel::cold
