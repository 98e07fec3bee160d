#include "cells/boxes/box_index.h"
#include "index/cells/prefetch.h"

namespace kestrel::cells {

int BoxIndex::get_box_limit(const Balls& balls, Stage stage) {
  float distance = 0;
  for (const Ball& ball : balls) distance = std::max(distance, ball.factors[stage] * ball.distance);
  return distance * distance / (kBoxStep * kBoxStep) + 1;
}

BoxIndex::Tables BoxIndex::make_tables(const Column& query, const Balls& balls) const {
  const auto get_squared_limit = [&](float radius) {
    float limit = 1e-3F;
    for (const Ball& ball : balls)
      limit = std::max(limit, ball.factors[kCodeStage] * (ball.distance + radius));
    return limit * limit;
  };
  const float scale = 500 / get_squared_limit(radii_.back()[14]);
  Tables tables;
  for (std::size_t stage = 0; stage < kCodeStageCount; ++stage) {
    for (int level = 0; level < 16; ++level) {
      for (std::size_t rank = 0; rank < kAxesPerCode; ++rank) {
        const std::size_t axis = stage * kAxesPerCode + rank;
        const float gap = query[axis] - decode_level(axis, level);
        tables[stage].entries[rank][level] = std::min(scale * gap * gap, 255.0F);
      }
      tables[stage].entries[kAxesPerCode][level] =
          level == 15 ? 255 : scale * get_squared_limit(radii_[stage][level]) / 2 + 1;
    }
  }
  return tables;
}

// One search. Not thread-safe.
class BoxSearch {
 public:
  BoxSearch(const BoxIndex& index, SetScorer& scorer)
      : index_(index),
        scorer_(scorer),
        counts_(scorer.get_counts()),
        query_(index.project_vector(simd::rotate_vector(scorer.get_query().vector))),
        point_(BoxIndex::quantize_point(query_)) {}

  void run_search() {
    constexpr std::size_t kMaxBatchSize = 2048;
    std::vector<std::pair<std::uint16_t, std::uint32_t>> cells;
    select_boxes(
        index_.cell_boxes_.data(), index_.cells_.size(), kGroupStage,
        [&](std::uint32_t cell, std::uint16_t distance) { cells.emplace_back(distance, cell); });
    std::ranges::sort(cells);
    std::size_t batch_size = 1;
    for (std::size_t rank = 0; rank < cells.size(); ++rank) {
      if (cells[rank].first > BoxIndex::get_box_limit(scorer_.get_balls(), kGroupStage)) break;
      if (rank + 1 < cells.size()) {
        const BoxIndex::Cell& next = index_.cells_[cells[rank + 1].second];
        prefetch_elements(&index_.block_boxes_[next.first_tile],
                          (next.block_count + kBlockSize - 1) / kBlockSize);
      }
      const BoxIndex::Cell& cell = index_.cells_[cells[rank].second];
      select_boxes(&index_.block_boxes_[cell.first_tile], cell.block_count, kCellStage,
                   [&](std::uint32_t block, auto) { blocks_.push_back(cell.first_block + block); });
      if (blocks_.size() < batch_size) continue;
      scan_blocks();
      batch_size = std::min(4 * batch_size, kMaxBatchSize);
    }
    scan_blocks();
  }

 private:
  struct Survivors {
    CodeSums sums;
    std::uint32_t block;
    std::uint32_t mask;
  };

  template <typename Visit>
  void select_boxes(const BoxTile* tiles, std::size_t box_count, Stage stage, Visit visit) {
    const int limit = BoxIndex::get_box_limit(scorer_.get_balls(), stage);
    for (std::size_t first = 0; first < box_count; first += kBlockSize) {
      std::uint16_t distances[kBlockSize];
      kernels_.measure_boxes(tiles[first / kBlockSize], point_, distances);
      std::uint32_t mask = 0;
      for (std::size_t lane = 0; lane < std::min(kBlockSize, box_count - first); ++lane)
        mask |= static_cast<std::uint32_t>(distances[lane] <= limit) << lane;
      for (; mask != 0; mask &= mask - 1)
        visit(first + std::countr_zero(mask), distances[std::countr_zero(mask)]);
    }
    counts_.center_count += box_count;
    counts_.byte_count += box_count * sizeof(BoxTile) / kBlockSize;
  }

