#include "index/cells/cell_scanner.h"

#include "index/cells/prefetch.h"

namespace kestrel::cells {
namespace {

constexpr std::uint32_t kFullTileMask = (1U << kTileSize) - 1;

std::span<TileMatches> drop_empty_tiles(std::span<TileMatches> matches) {
  std::size_t count = 0;
  for (const TileMatches& match : matches) {
    const bool is_used = match.slot_mask != 0;
    matches[count] = match;
    count += is_used ? 1 : 0;
  }
  return matches.first(count);
}

}  // namespace

ExtentScan make_extent_scan(const CellIndex& index, const Vector& query, const Balls& balls,
                            GapBase base) {
  ExtentScan scan{query.data(), index.cell_centroids.data(), index.extents.data(),
                  index.tiles.data()};
  for (const Ball& ball : balls)
    scan.balls[scan.ball_count++] = {make_center_limits(base, ball, kCellStage),
                                     ball.factors[kCodeStage]};
  return scan;
}

CellScanner::CellScanner(const CellIndex& data, const CellQuery& query, NodeScorer& scorer,
                         ScanStatistics& statistics)
    : data_(data),
      scorer_(scorer),
      statistics_(statistics),
      budget_(query.budget),
      charged_bytes_(statistics.byte_count),
      filter_(query.filter),
      skips_codes_(has_columns(filter_) && filter_.selectivity < 0.03F),
      query_(query.vector),
      batch_size_(query.first_batch_size),
      matches_(kMatchCapacity) {
  KESTREL_CHECK(filter_.visible_owners.empty() ||
                    (data.has_owners && filter_.visible_owners.size() == kOwnerCount),
                "owner_count={} has_owners={}", filter_.visible_owners.size(), data.has_owners);
  if (skips_codes_ && !filter_.visible_owners.empty())
    owner_prefilter_ = OwnerPrefilter::create(filter_.visible_owners);
}

Status CellScanner::charge_work() {
  const std::uint64_t byte_count =
      statistics_.byte_count - std::exchange(charged_bytes_, statistics_.byte_count);
  return index::charge_work(budget_, byte_count / kBytesPerWorkUnit) ? Status()
                                                                     : budget_->get_status();
}

std::span<TileMatches> CellScanner::filter_owners(std::span<TileMatches> matches) {
  const std::uint8_t* const visible_owners = filter_.visible_owners.data();
  const std::uint16_t* const slot_owners = data_.slot_owners.data();
  statistics_.byte_count += matches.size() * kTileSize * sizeof(*slot_owners);
  for (const TileMatches& match : matches) prefetch_line(slot_owners + match.tile * kTileSize);
  if (owner_prefilter_) {
    owner_prefilter_->filter_tiles(slot_owners, matches);
    matches = drop_empty_tiles(matches);
  }
  for (TileMatches& match : matches) {
    const auto test_slot = [owners = slot_owners + match.tile * kTileSize,
                            visible_owners](std::size_t slot) {
      return std::uint32_t{visible_owners[owners[slot]] != 0} << slot;
    };
    std::uint32_t slot_mask = 0;
    if (match.slot_mask == kFullTileMask) {
#pragma GCC unroll 16
      for (std::size_t slot = 0; slot < kTileSize; ++slot) slot_mask |= test_slot(slot);
    } else {
      for (std::uint32_t mask = match.slot_mask; mask != 0; mask &= mask - 1)
        slot_mask |= test_slot(std::countr_zero(mask));
    }
    match.slot_mask = slot_mask;
  }
  return drop_empty_tiles(matches);
}

std::size_t CellScanner::list_nodes(std::span<const TileMatches> matches) {
  if (nodes_.size() < matches.size() * kTileSize) {
    for (auto* array : {&nodes_, &cells_}) array->resize(matches.size() * kTileSize);
  }
  // Local copies stay in registers while the lists are written.
  std::uint32_t* const nodes = nodes_.data();
  std::uint32_t* const cells = cells_.data();
  std::size_t count = 0;
  if (data_.has_node_ranges) {
    const NodeRange* const ranges = data_.node_ranges.data();
    for (const auto [tile, slot_mask, cell] : matches) {
      const NodeRange range = ranges[cell];
      for (std::uint32_t mask = slot_mask; mask != 0; mask &= mask - 1) {
        const std::uint32_t rank = tile * kTileSize + std::countr_zero(mask) - range.first_slot;
        nodes[count] = range.first_node + rank;
        cells[count] = cell;
        count += rank < range.node_count ? 1 : 0;
      }
    }
    return count;
  }
  const std::uint32_t* const slot_nodes = data_.slot_nodes.data();
  for (const TileMatches& match : matches) prefetch_line(slot_nodes + match.tile * kTileSize);
  // The slots are listed first, so that no mispredicted branch waits for a cache miss.
  for (const auto [tile, slot_mask, cell] : matches) {
    for (std::uint32_t mask = slot_mask; mask != 0; mask &= mask - 1) {
      nodes[count] = tile * kTileSize + std::countr_zero(mask);
      cells[count++] = cell;
    }
  }
  std::size_t node_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const std::uint32_t node = nodes[node_count] = CellIndex::load_shared(slot_nodes[nodes[rank]]);
    cells[node_count] = cells[rank];
    node_count += node != kNoNode ? 1 : 0;
  }
  return node_count;
}

