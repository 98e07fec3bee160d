#include <Eigen/Eigenvalues>

#include "base/parallel.h"
#include "cells/boxes/box_index.h"
#include "index/cells/cell_index.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kNodesPerBoxCell = 4096;
constexpr std::size_t kBasisSampleSize = 32'768;

using SplitPoint = Eigen::Array<float, kBoxAxisCount - 1, 1>;

struct SplitNode {
  SplitPoint point;
  std::uint32_t node;
};

std::size_t count_blocks(std::size_t item_count) {
  return (item_count + kBlockSize - 1) / kBlockSize;
}

// Orders `nodes` so that each run of `leaf_size` is a leaf of a k-d tree. It splits the axis with
// the highest local deviation times overall variance, because queries are far along those.
void sort_into_leaves(std::span<SplitNode> nodes, std::size_t leaf_size,
                      const SplitPoint& variances) {
  if (nodes.size() <= leaf_size) return;
  SplitPoint sum = SplitPoint::Zero();
  SplitPoint squared_sum = sum;
  for (const SplitNode& node : nodes) {
    sum += node.point;
    squared_sum += node.point.square();
  }
  Eigen::Index axis = 0;
  ((squared_sum - sum.square() / nodes.size()) * variances.square()).maxCoeff(&axis);
  const std::size_t left_size = (nodes.size() + leaf_size - 1) / leaf_size / 2 * leaf_size;
  std::ranges::nth_element(nodes, nodes.begin() + left_size, {},
                           [&](const SplitNode& node) { return node.point[axis]; });
  sort_into_leaves(nodes.first(left_size), leaf_size, variances);
  sort_into_leaves(nodes.subspan(left_size), leaf_size, variances);
}

void widen_box(const BoxPoint& point, bool is_first, std::size_t lane, BoxTile& tile) {
  for (std::size_t axis = 0; axis < kBoxAxisCount; ++axis) {
    // A neighboring unit on each side covers the rounding of the photo and of the query.
    const int min_value = std::max(point[axis] - 1, 0);
    const int max_value = std::min(point[axis] + 1, UINT8_MAX);
    std::uint8_t& stored_min = tile.min_values[axis][lane];
    std::uint8_t& stored_max = tile.max_values[axis][lane];
    stored_min = is_first ? min_value : std::min<int>(stored_min, min_value);
    stored_max = std::max<int>(stored_max, max_value);
  }
}

}  // namespace

void BoxIndex::train_basis() {
  const NodeSet& set = get_set();
  const std::size_t sample_size = std::min(set.size(), kBasisSampleSize);
  const auto get_sampled_node = [&](std::size_t rank) { return rank * set.size() / sample_size; };
  Eigen::MatrixXf sample(kDimension, sample_size);
  for (std::size_t rank = 0; rank < sample_size; ++rank)
    sample.col(rank) = view_column(set.decode_node(get_sampled_node(rank)));
  mean_ = sample.rowwise().mean();
  sample.colwise() -= mean_;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(sample * sample.transpose());
  basis_ = solver.eigenvectors().rowwise().reverse().transpose();
  deviations_ = (solver.eigenvalues().reverse() / sample_size).cwiseMax(1e-8F).cwiseSqrt();

  std::array<std::vector<float>, kCodeStageCount> radii;
  for (std::size_t rank = 0; rank < sample_size; ++rank) {
    std::uint8_t levels[kCodedAxisCount];
    const auto node_radii = encode_node(get_sampled_node(rank), levels);
    for (std::size_t stage = 0; stage < kCodeStageCount; ++stage)
      radii[stage].push_back(node_radii[stage]);
  }
  for (std::size_t stage = 0; stage < kCodeStageCount; ++stage) {
    const float low_radius = cold::find_quantile(radii[stage], 0.05);
    const float high_radius = cold::find_quantile(radii[stage], 0.9998);
    for (int level = 0; level < 15; ++level)
      radii_[stage][level] = std::lerp(low_radius, high_radius, level / 14.0F);
    radii_[stage].back() = HUGE_VALF;
  }
}

Column BoxIndex::project_vector(const Vector& rotated) const {
  return basis_ * (view_column(rotated) - mean_);
}

BoxPoint BoxIndex::quantize_point(const Column& point) {
  const auto quantize_value = [](float value) {
    return std::clamp(value / kBoxStep, 0.0F, 255.0F);
  };
  BoxPoint quantized;
  for (std::size_t axis = 0; axis + 1 < kBoxAxisCount; ++axis)
    quantized[axis] = quantize_value(point[axis] + 1);
  quantized.back() = quantize_value(point.tail<kDimension - kBoxAxisCount + 1>().norm());
  return quantized;
}

// The best uniform step for 16 levels of a normal distribution is 0.335 deviations.
float BoxIndex::decode_level(std::size_t axis, int level) const {
  return (level - 7.5F) * 0.335F * deviations_[axis];
}

