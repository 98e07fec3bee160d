// One search over several cold segments.
//
// The cell scan of index/cells yields most of the result's rows as candidates before any read. Each
// I/O round then reads the pages of the best candidates, scores their rows exactly, and follows the
// edges of the near blocks to candidates outside the scanned cells. The reads end where no
// candidate is likely to enter the result or, in a proof, where none can. The best match is a
// second pass.
#pragma once

#include "index/cold/search/cold_segment.h"

namespace kestrel::cold {

// The cold tier's index::SearchFunction. Every target must be a ColdSegment. The hits that `hits`
// already holds bound the search. Blocks on the calling thread's own io_uring.
index::SearchStatistics search_segments(const index::SearchQuery& query,
                                        std::span<index::SearchTarget> targets,
                                        index::HitCollector& hits);

// For calibration: one pass with `rule` instead of the segment's, and without edges.
index::SearchStatistics search_with_rule(const index::SearchQuery& query,
                                         const cells::HitRule& rule, index::SearchTarget& target,
                                         index::HitCollector& hits);

}  // namespace kestrel::cold
