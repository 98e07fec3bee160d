#include "index/cells/cell_scanner.h"

namespace kestrel::cells {

constexpr std::size_t kTileLookahead = 48;

CellScanner::CellScanner(const CellIndex& data, const CellQuery& query, NodeScorer& scorer,
                         ScanStatistics& statistics)
    : data_(data),
      scorer_(scorer),
      statistics_(statistics),
      budget_(query.budget),
      charged_bytes_(statistics.byte_count),
      filter_(query.filter),
      skips_codes_(has_columns(filter_) && filter_.selectivity < 0.03F),
      query_(query.vector) {
  KESTREL_CHECK(filter_.visible_owners.empty() ||
                    (data.has_owners && filter_.visible_owners.size() == kOwnerCount),
                "owner_count={} has_owners={}", filter_.visible_owners.size(), data.has_owners);
}

Status CellScanner::charge_work() {
  const std::uint64_t byte_count =
      statistics_.byte_count - std::exchange(charged_bytes_, statistics_.byte_count);
  return index::charge_work(budget_, byte_count / kBytesPerWorkUnit) ? Status()
                                                                     : budget_->get_status();
}

void CellScanner::prepare_extent(QueuedExtent queued, SignTest& test) {
  const Extent& extent = data_.extents[queued.extent];
  const Balls& balls = scorer_.get_balls();
  const float radius =
      CellIndex::load_shared(data_.cell_centroids.shapes[queued.cell.index].mean_squared_radius);
  const auto is_excluded = [&](const Ball& ball) {
    return queued.cell.squared_distance >
           get_center_limit(queued.base_distance, ball, kCellStage, radius);
  };
  const Ball* first_ball = std::ranges::find_if_not(balls, is_excluded);
  test.tile_mask = 0;
  if (first_ball == balls.end()) return;
  const std::size_t ball_count = is_excluded(balls.end()[-1]) ? 1 : balls.end() - first_ball;
  kernels_.prepare_test(data_.get_offset(query_, queued.cell.index, queued.cell.squared_distance),
                        extent,
                        (CellIndex::load_shared(extent.node_count) + kTileSize - 1) / kTileSize,
                        first_ball, ball_count, test);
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
      if (data_.has_owners) prefetch_line(&data_.slot_owners[listed_tiles_[rank] * kTileSize]);
    } else if (rank < scanned_count_ + kTileLookahead) {
      prefetch_elements(&data_.tiles[listed_tiles_[rank]]);
    } else {
      break;
    }
  }
  statistics_.code_count += scanned_count * kTileSize;
  statistics_.byte_count += sizeof(Extent) + (skips_codes_ ? 0 : scanned_count * sizeof(SignTile));
  queued.extent = CellIndex::load_shared(extent.next_extent);
  if (queued.extent != 0) {
    prefetch_line(&data_.extents[queued.extent]);
    queue_.push_back(queued);
  }
}

void CellScanner::scan_tiles(std::uint32_t cell, std::uint32_t first_tile, const SignTest& test) {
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
    for (std::uint32_t mask = test.tile_mask; mask != 0; mask &= mask - 1)
      *end++ = {first_tile + std::countr_zero(mask), (1U << kTileSize) - 1};
  } else {
    for (std::uint32_t mask = test.tile_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t tile = first_tile + std::countr_zero(mask);
      const std::uint16_t* owners = &data_.slot_owners[tile * kTileSize];
      std::uint32_t slot_mask = 0;
#pragma GCC unroll 16
      for (std::size_t slot = 0; slot < kTileSize; ++slot)
        slot_mask |= std::uint32_t{filter_.visible_owners[owners[slot]] != 0} << slot;
      *end = {tile, slot_mask};
      end += slot_mask != 0 ? 1 : 0;
    }
  }
  if (skips_codes_)
    statistics_.byte_count += std::popcount(test.tile_mask) * kTileSize * sizeof(std::uint16_t);
  for (TileMatches& match : std::span(begin, end)) match.cell = cell;
  match_count_ += end - begin;
}

Status CellScanner::score_matches() {
  constexpr std::size_t kPrefetchDistance = 48;
  std::span matches(matches_.data(), std::exchange(match_count_, 0));
  if (filter_.slot_filter != nullptr) {
    filter_.slot_filter->filter_tiles(matches);
    const auto is_empty = [](TileMatches tile) { return tile.slot_mask == 0; };
    matches = {matches.begin(), std::remove_if(matches.begin(), matches.end(), is_empty)};
  }
  const bool tests_owners = !filter_.visible_owners.empty() && !skips_codes_;
  for (auto* array : {&nodes_, &slots_, &cells_})
    array->resize(std::max(array->size(), matches.size() * kTileSize));
  std::size_t node_count = 0;
  for (std::size_t index = 0; index < matches.size() + kPrefetchDistance; ++index) {
    if (index < matches.size()) {
      const std::size_t tile = matches[index].tile;
      prefetch_line(data_.has_node_ranges
                        ? static_cast<const void*>(&data_.node_ranges[matches[index].cell])
                        : &data_.slot_nodes[tile * kTileSize]);
      if (tests_owners) prefetch_line(&data_.slot_owners[tile * kTileSize]);
    }
    if (index < kPrefetchDistance) continue;
    const auto [tile, slot_mask, cell] = matches[index - kPrefetchDistance];
    for (std::uint32_t mask = slot_mask; mask != 0; mask &= mask - 1) {
      const std::size_t slot = tile * kTileSize + std::countr_zero(mask);
      nodes_[node_count] = data_.get_node(cell, slot);
      slots_[node_count] = slot;
      cells_[node_count] = cell;
      bool is_accepted = nodes_[node_count] != kNoNode;
      if (tests_owners) is_accepted &= filter_.visible_owners[data_.slot_owners[slot]] != 0;
      node_count += is_accepted ? 1 : 0;
    }
  }
  statistics_.byte_count += matches.size() * kTileSize * (tests_owners ? 6 : 4);
  RETURN_IF_ERROR(charge_work());
  if (node_count == 0) return {};
  return scorer_.score_nodes(
      {{nodes_.data(), node_count}, {slots_.data(), node_count}, {cells_.data(), node_count}});
}

Status CellScanner::scan_batch() {
  constexpr std::size_t kMaxBatchSize = 128;
  constexpr std::size_t kMaxMatchCount = 512;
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
    scan_tiles(queue_[index].cell.index, data_.extents[queue_[index].extent].first_tile,
               tests[index % tests.size()]);
    // One cell may have any number of extents.
    if (index % kMaxBatchSize == kMaxBatchSize - 1 || match_count_ >= kMaxMatchCount)
      RETURN_IF_ERROR(score_matches());
  }
  queue_.clear();
  listed_count_ = scanned_count_ = 0;
  batch_size_ = std::min(2 * batch_size_, kMaxBatchSize);
  return score_matches();
}

Status CellScanner::scan_column() {
  constexpr std::size_t kBatchTileCount = 4096;
  const std::size_t tile_count = data_.tiles.size();
  SignTest test;
  for (std::size_t first_tile = 0; first_tile < tile_count; first_tile += kMaxExtentTileCount) {
    test.tile_mask = (1U << std::min(kMaxExtentTileCount, tile_count - first_tile)) - 1;
    scan_tiles(kNoCell, first_tile, test);
    if ((first_tile + kMaxExtentTileCount) % kBatchTileCount == 0) RETURN_IF_ERROR(score_matches());
  }
  return score_matches();
}

}  // namespace kestrel::cells
