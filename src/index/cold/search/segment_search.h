// One search over several cold segments.
//
// The search scans the resident codes of the cells nearest to the query, which yields most of the
// result's rows as candidates before any read. Each I/O round then reads the pages of the best
// candidates, scores their rows exactly, and follows the edges of the near blocks to candidates
// outside the scanned cells. The scan ends where no cell is likely to hold a row above the score
// bound, and the reads end where no candidate is.
#pragma once

#include "index/cold/search/cold_segment.h"

namespace kestrel::cold {

// The border width of a search that has enough hits for their edges to complete its result.
inline constexpr float kUsualBorderWidth = 0.3F;

// The cold tier's index::SearchFunction. Every target must be a ColdSegment. The hits that `hits`
// already holds bound the search. Blocks on the calling thread's own io_uring.
//
// An exhaustive search skips a cell only by the triangle inequality, and a row only if its estimate
// is at least 5 standard deviations below the bound.
index::SearchStatistics search_segments(const index::SearchQuery& query,
                                        std::span<index::SearchTarget> targets,
                                        index::HitCollector& hits);

// For calibration: searches with other settings than the segment's, and ignores the edges of
// excluded products, which would lead straight to their neighbors. For a target with a routing gap,
// skips the nearest cells and the edges. A `match_effort` of 0 disables every rule for the best
// match.
void search_with_widths(const index::SearchQuery& query, ScanWidths widths, float match_effort,
                        index::SearchTarget& target, index::HitCollector& hits);

}  // namespace kestrel::cold
