// A rejected design: k-d blocks with exact boxes on the leading principal axes, and two stages of
// 4-bit axis codes with a radius each. See journal/cell-design.md.
//
// The group and cell stages test the boxes of a cell and of a block, against their factor times the
// ball's distance. The code stage scales the sum of that distance and the radius. Immutable.
#pragma once

#include "cells/boxes/box_kernels.h"
#include "cells/nodes/design.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {

struct BoxOptions {
  // Otherwise the cells are k-d boxes too.
  bool has_kmeans_cells = false;
  std::size_t thread_count = 1;
};

class BoxIndex final : public Design {
 public:
  // Requires a set with a node.
  BoxIndex(const NodeSet& set, const BoxOptions& options);

  CalibratedRules calibrate_rules(const CalibrationTarget& target,
                                  const CalibrationOptions& options) const override {
    return cells::calibrate_rules(
        get_set().size(), [&](auto) { return make_finder(); }, target, options);
  }
  std::size_t get_memory_bytes() const override;

 protected:
  void scan_cells(SetScorer& scorer) const override;

 private:
  friend class BoxSearch;

  static constexpr std::size_t kCodedAxisCount = kAxesPerCode * kCodeStageCount;
  // Box coordinates are in these units, around 128.
  static constexpr float kBoxStep = 1.0F / 128;
  using Tables = std::array<CodeTables, kCodeStageCount>;

  struct Cell {
    std::uint32_t first_block;
    std::uint32_t block_count;
    std::uint32_t first_tile;  // Of block_boxes_.
  };

  ScanFactorFinder make_finder() const;
  void train_basis();
  // `rotated` is in the basis of simd::rotate_vector.
  Column project_vector(const Vector& rotated) const;
  static BoxPoint quantize_point(const Column& point);
  // Returns the highest result of measure_boxes for a box that any ball reaches.
  static int get_box_limit(const Balls& balls, Stage stage);
  float decode_level(std::size_t axis, int level) const;
  // Writes the node's level on each coded axis, and returns its radius for each stage.
  std::array<float, kCodeStageCount> encode_node(std::uint32_t node, std::uint8_t* levels) const;
  void fill_cell(std::size_t cell_index, std::span<const std::uint32_t> nodes);
  Tables make_tables(const Column& query, const Balls& balls) const;

  Column mean_;
  Eigen::Matrix<float, kDimension, kDimension> basis_;  // Rows by descending variance.
  Column deviations_;
  // The upper end of each radius level. The last one is infinite.
  std::array<std::array<float, 16>, kCodeStageCount> radii_;
  std::vector<Cell> cells_;
  simd::HugeArray<BoxTile> cell_boxes_;
  simd::HugeArray<BoxTile> block_boxes_;
  std::array<simd::HugeArray<CodeBlock>, kCodeStageCount> codes_;
  simd::HugeArray<std::uint32_t> slot_nodes_;  // kNoNode marks padding.
};

}  // namespace kestrel::cells
