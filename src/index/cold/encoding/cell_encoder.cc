#include "index/cold/encoding/cell_encoder.h"

#include <numeric>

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

void add_cosine(float cosine, float norm, float& min_cosine) {
  if (norm >= kIdenticalDistance / 2) min_cosine = std::min(min_cosine, cosine);
}

// Returns the distance from `row` to the point of a code, as a search would compute it.
float measure_error(const ResidualQuantizer& quantizer, const simd::CodeLocation& code, float norm,
                    const Vector& row) {
  DistanceEstimate estimate;
  quantizer.estimate_distances(convert_to_fixed_point(row), {&code, 1}, &norm, &estimate);
  return std::sqrt(std::max(estimate.point_distance, 0.0F));
}

// Between the directions of one cell and their codes.
struct MinCosines {
  float nodes = 1;
  float members = 1;
};

// The residuals of consecutive nodes or members.
struct Residuals {
  void add_point(const Vector& origin, const Vector& point) {
    directions.push_back(compute_direction(origin, point, norms.emplace_back()));
  }

  std::vector<Vector> directions;
  std::vector<float> norms;
};

struct Members {
  Residuals residuals;
  std::vector<std::pair<simd::FixedPointVector, const Vector*>> origins_and_rows;
};

// The kernels read beyond a code, where another thread may write.
using CodeBuffer = std::array<std::uint8_t, 4 * sizeof(simd::SignCode)>;

// Sets the nodes of each cell, and converts its centroid to the basis of the cells::CellIndex.
void complete_groups(const ResidentSections& resident, std::span<cells::GroupLayout> groups) {
  const Cell* cell = resident.cells.data();
  for (cells::GroupLayout& group : groups) {
    for (auto& [centroid, nodes] : group.cells) {
      centroid = convert_to_cell_basis(
          resident.codebook[0].basis.rotate_vector(simd::undo_rotation(centroid)));
      nodes.resize(cell->node_count);
      std::iota(nodes.begin(), nodes.end(), cell++->first_node);
    }
  }
}

class CellEncoder {
 public:
  CellEncoder(const VectorReader& read_vectors, ResidentSections& resident)
      : read_vectors_(read_vectors),
        resident_(resident),
        codebook_(resident.codebook[0]),
        min_cosines_(resident.cells.size()) {}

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

  // A cells::NodeReader that also stores the cell's codes.
  Status encode_nodes(std::span<const std::uint32_t> nodes, std::span<cells::NodeShape> shapes) {
    const std::uint32_t cell_index =
        std::ranges::upper_bound(resident_.cells, nodes[0], {}, &Cell::first_node) -
        resident_.cells.begin() - 1;
    ASSIGN_OR_RETURN(std::vector<Vector> vectors, read_cell(resident_.cells[cell_index]));
    rotate_vectors(vectors);
    std::ranges::fill(shapes, cells::NodeShape{.signs = 0});
    encode_cell(cell_index, vectors, shapes);
    return {};
  }

