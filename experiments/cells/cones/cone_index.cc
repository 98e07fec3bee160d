#include "cells/cones/cone_index.h"

#include "cells/cones/cell_scanner.h"
#include "cells/nodes/prefetch.h"

namespace kestrel::cells {
namespace {

// Every search considers the cells of this many nearest groups, in the order of their distance.
constexpr std::size_t kNearGroupCount = 12;
// The base distance is that of the cell with this rank among them. It varies less than the lowest.
constexpr std::size_t kBaseCellRank = 3;

constexpr auto is_nearer = [](RankedCenter left, RankedCenter right) {
  return left.squared_distance != right.squared_distance
             ? left.squared_distance < right.squared_distance
             : left.index < right.index;
};

// The group or the cell stage, for the union of the balls.
class CenterTest {
 public:
  CenterTest(const CentroidTable& table, float base_distance, const Balls& balls, Stage stage)
      : shapes_(table.shapes.data()) {
    for (const Ball& ball : balls) {
      limit_ = std::max(limit_, get_center_limit(base_distance, ball, stage));
      ball_distance_ = std::max(ball_distance_, ball.distance);
    }
  }

  bool admits_center(RankedCenter center) const {
    const float reach = ball_distance_ + shapes_[center.index].max_radius;
    return center.squared_distance <= std::min(limit_, reach * reach);
  }

 private:
  const CentroidShape* shapes_;
  float limit_ = 0;
  float ball_distance_ = 0;
};

[[gnu::always_inline]] inline void prefetch_cells(const ConeData& data, RankedCenter center) {
  const Group& group = data.groups[center.index];
  prefetch_elements(&data.cell_centroids.codes[group.first_cell], group.cell_count);
  prefetch_elements(&data.cell_centroids.shapes[group.first_cell], group.cell_count);
}

// The distances from one query to all groups, and to the cells of the nearest ones.
class CenterRanking {
 public:
  CenterRanking(const ConeData& data, const simd::Int16Query& query)
      : data_(data), query_(query), group_distances_(data.groups.size()) {
    data.group_centroids.compute_distances(query, 0, data.groups.size(), group_distances_.data());
    std::vector<RankedCenter> nearest;
    nearest.reserve(kNearGroupCount);
    for (std::uint32_t group = 0; group < data.groups.size(); ++group) {
      const RankedCenter center{group_distances_[group], group};
      if (nearest.size() == kNearGroupCount && !is_nearer(center, nearest.back())) continue;
      if (data.groups[group].holds_outliers) continue;
      if (nearest.size() == kNearGroupCount) nearest.pop_back();
      nearest.insert(std::ranges::upper_bound(nearest, center, is_nearer), center);
    }
    for (const RankedCenter group : nearest) prefetch_cells(data, group);
    for (const RankedCenter group : nearest) {
      visit_cells(group, [&](RankedCenter cell) { near_cells.push_back(cell); });
      group_distances_[group.index] = HUGE_VALF;
    }
    const auto base_cell = near_cells.begin() + std::min(kBaseCellRank, near_cells.size() - 1);
    std::ranges::nth_element(near_cells, base_cell, is_nearer);
    base_distances = {nearest[0].squared_distance, base_cell->squared_distance};
  }

  template <typename Visit>
  void visit_cells(RankedCenter center, Visit visit) {
    const Group& group = data_.groups[center.index];
    cell_distances_.resize(std::max<std::size_t>(cell_distances_.size(), group.cell_count));
    data_.cell_centroids.compute_distances(query_, group.first_cell, group.cell_count,
                                           cell_distances_.data());
    for (std::uint32_t rank = 0; rank < group.cell_count; ++rank)
      visit(RankedCenter{cell_distances_[rank], group.first_cell + rank});
  }

  void limit_bases(const BaseDistances& max_distances) {
    std::ranges::transform(base_distances, max_distances, base_distances.begin(), std::ranges::min);
  }

  // The distance of a near group is infinite.
  RankedCenter get_far_group(std::uint32_t group) const { return {group_distances_[group], group}; }

  // Only radii exclude outliers.
  CenterTest make_test(RankedCenter group, const Balls& balls, Stage stage) const {
    return {stage == kGroupStage ? data_.group_centroids : data_.cell_centroids,
            get_base_distance(group, stage), balls, stage};
  }
  float get_base_distance(RankedCenter group, Stage stage) const {
    return data_.groups[group.index].holds_outliers ? HUGE_VALF : base_distances[stage];
  }

  std::vector<RankedCenter> near_cells;
  BaseDistances base_distances;

 private:
  const ConeData& data_;
  const simd::Int16Query& query_;
  std::vector<float> group_distances_;
  std::vector<float> cell_distances_;
};

class ConeSearch {
 public:
  ConeSearch(const ConeData& data, NodeScorer& scorer)
      : data_(data),
        balls_(scorer.get_balls()),
        counts_(scorer.get_counts()),
        ranking_(data, scorer.get_quantized_query()),
        scanner_(data, scorer) {
    ranking_.limit_bases(scorer.get_query().max_base_distances);
    counts_.base_distances = ranking_.base_distances;
  }

  void run_search() {
    counts_.center_count += data_.groups.size() + ranking_.near_cells.size();
    scan_near_cells();
    scan_far_groups();
    counts_.byte_count += counts_.center_count * (kDimension + sizeof(CentroidShape));
  }

