#include "index/cells/cell_search.h"

namespace kestrel::cells {
namespace {

bool passes_sign_test(const CellIndex& data, const CellOffset& offset, const Ball& ball,
                      const SlotLocation& location) {
  const Extent& extent = data.extents[location.extent];
  SignTest test;
  get_tile_kernels().prepare_test(offset, extent, kMaxExtentTileCount, &ball, 1, test);
  test.tile_mask &= 1U << (location.slot / kTileSize - extent.first_tile);
  TileMatches matches[2] = {};
  get_tile_kernels().scan_signs(test, data.tiles.data(), extent.first_tile, &extent.first_tile,
                                matches);
  return (matches[0].slot_mask >> location.slot % kTileSize & 1) != 0;
}

}  // namespace

CellSearch::CellSearch(const CellIndex& index, const CellQuery& query, NodeScorer& scorer,
                       ScanStatistics& statistics)
    : data_(index),
      balls_(scorer.get_balls()),
      statistics_(statistics),
      ranking_(index, query.vector),
      scanner_(index, query, scorer, statistics) {
  ranking_.limit_bases(query.max_base_distances);
  statistics_.base_distances = ranking_.base_distances;
  count_centers(data_.groups.size() + ranking_.near_cells.size());
}

void CellSearch::count_centers(std::size_t count) {
  statistics_.center_count += count;
  statistics_.byte_count += count * (kDimension + sizeof(CentroidShape));
}

index::WorkUnits CellSearch::estimate_work() {
  constexpr std::size_t kSampleInterval = 8;
  const CenterTest near_test(data_.cell_centroids, ranking_.base_distances[kCellStage], balls_,
                             kCellStage);
  std::size_t cell_count = std::ranges::count_if(
      ranking_.near_cells, [&](RankedCenter cell) { return near_test.admits_center(cell); });
  std::size_t center_count = 0;
  const std::vector<RankedCenter> groups = list_far_groups();
  for (std::size_t rank = 0; rank < groups.size(); rank += kSampleInterval) {
    const std::size_t weight = std::min(kSampleInterval, groups.size() - rank);
    const CenterTest test = ranking_.make_test(groups[rank], balls_, kCellStage);
    ranking_.visit_cells(groups[rank], [&](RankedCenter cell) {
      center_count += weight;
      cell_count += test.admits_center(cell) ? weight : 0;
    });
  }
  const std::size_t cell_bytes =
      sizeof(Extent) + data_.tiles.size() * sizeof(SignTile) / data_.cell_centroids.codes.size();
  return (center_count * (kDimension + sizeof(CentroidShape)) + cell_count * cell_bytes) /
         kBytesPerWorkUnit;
}

Status CellSearch::scan_near_cells() {
  const float base_distance = ranking_.base_distances[kCellStage];
  CenterTest test(data_.cell_centroids, base_distance, balls_, kCellStage);
  std::erase_if(ranking_.near_cells, [&](RankedCenter cell) { return !test.admits_center(cell); });
  std::ranges::sort(ranking_.near_cells, is_nearer);
  for (const RankedCenter cell : ranking_.near_cells) {
    if (!test.admits_center(cell)) continue;
    scanner_.queue_cell(cell, base_distance);
    if (!scanner_.is_batch_full()) continue;
    RETURN_IF_ERROR(scanner_.scan_batch());
    test = CenterTest(data_.cell_centroids, base_distance, balls_, kCellStage);
  }
  return scanner_.scan_batch();
}

std::vector<RankedCenter> CellSearch::list_far_groups() const {
  const std::span<const Group> all_groups = data_.groups.get_span();
  std::vector<RankedCenter> groups(all_groups.size());
  const CenterTest tests[] = {
      {data_.group_centroids, ranking_.base_distances[kGroupStage], balls_, kGroupStage},
      {data_.group_centroids, HUGE_VALF, balls_, kGroupStage}};
  std::size_t group_count = 0;
  for (std::uint32_t index = 0; index < all_groups.size(); ++index) {
    const RankedCenter group = groups[group_count] = ranking_.get_far_group(index);
    group_count += tests[all_groups[index].holds_outliers].admits_center(group) ? 1 : 0;
  }
  groups.resize(group_count);
  return groups;
}

Status CellSearch::scan_far_groups() {
  constexpr std::size_t kPrefetchDistance = 4;
  std::vector<RankedCenter> groups = list_far_groups();
  std::ranges::sort(groups, is_nearer);
  std::vector<RankedCenter> cells;
  for (std::size_t rank = 0; rank < groups.size(); ++rank) {
    const RankedCenter group = groups[rank];
    if (!ranking_.make_test(group, balls_, kGroupStage).admits_center(group)) continue;
    if (rank + kPrefetchDistance < groups.size())
      prefetch_cells(data_, groups[rank + kPrefetchDistance]);
    const CenterTest test = ranking_.make_test(group, balls_, kCellStage);
    cells.resize(data_.groups[group.index].cell_count);
    count_centers(cells.size());
    std::size_t admitted_count = 0;
    ranking_.visit_cells(group, [&](RankedCenter cell) {
      cells[admitted_count] = cell;
      admitted_count += test.admits_center(cell) ? 1 : 0;
    });
    for (const RankedCenter cell : std::span(cells).first(admitted_count))
      scanner_.queue_cell(cell, ranking_.get_base_distance(group, kCellStage));
    if (scanner_.is_batch_full()) RETURN_IF_ERROR(scanner_.scan_batch());
  }
  return scanner_.scan_batch();
}

Status scan_cells(const CellIndex& index, const CellQuery& query, NodeScorer& scorer,
                  ScanStatistics& statistics) {
  if (CellScanner::prefers_column_scan(query.filter))
    return CellScanner(index, query, scorer, statistics).scan_column();
  CellSearch search(index, query, scorer, statistics);
  RETURN_IF_ERROR(search.scan_near_cells());
  return search.scan_far_groups();
}

BaseDistances measure_base_distances(const CellIndex& index, const Vector& query) {
  return CenterRanking(index, query).base_distances;
}

void find_scan_factors(const CellIndex& index, const Vector& query, const Ball& ball,
                       const SlotLocation& location, StageFactors& factors) {
  const CenterRanking ranking(index, query);
  const RankedCenter group = ranking.get_far_group(location.group);
  RankedCenter cell{.index = location.cell};
  index.cell_centroids.compute_distances(encode_query(query), cell.index, 1,
                                         &cell.squared_distance);
  for (const Stage stage : {kGroupStage, kCellStage, kCodeStage}) {
    factors[stage] = find_lowest_factor([&](float factor) {
      Ball trial = ball;
      trial.factors[stage] = factor;
      if (stage == kCodeStage) {
        return passes_sign_test(index, index.get_offset(query, cell.index, cell.squared_distance),
                                trial, location);
      }
      const CenterTest test = ranking.make_test(group, {{trial}, 1}, stage);
      if (stage == kCellStage) return test.admits_center(cell);
      return std::isinf(group.squared_distance) || test.admits_center(group);
    });
  }
}

}  // namespace kestrel::cells
