#include "index/cells/cell_search.h"

namespace kestrel::cells {
namespace {

bool passes_sign_test(const CellIndex& index, const Vector& query, const Ball& ball,
                      RankedCenter cell, const SlotLocation& location) {
  std::array<QueuedExtent, 1 + kMaxScannedExtentCount + kListPadding> queue{
      {{cell, location.extent}}};
  std::array<TileMatches, kMatchCapacity> matches;
  const ScanProgress progress = get_tile_kernels().scan_extents(
      make_extent_scan(index, query, {{ball}, 1}, {HUGE_VALF}), queue.data(), 1, matches.data());
  return std::any_of(matches.begin(), matches.begin() + progress.match_count,
                     [&](TileMatches match) {
                       return match.tile == location.slot / kTileSize &&
                              (match.slot_mask >> location.slot % kTileSize & 1) != 0;
                     });
}

}  // namespace

CellSearch::CellSearch(const CellIndex& index, const CellQuery& query, NodeScorer& scorer,
                       ScanStatistics& statistics)
    : data_(index),
      balls_(scorer.get_balls()),
      statistics_(statistics),
      ranking_(index, query.vector, query.max_base_distances),
      scanner_(index, query, scorer, statistics) {
  std::ranges::transform(ranking_.base_distances, query.max_base_distances,
                         statistics_.base_distances.begin(), std::ranges::min);
  count_centers(data_.groups.size() + ranking_.near_cells.size());
}

void CellSearch::count_centers(std::size_t count) {
  statistics_.center_count += count;
  statistics_.byte_count += count * sizeof(Centroid);
}

index::WorkUnits CellSearch::estimate_work() {
  constexpr std::size_t kSampleInterval = 8;
  const CenterLimits near_limits = get_limits(false, kCellStage);
  std::size_t cell_count = std::ranges::count_if(ranking_.near_cells, [&](RankedCenter cell) {
    return near_limits.admits_center(cell.squared_distance, data_.cell_centroids[cell.index]);
  });
  std::size_t center_count = 0;
  std::vector<RankedCenter> cells;
  for (const bool holds_outliers : {false, true}) {
    const std::vector<RankedCenter> groups =
        ranking_.select_groups(holds_outliers, get_limits(holds_outliers, kGroupStage));
    std::vector<RankedCenter> sample;
    for (std::size_t rank = 0; rank < groups.size(); rank += kSampleInterval)
      sample.push_back(groups[rank]);
    if (sample.empty()) continue;
    center_count += ranking_.select_cells(sample, get_limits(holds_outliers, kCellStage), cells) *
                    groups.size() / sample.size();
    cell_count += cells.size() * groups.size() / sample.size();
  }
  const std::size_t cell_bytes =
      sizeof(Extent) + data_.tiles.size() * sizeof(SignTile) / data_.cell_centroids.size();
  return (center_count * sizeof(Centroid) + cell_count * cell_bytes) / kBytesPerWorkUnit;
}

Status CellSearch::scan_near_cells() {
  sort_roughly(ranking_.near_cells);
  return scanner_.scan_cells(ranking_.near_cells, ranking_.get_base(false, kCellStage));
}

Status CellSearch::scan_nearest_cells(std::size_t cell_count) {
  sort_roughly(ranking_.near_cells);
  const std::span cells(ranking_.near_cells);
  return scanner_.scan_cells(cells.first(std::min(cell_count, cells.size())),
                             ranking_.get_base(false, kCellStage));
}

Status CellSearch::scan_groups(bool holds_outliers) {
  constexpr std::size_t kMaxBatchSize = 128;
  std::vector<RankedCenter> groups =
      ranking_.select_groups(holds_outliers, get_limits(holds_outliers, kGroupStage));
  sort_roughly(groups);
  std::vector<RankedCenter> cells;
  std::size_t batch_size = 32;
  for (std::size_t begin = 0; begin < groups.size();
       batch_size = std::min(2 * batch_size, kMaxBatchSize)) {
    const CenterLimits limits = get_limits(holds_outliers, kGroupStage);
    std::array<RankedCenter, kMaxBatchSize> batch;
    std::size_t count = 0;
    for (; begin < groups.size() && count < batch_size; ++begin) {
      const RankedCenter group = batch[count] = groups[begin];
      count +=
          limits.admits_center(group.squared_distance, data_.group_centroids[group.index]) ? 1 : 0;
    }
    count_centers(ranking_.select_cells(std::span(batch).first(count),
                                        get_limits(holds_outliers, kCellStage), cells));
    RETURN_IF_ERROR(scanner_.scan_cells(cells, ranking_.get_base(holds_outliers, kCellStage)));
  }
  return {};
}

Status CellSearch::scan_far_groups() {
  RETURN_IF_ERROR(scan_groups(/*holds_outliers=*/false));
  return scan_groups(/*holds_outliers=*/true);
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
  const RankedCenter cell{ranking.measure_cell(location.cell), location.cell};
  factors[kCodeStage] = find_lowest_factor([&, trial = ball](float factor) mutable {
    trial.factors[kCodeStage] = factor;
    return passes_sign_test(index, query, trial, cell, location);
  });
  const auto set_factor = [&](Stage stage, float squared_distance, const Centroid& centroid) {
    const GapBase base = ranking.get_base(index.groups[location.group].holds_outliers != 0, stage);
    const float origin = get_gap_origin(base.distance, centroid.mean_squared_radius, ball);
    factors[stage] =
        std::clamp((squared_distance - origin) / ball.gap_unit - base.extra_factor, 0.0F, 1.0F);
  };
  set_factor(kCellStage, cell.squared_distance, index.cell_centroids[location.cell]);
  // Every scan includes the near groups. But a hit is also far if a filter hides those, so the
  // factors of far hits must not rely on them.
  const auto near_group =
      std::ranges::find(ranking.near_groups, location.group, &RankedCenter::index);
  const bool is_near_group = near_group != ranking.near_groups.end();
  if (is_near_group && !ball.is_far) return;
  const RankedCenter group = is_near_group ? *near_group : ranking.far_groups[location.group];
  set_factor(kGroupStage, group.squared_distance, index.group_centroids[location.group]);
}

}  // namespace kestrel::cells
