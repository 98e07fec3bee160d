// Measures how many cells a search of one segment has to scan. That depends on the shape of the
// data, which a single query cannot estimate reliably.
#pragma once

#include "index/cold/search/cold_segment.h"

namespace kestrel::cold {

// True if the segment is so small that every search of it is exhaustive.
inline bool is_scanned_exhaustively(const SegmentFile& file) {
  return file.header.graph_row_count <= 32'768;
}

// Derives several classes of queries from a sample of the segment's rows. Returns the lowest widths
// with which each class finds nearly all that a scan of every cell finds. The result does not
// depend on `thread_count`.
Result<ScanWidths> calibrate_scan_widths(const ColdSegment& segment, std::size_t thread_count);

// Returns the SegmentFile::match_effort for the segment's widths. It is at most 1, because the
// widths already include any more that planted matches need.
Result<float> calibrate_match_effort(const ColdSegment& segment, std::size_t thread_count);

}  // namespace kestrel::cold