std::array<float, kCodeStageCount> BoxIndex::encode_node(std::uint32_t node,
                                                         std::uint8_t* levels) const {
  const NodeSet& set = get_set();
  Column decoded = project_vector(set.decode_node(node));
  for (std::size_t axis = 0; axis < kCodedAxisCount; ++axis) {
    const float step = decode_level(axis, 1) - decode_level(axis, 0);
    levels[axis] = std::clamp(decoded[axis] / step + 8, 0.0F, 15.0F);
    decoded[axis] = decode_level(axis, levels[axis]);
  }
  std::array<float, kCodeStageCount> radii{};
  for (const Photo& photo : set.get_photos(node)) {
    const Column error = project_vector(set.decode_photo(photo)) - decoded;
    for (std::size_t stage = 0; stage < kCodeStageCount; ++stage)
      radii[stage] = std::max(radii[stage], error.head(kAxesPerCode * (stage + 1)).norm());
  }
  return radii;
}

void BoxIndex::fill_cell(std::size_t cell_index, std::span<const std::uint32_t> nodes) {
  const NodeSet& set = get_set();
  const Cell& cell = cells_[cell_index];
  for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
    const std::size_t block = rank / kBlockSize;
    const std::size_t lane = rank % kBlockSize;
    slot_nodes_[cell.first_block * kBlockSize + rank] = nodes[rank];
    bool is_first_photo = true;
    for (const Photo& photo : set.get_photos(nodes[rank])) {
      const BoxPoint point = quantize_point(project_vector(set.decode_photo(photo)));
      widen_box(point, is_first_photo && rank == 0, cell_index % kBlockSize,
                cell_boxes_[cell_index / kBlockSize]);
      widen_box(point, is_first_photo && lane == 0, block % kBlockSize,
                block_boxes_[cell.first_tile + block / kBlockSize]);
      is_first_photo = false;
    }
    std::uint8_t levels[kCodedAxisCount];
    const auto radii = encode_node(nodes[rank], levels);
    for (std::size_t stage = 0; stage < kCodeStageCount; ++stage) {
      auto& nibbles = codes_[stage][cell.first_block + block].nibbles;
      for (std::size_t axis = 0; axis < kAxesPerCode; ++axis)
        nibbles[axis / 2][lane] |= levels[stage * kAxesPerCode + axis] << 4 * (axis % 2);
      const auto level = std::ranges::lower_bound(radii_[stage], radii[stage]);
      nibbles[kAxesPerCode / 2][lane] |= (level - radii_[stage].begin()) << 4;
    }
  }
}

BoxIndex::BoxIndex(const NodeSet& set, const BoxOptions& options) : Design(set) {
  train_basis();
  const SplitPoint variances = deviations_.head<kBoxAxisCount - 1>().array().square();
  const auto sort_nodes = [&](graph::Cluster& nodes, std::size_t leaf_size) {
    std::vector<SplitNode> points;
    for (const std::uint32_t node : nodes)
      points.push_back({project_vector(set.decode_node(node)).head<kBoxAxisCount - 1>(), node});
    sort_into_leaves(points, leaf_size, variances);
    std::ranges::transform(points, nodes.begin(), &SplitNode::node);
  };
  graph::Cluster nodes = graph::make_full_cluster(set.size());
  std::vector<graph::Cluster> members;
  if (options.has_kmeans_cells) {
    const LayoutOptions layout{.nodes_per_cell = kNodesPerBoxCell,
                               .separates_outliers = false,
                               .thread_count = options.thread_count};
    for (GroupLayout& group : arrange_cells(set.vectors, nodes, layout)) {
      for (CellLayout& cell : group.cells) members.push_back(std::move(cell.nodes));
    }
  } else {
    sort_nodes(nodes, kNodesPerBoxCell);
    for (std::size_t begin = 0; begin < nodes.size(); begin += kNodesPerBoxCell) {
      members.emplace_back(nodes.begin() + begin,
                           nodes.begin() + std::min(nodes.size(), begin + kNodesPerBoxCell));
    }
  }

  Cell next_cell{};
  for (const graph::Cluster& cell_nodes : members) {
    next_cell.block_count = count_blocks(cell_nodes.size());
    cells_.push_back(next_cell);
    next_cell.first_block += next_cell.block_count;
    next_cell.first_tile += count_blocks(next_cell.block_count);
  }
  cell_boxes_ = simd::HugeArray<BoxTile>(count_blocks(cells_.size()));
  block_boxes_ = simd::HugeArray<BoxTile>(next_cell.first_tile);
  for (auto& codes : codes_) codes = simd::HugeArray<CodeBlock>(next_cell.first_block);
  slot_nodes_ = simd::HugeArray<std::uint32_t>(next_cell.first_block * kBlockSize);
  std::ranges::fill(slot_nodes_, kNoNode);
  run_in_parallel(options.thread_count, cells_.size(), 1, [&](auto cell, auto, auto) {
    sort_nodes(members[cell], kBlockSize);
    fill_cell(cell, members[cell]);
  });
}

std::size_t BoxIndex::get_memory_bytes() const {
  return cells_.size() * sizeof(Cell) +
         (cell_boxes_.size() + block_boxes_.size()) * sizeof(BoxTile) +
         kCodeStageCount * codes_[0].size() * sizeof(CodeBlock) +
         slot_nodes_.size() * sizeof(std::uint32_t);
}

}  // namespace kestrel::cells