  void store_min_cosines() const {
    for (const MinCosines& cosines : min_cosines_) {
      codebook_.nodes.add_cosine(cosines.nodes);
      codebook_.members.add_cosine(cosines.members);
    }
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

  // Returns the node's decoded point.
  simd::FixedPointVector add_members(const simd::CodeLocation& node, float norm,
                                     std::span<const Vector> rows, Residuals& members) const {
    simd::FixedPointVector point;
    simd::decode_point(codebook_.nodes.format, node, norm, point);
    const Vector origin = convert_from_fixed_point(point);
    for (const Vector& row : rows) members.add_point(origin, row);
    return point;
  }

  // `vectors` are rotated.
  void encode_cell(std::uint32_t cell_index, std::span<const Vector> vectors,
                   std::span<cells::NodeShape> shapes) {
    const simd::FixedPointVector& centroid = resident_.centroids[cell_index] =
        convert_to_fixed_point(compute_mean(vectors));
    const Vector origin = convert_from_fixed_point(centroid);
    Cell& cell = resident_.cells[cell_index];
    const auto rows_by_node = split_into_nodes(cell, vectors);
    Residuals nodes;
    for (const auto rows : rows_by_node) nodes.add_point(origin, compute_mean(rows));
    cell.norm_scale = fit_norm_scale(nodes.norms);
    Members members;
    const std::size_t norm_offset = codebook_.nodes.format.get_magnitude_bytes();
    for (std::size_t index = 0; index < rows_by_node.size(); ++index) {
      simd::SignCode signs = 0;
      CodeBuffer code{};
      add_cosine(codebook_.nodes.encode_direction(nodes.directions[index], &signs, code.data()),
                 nodes.norms[index], min_cosines_[cell_index].nodes);
      code[norm_offset] = cell.norm_scale.encode_norm(nodes.norms[index]);
      const simd::CodeLocation location{&centroid, &signs, code.data()};
      const float norm = cell.norm_scale.decode_norm(code[norm_offset]);
      const std::span<const Vector> rows = rows_by_node[index];
      float radius = 0;
      shapes[index].signs = signs;
      for (const Vector& row : rows) {
        radius = std::max(radius, measure_error(codebook_.nodes, location, norm, row));
        shapes[index].photos.push_back(convert_to_cell_basis(row));
      }
      cell.max_radius = std::max(cell.max_radius, radius);
      code[norm_offset + 1] = kRadiusScale.encode_upper_bound(radius);
      std::copy_n(code.begin(), codebook_.get_node_bytes(),
                  &resident_.node_codes[(cell.first_node + index) * codebook_.get_node_bytes()]);
      if (rows.size() == 1) continue;
      const simd::FixedPointVector point = add_members(location, norm, rows, members.residuals);
      for (const Vector& row : rows) members.origins_and_rows.emplace_back(point, &row);
    }
    if (!members.origins_and_rows.empty())
      encode_members(members, cell, min_cosines_[cell_index].members);
  }

  void encode_members(const Members& members, Cell& cell, float& min_cosine) const {
    const auto& [directions, norms] = members.residuals;
    cell.member_norm_scale = fit_norm_scale(norms);
    const std::size_t byte_count = codebook_.get_member_bytes();
    std::uint8_t* output =
        &resident_.member_codes[resident_.nodes.count_members(cell.first_row) * byte_count];
    for (std::size_t index = 0; index < norms.size(); ++index) {
      CodeBuffer code{};
      std::uint8_t* const magnitudes = &code[sizeof(simd::SignCode)];
      add_cosine(codebook_.members.encode_direction(directions[index], code.data(), magnitudes),
                 norms[index], min_cosine);
      code[byte_count - 1] = cell.member_norm_scale.encode_norm(norms[index]);
      const float norm = cell.member_norm_scale.decode_norm(code[byte_count - 1]);
      const auto& [origin, row] = members.origins_and_rows[index];
      const float error =
          measure_error(codebook_.members, {&origin, code.data(), magnitudes}, norm, *row);
      cell.max_member_error =
          std::max(cell.max_member_error, (error - kRoundingDistance / 2) / norm);
      output = std::copy_n(code.begin(), byte_count, output);
    }
  }

  const VectorReader& read_vectors_;
  ResidentSections& resident_;
  Codebook& codebook_;
  std::vector<MinCosines> min_cosines_;  // By cell.
};

}  // namespace

Status encode_cells(const VectorReader& read_vectors, std::vector<cells::GroupLayout> groups,
                    const MemoryPlan& plan, std::size_t thread_count, ResidentSections& resident) {
  resident.codebook = simd::HugeArray<Codebook>(1);
  Codebook& codebook = resident.codebook[0];
  CellEncoder encoder(read_vectors, resident);
  RETURN_IF_ERROR(encoder.train_codebook(plan));
  codebook.radius_bytes = plan.radius_bytes;
  resident.node_codes = simd::HugeArray<std::uint8_t>(
      resident.get_node_count() * codebook.get_node_bytes() + simd::kCodePaddingCount);
  resident.member_codes = simd::HugeArray<std::uint8_t>(
      resident.nodes.count_members(resident.graph_row_count) * codebook.get_member_bytes() +
      simd::kCodePaddingCount);
  resident.centroids = simd::HugeArray<simd::FixedPointVector>(resident.cells.size());
  complete_groups(resident, groups);
  cells::CellOptions options = kCellOptions;
  options.thread_count = thread_count;
  ASSIGN_OR_RETURN(resident.cell_index,
                   cells::CellIndex::build(
                       groups, std::bind_front(&CellEncoder::encode_nodes, &encoder), options));
  for (std::uint32_t cell = 0; cell < resident.cells.size(); ++cell)
    resident.cells[cell].first_slot = resident.cell_index->get_slot(cell, 0);
  encoder.store_min_cosines();
  return {};
}

}  // namespace kestrel::cold
