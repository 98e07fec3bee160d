#include "cells/cones/cell_scanner.h"

namespace kestrel::cells {

constexpr std::size_t kTileLookahead = 48;

Vector decode_query(const simd::Int16Query& query) {
  Vector vector;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    vector[axis] = query.components[axis] * query.inverse_norm;
  return vector;
}

CellScanner::CellScanner(const ConeData& data, NodeScorer& scorer)
    : data_(data),
      scorer_(scorer),
      filter_(scorer.get_query().filter),
      skips_codes_(filter_.selectivity < 0.03F),
      query_(decode_query(scorer.get_quantized_query())) {}

void CellScanner::prepare_extent(QueuedExtent queued, SignTest& test) {
  const Extent& extent = data_.extents[queued.extent];
  const Balls& balls = scorer_.get_balls();
  const auto is_excluded = [&](const Ball& ball) {
    return queued.cell.squared_distance > get_center_limit(queued.base_distance, ball, kCellStage);
  };
  const Ball* first_ball = std::ranges::find_if_not(balls, is_excluded);
  test.tile_mask = 0;
  if (first_ball == balls.end()) return;
  const std::size_t ball_count = is_excluded(balls.end()[-1]) ? 1 : balls.end() - first_ball;
  kernels_.prepare_test(data_.get_offset(query_, queued.cell.index, queued.cell.squared_distance),
                        extent, (extent.node_count + kTileSize - 1) / kTileSize, first_ball,
                        ball_count, test);
  const std::uint16_t* values =
      (filter_.visible_owners.empty() ? data_.slot_attributes : data_.slot_owners).data();
  if (listed_tiles_.size() < listed_count_ + kTileLookahead + kMaxExtentTileCount)
    listed_tiles_.resize(2 * listed_count_ + 16 * kTileLookahead);
  const std::size_t first_rank = listed_count_;
  std::size_t rank = first_rank;
  for (std::uint32_t mask = test.tile_mask; mask != 0; mask &= mask - 1)
    listed_tiles_[rank++] = extent.first_tile + std::countr_zero(mask);
  listed_count_ = rank;
  const std::size_t scanned_count = listed_count_ - first_rank;
  // The scan prefetches the tiles that are at least kTileLookahead ahead of it.
  for (rank = first_rank; rank < listed_count_; ++rank) {
    if (skips_codes_) {
      prefetch_line(values + listed_tiles_[rank] * kTileSize);
    } else if (rank < scanned_count_ + kTileLookahead) {
      prefetch_elements(&data_.tiles[listed_tiles_[rank]]);
    } else {
      break;
    }
  }
  WorkCounts& counts = scorer_.get_counts();
  counts.code_count += scanned_count * kTileSize;
  counts.byte_count += sizeof(Extent) + scanned_count * (skips_codes_ ? kTileSize * sizeof(*values)
                                                                      : sizeof(SignTile));
  if (extent.next_extent != 0) {
    prefetch_line(&data_.extents[extent.next_extent]);
    queued.extent = extent.next_extent;
    queue_.push_back(queued);
  }
}

void CellScanner::scan_tiles(std::uint32_t first_tile, const SignTest& test) {
  if (test.tile_mask == 0) return;
  if (matches_.size() <= match_count_ + kMaxExtentTileCount)
    matches_.resize(2 * match_count_ + 4 * kMaxExtentTileCount);
  TileMatches* const begin = &matches_[match_count_];
  TileMatches* end = begin;
  if (!skips_codes_) {
    end = kernels_.scan_signs(test, data_.tiles.data(), first_tile,
                              &listed_tiles_[scanned_count_ + kTileLookahead], begin);
    scanned_count_ += std::popcount(test.tile_mask);
  } else if (filter_.visible_owners.empty()) {
    end = kernels_.scan_values(filter_.min_attribute, filter_.max_attribute, test.tile_mask,
                               data_.slot_attributes.data(), first_tile, begin);
  } else {
    for (std::uint32_t mask = test.tile_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t tile = first_tile + std::countr_zero(mask);
      std::uint32_t slot_mask = 0;
#pragma GCC unroll 16
      for (std::size_t slot = 0; slot < kTileSize; ++slot)
        slot_mask |= filter_.visible_owners[data_.slot_owners[tile * kTileSize + slot]] << slot;
      *end = {tile, slot_mask};
      end += slot_mask != 0 ? 1 : 0;
    }
  }
  match_count_ += end - begin;
}

void CellScanner::score_matches() {
  constexpr std::size_t kPrefetchDistance = 48;
  const bool tests_owners = !filter_.visible_owners.empty();
  const bool tests_attributes = filter_.min_attribute > 0 || filter_.max_attribute < UINT16_MAX;
  nodes_.resize(std::max(nodes_.size(), match_count_ * kTileSize));
  std::size_t node_count = 0;
  for (std::size_t index = 0; index < match_count_ + kPrefetchDistance; ++index) {
    if (index < match_count_) {
      const std::size_t slot = matches_[index].tile * kTileSize;
      prefetch_line(&data_.slot_nodes[slot]);
      if (tests_owners) prefetch_line(&data_.slot_owners[slot]);
      if (tests_attributes) prefetch_line(&data_.slot_attributes[slot]);
    }
    if (index < kPrefetchDistance) continue;
    const auto [tile, slot_mask] = matches_[index - kPrefetchDistance];
    for (std::uint32_t mask = slot_mask; mask != 0; mask &= mask - 1) {
      const std::size_t slot = tile * kTileSize + std::countr_zero(mask);
      nodes_[node_count] = data_.slot_nodes[slot];
      bool is_accepted = nodes_[node_count] != kNoNode;
      if (tests_owners) is_accepted &= filter_.visible_owners[data_.slot_owners[slot]] != 0;
      if (tests_attributes) {
        const std::uint16_t value = data_.slot_attributes[slot];
        is_accepted &= (value >= filter_.min_attribute) & (value <= filter_.max_attribute);
      }
      node_count += is_accepted ? 1 : 0;
    }
  }
  scorer_.get_counts().byte_count +=
      match_count_ * kTileSize * (4 + 2 * tests_owners + 2 * tests_attributes);
  match_count_ = 0;
  scorer_.score_nodes(std::span(nodes_).first(node_count));
}

void CellScanner::scan_batch() {
  constexpr std::size_t kMaxBatchSize = 512;
  constexpr std::size_t kPrefetchDistance = 8;
  std::array<SignTest, kPrefetchDistance> tests;
  std::size_t prepared_count = 0;
  for (std::size_t index = 0; index < queue_.size(); ++index) {
    for (; prepared_count < std::min(queue_.size(), index + tests.size()); ++prepared_count) {
      // A read from the L2 cache would wait behind the prefetches of the tiles.
      const QueuedExtent& later = queue_[std::min(prepared_count + 2, queue_.size() - 1)];
      __builtin_prefetch(&data_.extents[later.extent]);
      __builtin_prefetch(&data_.cell_centroids.codes[later.cell.index]);
      __builtin_prefetch(&data_.cell_centroids.shapes[later.cell.index]);
      prepare_extent(queue_[prepared_count], tests[prepared_count % tests.size()]);
    }
    scan_tiles(data_.extents[queue_[index].extent].first_tile, tests[index % tests.size()]);
  }
  queue_.clear();
  listed_count_ = scanned_count_ = 0;
  batch_size_ = std::min(2 * batch_size_, kMaxBatchSize);
  score_matches();
}

void CellScanner::scan_column() {
  constexpr std::size_t kMaxMatchCount = 1024;
  const std::size_t tile_count = data_.tiles.size();
  SignTest test;
  for (std::size_t first_tile = 0; first_tile < tile_count; first_tile += kMaxExtentTileCount) {
    test.tile_mask = (1U << std::min(kMaxExtentTileCount, tile_count - first_tile)) - 1;
    scan_tiles(first_tile, test);
    if (match_count_ >= kMaxMatchCount) score_matches();
  }
  score_matches();
  scorer_.get_counts().byte_count += data_.slot_attributes.get_memory_bytes();
}

}  // namespace kestrel::cells
