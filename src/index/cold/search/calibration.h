// Lets the calibrator of index/cells search one segment.
#pragma once

#include "index/cold/search/cold_segment.h"

namespace kestrel::cold {

// True if the segment is so small that every search of it is a proof.
inline bool is_proved_always(const SegmentFile& file) {
  return file.header.graph_row_count <= 32'768;
}

// The result does not depend on `thread_count`.
Result<ScanCalibration> calibrate_scan(const ColdSegment& segment, std::size_t thread_count);

}  // namespace kestrel::cold