  // Removes the blocks that have no survivor after one more stage.
  void test_stage(const CodeBlock* codes, const CodeTables& tables) {
    constexpr std::size_t kPrefetchDistance = 32;
    counts_.byte_count += survivors_.size() * sizeof(CodeBlock);
    std::size_t kept_count = 0;
    for (std::size_t rank = 0; rank < survivors_.size(); ++rank) {
      if (rank + kPrefetchDistance < survivors_.size())
        prefetch_elements(&codes[survivors_[rank + kPrefetchDistance].block]);
      Survivors& block = survivors_[kept_count] = survivors_[rank];
      block.mask &= kernels_.test_codes(codes[block.block], tables, block.sums);
      kept_count += block.mask != 0 ? 1 : 0;
    }
    survivors_.resize(kept_count);
  }

  void scan_blocks() {
    const BoxIndex::Tables tables = index_.make_tables(query_, scorer_.get_balls());
    counts_.code_count += blocks_.size() * kBlockSize;
    survivors_.clear();
    for (const std::uint32_t block : blocks_) survivors_.push_back({{}, block, UINT32_MAX});
    blocks_.clear();
    for (std::size_t stage = 0; stage < kCodeStageCount; ++stage)
      test_stage(index_.codes_[stage].data(), tables[stage]);
    nodes_.clear();
    for (const Survivors& block : survivors_) {
      for (std::uint32_t mask = block.mask; mask != 0; mask &= mask - 1)
        nodes_.push_back(block.block * kBlockSize + std::countr_zero(mask));
    }
    for (std::uint32_t& slot : nodes_) slot = index_.slot_nodes_[slot];
    counts_.byte_count += survivors_.size() * 64;
    const TagFilter& filter = scorer_.get_query().filter;
    std::erase_if(nodes_, [&](std::uint32_t node) {
      return node == kNoNode || (filter.selectivity < 1 && !filter.accepts_tags(tags_[node]));
    });
    scorer_.score_list(nodes_);
  }

  const BoxIndex& index_;
  SetScorer& scorer_;
  SetCounts& counts_;
  const std::span<const NodeTags> tags_ = index_.get_set().tags;
  const BoxKernels kernels_ = get_box_kernels();
  Column query_;
  BoxPoint point_;
  std::vector<std::uint32_t> blocks_;
  std::vector<Survivors> survivors_;
  std::vector<std::uint32_t> nodes_;
};

void BoxIndex::scan_cells(SetScorer& scorer) const { BoxSearch(*this, scorer).run_search(); }

ScanFactorFinder BoxIndex::make_finder() const {
  std::vector<std::uint32_t> slots(get_set().size());
  for (std::uint32_t slot = 0; slot < slot_nodes_.size(); ++slot) {
    if (slot_nodes_[slot] != kNoNode) slots[slot_nodes_[slot]] = slot;
  }
  const auto is_admitted = [this, slots = std::move(slots)](Stage stage, const Vector& query,
                                                            const Ball& ball, std::uint32_t node) {
    const BoxKernels kernels = get_box_kernels();
    const Balls balls{{ball}, 1};
    const Column point = project_vector(simd::rotate_vector(query));
    const std::uint32_t block = slots[node] / kBlockSize;
    if (stage == kCodeStage) {
      const Tables tables = make_tables(point, balls);
      CodeSums sums{};
      std::uint32_t mask = 1U << slots[node] % kBlockSize;
      for (std::size_t rank = 0; rank < kCodeStageCount; ++rank)
        mask &= kernels.test_codes(codes_[rank][block], tables[rank], sums);
      return mask != 0;
    }
    const auto cell = std::ranges::upper_bound(cells_, block, {}, &Cell::first_block) - 1;
    const std::size_t box =
        stage == kGroupStage ? cell - cells_.begin() : block - cell->first_block;
    const BoxTile* tiles =
        stage == kGroupStage ? cell_boxes_.data() : &block_boxes_[cell->first_tile];
    std::uint16_t distances[kBlockSize];
    kernels.measure_boxes(tiles[box / kBlockSize], quantize_point(point), distances);
    return distances[box % kBlockSize] <= get_box_limit(balls, stage);
  };
  return [is_admitted](const Probe& probe, const Ball& ball, StageFactors& factors) {
    for (const Stage stage : {kGroupStage, kCellStage, kCodeStage}) {
      factors[stage] = find_lowest_factor([&, trial = ball](float factor) mutable {
        trial.factors[stage] = factor;
        return is_admitted(stage, probe.query, trial, probe.photo.node);
      });
    }
  };
}

}  // namespace kestrel::cells
