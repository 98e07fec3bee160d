#pragma once

#include "index/common/segment_index.h"

namespace kestrel::index {

// Runs `search_function`, whose bound is that of the whole result. Under a merchant cap, it would
// score every row of a full merchant within that bound, and a short result has none. So a merchant
// with many rejected rows gets a search of its own, which ends at the merchant's bound, and the
// search of the others starts again without it. See journal/merchant-cap.md.
SearchStatistics search_under_cap(SearchFunction search_function, const SearchQuery& query,
                                  std::span<SearchTarget> targets, HitCollector& hits);

}  // namespace kestrel::index
