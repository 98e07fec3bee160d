// Chooses between the graph and the scans for one index.
//
// The cost of each scan is about known, and the share of rows that pass the filters predicts that
// of the graph search. But those rows may all be far from the query. So a graph search runs only
// until it has cost as much as the cheapest scan, which then takes over: at most twice the better
// plan.
#pragma once

#include "index/common/hit_collector.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Adds to `hits` and `statistics`. Fails only if the query's budget stops the search.
// `is_primary` means that the query's own vector belongs to this partition. See GraphSearch for
// `match_effort`.
Status search_index(const IndexData& data, const index::SearchQuery& query,
                    const Calibration& calibration, float match_effort, bool is_primary,
                    index::HitCollector& hits, index::SearchStatistics& statistics);

}  // namespace kestrel::hot
