#include "cell_scan/node_set.h"

#include <Eigen/Eigenvalues>

#include "index/cold/format/arrays.h"

namespace kestrel::cell_scan {
namespace {

// A photo joins a node if it is this similar to the node's first photo.
constexpr float kMinMemberCosine = 0.85F;
constexpr std::size_t kMaxMemberCount = 8;
constexpr std::size_t kRotationSampleSize = 100'000;

using Group = std::vector<const ImageRow*>;

std::vector<Group> group_rows(std::span<const ImageRow> rows) {
  Group ordered_rows;
  for (const ImageRow& row : rows) ordered_rows.push_back(&row);
  std::ranges::stable_sort(ordered_rows, {}, &ImageRow::product_id);
  std::vector<Group> groups;
  std::size_t first_group = 0;  // Of the current product.
  for (const ImageRow* row : ordered_rows) {
    if (!groups.empty() && groups.back()[0]->product_id != row->product_id) {
      first_group = groups.size();
    }
    const Vector vector = decode_half_vector(row->vector);
    const auto group = std::find_if(groups.begin() + first_group, groups.end(), [&](auto& members) {
      return members.size() < kMaxMemberCount &&
             compute_dot_product(vector, decode_half_vector(members[0]->vector)) >=
                 kMinMemberCosine;
    });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(row);
  }
  return groups;
}

void train_rotation(NodeSet& set) {
  const std::size_t sample_size = std::min(set.centroids.size(), kRotationSampleSize);
  Eigen::MatrixXf sample(kDimension, sample_size);
  for (std::size_t index = 0; index < sample_size; ++index) {
    const Vector centroid =
        simd::dequantize_vector(set.centroids[index * set.centroids.size() / sample_size]);
    std::ranges::copy(centroid, sample.col(index).begin());
  }
  const Eigen::VectorXf mean = sample.rowwise().mean();
  sample.colwise() -= mean;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(sample * sample.transpose());
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    set.mean[axis] = mean[axis];
    for (std::size_t principal_axis = 0; principal_axis < kDimension; ++principal_axis) {
      set.rotation[axis][principal_axis] = solver.eigenvectors()(axis, principal_axis);
    }
  }
}

}  // namespace

NodeSet::NodeSet(std::span<const ImageRow> image_rows) : rows(image_rows.size()) {
  const std::vector<Group> groups = group_rows(image_rows);
  nodes = simd::HugeArray<Node>(groups.size());
  centroids = simd::HugeArray<simd::Int8Vector>(groups.size());
  std::uint32_t row_index = 0;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    Vector centroid{};
    for (const ImageRow* row : groups[index]) {
      cold::add_scaled_vector(decode_half_vector(row->vector), 1, centroid);
    }
    cold::normalize_in_place(centroid);
    centroids[index] = simd::quantize_vector(centroid);
    const std::uint32_t first_row = row_index;
    float min_cosine = 1;
    for (const ImageRow* row : groups[index]) {
      min_cosine =
          std::min(min_cosine, compute_dot_product(centroid, decode_half_vector(row->vector)));
      rows[row_index++] = {simd::quantize_finely(row->vector), row->product_id, row->position};
    }
    nodes[index] = {first_row, row_index - first_row, std::sqrt(2 - 2 * min_cosine)};
  }
  train_rotation(*this);
}

Vector NodeSet::rotate_vector(const Vector& vector) const {
  Vector rotated{};
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    cold::add_scaled_vector(rotation[axis], vector[axis] - mean[axis], rotated);
  }
  return rotated;
}

std::vector<Vector> NodeSet::list_rotated_centroids() const {
  std::vector<Vector> points;
  points.reserve(centroids.size());
  for (const auto& centroid : centroids) {
    points.push_back(rotate_vector(simd::dequantize_vector(centroid)));
  }
  return points;
}

}  // namespace kestrel::cell_scan
