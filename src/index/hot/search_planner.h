// Chooses between the graph and the scans for one index.
//
// The cost of each scan is about known, and the share of rows that pass the filters predicts that
// of the graph search. But those rows may all be far from the query. So a long graph search
// samples the nodes within its limits, and the cheapest scan takes over if the rest of the walk
// would cost more. It also does once the walk has cost as much as the scan.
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
