// The group, cell and code stages of a search. See journal/cell-design.md.
//
// A search takes no lock and has no thread-local state, so its fiber may yield in any charge_work.
#pragma once

#include "index/cells/cell_scanner.h"
#include "index/cells/center_ranking.h"

namespace kestrel::cells {

// Passes a scorer the nodes that may have a photo in one of its balls, among those that were added
// before the search began. The methods return the budget's or the scorer's error.
class CellSearch {
 public:
  // Borrows all arguments, and adds to the counts of `statistics`. Ranks the groups.
  CellSearch(const CellIndex& index, const CellQuery& query, NodeScorer& scorer,
             ScanStatistics& statistics);

  // Predicts the work of both scans, without the scorer's, if the balls do not shrink. It costs
  // about a twentieth of that.
  index::WorkUnits estimate_work();
  // Call each once, in this order.
  Status scan_near_cells();
  Status scan_far_groups();
  // Replaces both: scans only `cell_count` cells, which are the nearest ones.
  Status scan_nearest_cells(std::size_t cell_count);

 private:
  void count_centers(std::size_t count);
  Status scan_groups(bool holds_outliers);
  CenterLimits get_limits(bool holds_outliers, Stage stage) const {
    return make_center_limits(ranking_.get_base(holds_outliers, stage), balls_, stage);
  }

  const CellIndex& data_;
  const Balls& balls_;
  ScanStatistics& statistics_;
  CenterRanking ranking_;
  CellScanner scanner_;
};

// Runs a whole CellSearch, or scans the columns of a very selective filter instead.
Status scan_cells(const CellIndex& index, const CellQuery& query, NodeScorer& scorer,
                  ScanStatistics& statistics);

// Returns the ScanStatistics::base_distances of a scan without a limit on them.
BaseDistances measure_base_distances(const CellIndex& index, const Vector& query);

// Sets the lowest factors of the first three stages at which a scan for `ball` admits a slot.
void find_scan_factors(const CellIndex& index, const Vector& query, const Ball& ball,
                       const SlotLocation& location, StageFactors& factors);

}  // namespace kestrel::cells
