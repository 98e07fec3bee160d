// Chooses between the graph and the scans for one index.
//
// The cost of each scan is about known, and the share of rows that pass the filters predicts that
// of the graph search. But those rows may all be far from the query. So a graph search runs only
// until it has cost as much as the cheapest scan, which then takes over: at most twice the better
// plan.
#pragma once

#include "index/common/segment_index.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Adds to `hits` and `statistics`, and sets the outputs of `target`, whose index it ignores. See
// GraphSearch for `match_effort`.
void search_index(const IndexData& data, const index::SearchQuery& query,
                  const Calibration& calibration, float match_effort, index::SearchTarget& target,
                  index::HitCollector& hits, index::SearchStatistics& statistics);

}  // namespace kestrel::hot
