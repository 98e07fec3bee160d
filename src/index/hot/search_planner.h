// Chooses among the graph, the cells and the exact scans for one index.
//
// The graph finds the hits of a query that lies among the rows, unless the filters are selective.
// The cells serve every wide search: for the best match, for a proof, and for the hits of any other
// query. An exact scan replaces them wherever it is cheaper: that of a filter's rows, or of all
// nodes in an index without cells. A walk ends once it has cost as much as the scan.
#pragma once

#include "index/common/segment_index.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Adds to `hits` and `statistics`, and sets the outputs of `target`, whose index it ignores.
// `walk_effort` replaces query.effort for the graph.
void search_index(const IndexData& data, const index::SearchQuery& query, float walk_effort,
                  index::SearchTarget& target, index::HitCollector& hits,
                  index::SearchStatistics& statistics);

}  // namespace kestrel::hot