 private:
  void scan_near_cells() {
    const float base_distance = ranking_.base_distances[kCellStage];
    const CenterTest test(data_.cell_centroids, base_distance, balls_, kCellStage);
    std::erase_if(ranking_.near_cells,
                  [&](RankedCenter cell) { return !test.admits_center(cell); });
    std::ranges::sort(ranking_.near_cells, is_nearer);
    for (const RankedCenter cell : ranking_.near_cells) {
      scanner_.queue_cell(cell, base_distance);
      if (scanner_.is_batch_full()) scanner_.scan_batch();
    }
    scanner_.scan_batch();
  }

  bool admits_group(RankedCenter group) const {
    return ranking_.make_test(group, balls_, kGroupStage).admits_center(group);
  }

  void scan_far_groups() {
    constexpr std::size_t kPrefetchDistance = 4;
    std::vector<RankedCenter> groups;
    groups.resize(data_.groups.size());
    const CenterTest tests[] = {
        {data_.group_centroids, ranking_.base_distances[kGroupStage], balls_, kGroupStage},
        {data_.group_centroids, HUGE_VALF, balls_, kGroupStage}};
    std::size_t group_count = 0;
    for (std::uint32_t index = 0; index < data_.groups.size(); ++index) {
      const RankedCenter group = groups[group_count] = ranking_.get_far_group(index);
      group_count += tests[data_.groups[index].holds_outliers].admits_center(group) ? 1 : 0;
    }
    groups.resize(group_count);
    std::ranges::sort(groups, is_nearer);
    std::vector<RankedCenter> cells;
    for (std::size_t rank = 0; rank < groups.size(); ++rank) {
      const RankedCenter group = groups[rank];
      if (!admits_group(group)) continue;
      if (rank + kPrefetchDistance < groups.size())
        prefetch_cells(data_, groups[rank + kPrefetchDistance]);
      const CenterTest test = ranking_.make_test(group, balls_, kCellStage);
      cells.resize(data_.groups[group.index].cell_count);
      counts_.center_count += cells.size();
      std::size_t admitted_count = 0;
      ranking_.visit_cells(group, [&](RankedCenter cell) {
        cells[admitted_count] = cell;
        admitted_count += test.admits_center(cell) ? 1 : 0;
      });
      for (const RankedCenter cell : std::span(cells).first(admitted_count))
        scanner_.queue_cell(cell, ranking_.get_base_distance(group, kCellStage));
      if (scanner_.is_batch_full()) scanner_.scan_batch();
    }
    scanner_.scan_batch();
  }

  const ConeData& data_;
  const Balls& balls_;
  WorkCounts& counts_;
  CenterRanking ranking_;
  CellScanner scanner_;
};

struct NodeLocation {
  std::uint32_t group;
  std::uint32_t cell;
  std::uint32_t extent;
  std::uint32_t rank;  // Within the extent.
};

// Returns one element for each node of the set.
std::vector<NodeLocation> locate_nodes(const ConeData& data) {
  std::vector<NodeLocation> locations(data.set.size());
  for (std::uint32_t group = 0; group < data.groups.size(); ++group) {
    const std::uint32_t first_cell = data.groups[group].first_cell;
    for (std::uint32_t cell = first_cell; cell < first_cell + data.groups[group].cell_count;
         ++cell) {
      std::uint32_t index = cell;
      do {
        const Extent& extent = data.extents[index];
        for (std::uint32_t rank = 0; rank < extent.node_count; ++rank)
          locations[data.slot_nodes[extent.first_tile * kTileSize + rank]] = {group, cell, index,
                                                                              rank};
        index = extent.next_extent;
      } while (index != 0);
    }
  }
  return locations;
}

bool passes_sign_test(const ConeData& data, const CellOffset& offset, const Ball& ball,
                      const NodeLocation& location) {
  const Extent& extent = data.extents[location.extent];
  SignTest test;
  get_tile_kernels().prepare_test(offset, extent, kMaxExtentTileCount, &ball, 1, test);
  test.tile_mask &= 1U << location.rank / kTileSize;
  TileMatches matches[2] = {};
  get_tile_kernels().scan_signs(test, data.tiles.data(), extent.first_tile, &extent.first_tile,
                                matches);
  return (matches[0].slot_mask >> location.rank % kTileSize & 1) != 0;
}

}  // namespace

void ConeIndex::scan_cells(NodeScorer& scorer) const {
  if (CellScanner::prefers_column_scan(scorer.get_query().filter)) {
    CellScanner(data_, scorer).scan_column();
  } else {
    ConeSearch(data_, scorer).run_search();
  }
}

StageTest ConeIndex::make_stage_test() const {
  return [&data = data_, locations = locate_nodes(data_)](Stage stage, const Vector& query,
                                                          const Ball& ball, std::uint32_t node) {
    const NodeLocation& location = locations[node];
    const simd::Int16Query quantized = simd::quantize_query(query);
    RankedCenter cell{.index = location.cell};
    data.cell_centroids.compute_distances(quantized, cell.index, 1, &cell.squared_distance);
    if (stage == kCodeStage) {
      const Vector rotated = decode_query(quantized);
      return passes_sign_test(data, data.get_offset(rotated, cell.index, cell.squared_distance),
                              ball, location);
    }
    const CenterRanking ranking(data, quantized);
    const RankedCenter group = ranking.get_far_group(location.group);
    const CenterTest test = ranking.make_test(group, {{ball}, 1}, stage);
    if (stage == kCellStage) return test.admits_center(cell);
    return std::isinf(group.squared_distance) || test.admits_center(group);
  };
}

}  // namespace kestrel::cells