Status CellScanner::score_matches(std::span<TileMatches> matches) {
  if (!filter_.visible_owners.empty()) matches = filter_owners(matches);
  if (filter_.slot_filter != nullptr) {
    filter_.slot_filter->filter_tiles(matches);
    matches = drop_empty_tiles(matches);
  }
  const std::size_t node_count = list_nodes(matches);
  if (!data_.has_node_ranges)
    statistics_.byte_count += matches.size() * kTileSize * sizeof(std::uint32_t);
  RETURN_IF_ERROR(charge_work());
  if (node_count == 0) return {};
  return scorer_.score_nodes({{nodes_.data(), node_count}, {cells_.data(), node_count}});
}

Status CellScanner::scan_cells(std::span<const RankedCenter> cells, GapBase base) {
  std::size_t queue_size = 0;
  for (auto next_cell = cells.begin(); next_cell != cells.end() || queue_size > 0;) {
    queue_.resize(std::max(
        queue_.size(), std::max(queue_size, batch_size_) + kMaxScannedExtentCount + kListPadding));
    CenterLimits limits = make_center_limits(base, scorer_.get_balls(), kCellStage);
    for (; next_cell != cells.end() && queue_size < batch_size_; ++next_cell) {
      if (!limits.admits_center(next_cell->squared_distance,
                                data_.cell_centroids[next_cell->index]))
        continue;
      if (!scorer_.accept_cell(next_cell->index)) {
        limits = make_center_limits(base, scorer_.get_balls(), kCellStage);
        continue;
      }
      prefetch_line(&data_.extents[next_cell->index]);
      if (data_.has_node_ranges) prefetch_line(&data_.node_ranges[next_cell->index]);
      queue_[queue_size++] = {*next_cell, next_cell->index};
    }
    if (queue_size == 0) break;
    ExtentScan scan = make_extent_scan(data_, query_, scorer_.get_balls(), base);
    scan.skips_codes = skips_codes_;
    const ScanProgress progress =
        kernels_.scan_extents(scan, queue_.data(), queue_size, matches_.data());
    queue_size = progress.queue_size - progress.extent_count;
    std::copy_n(&queue_[progress.extent_count], queue_size, queue_.begin());
    statistics_.code_count += progress.tile_count * kTileSize;
    statistics_.byte_count += progress.extent_count * sizeof(Extent) +
                              (skips_codes_ ? 0 : progress.tile_count * sizeof(SignTile));
    batch_size_ = std::min(2 * batch_size_, kMaxScannedExtentCount * 3 / 4);
    RETURN_IF_ERROR(score_matches(std::span(matches_).first(progress.match_count)));
  }
  return charge_work();
}

Status CellScanner::scan_column() {
  const std::uint32_t tile_count = data_.tiles.size();
  for (std::uint32_t first_tile = 0; first_tile < tile_count; first_tile += kMaxMatchCount) {
    const std::span matches =
        std::span(matches_).first(std::min<std::size_t>(kMaxMatchCount, tile_count - first_tile));
    for (std::uint32_t rank = 0; rank < matches.size(); ++rank)
      matches[rank] = {first_tile + rank, kFullTileMask, kNoCell};
    RETURN_IF_ERROR(score_matches(matches));
  }
  return {};
}

}  // namespace kestrel::cells
