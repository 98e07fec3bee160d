// Serves a file of version 1 or 2 through the structures of the current version.
//
// Row numbers, pages and lookup tables stay as they are, so mask checkpoints remain valid. Only the
// codes, bounds and tags are computed anew, in memory.
#pragma once

#include "index/cold/search/segment_file.h"

namespace kestrel::cold {

inline constexpr std::size_t kConversionThreadCount = 4;

// `segment` has its file and the verified bytes of its header. Reads every graph row. Sets
// everything that a current file stores, except the calibration. The version stays.
Status convert_segment(SegmentFile& segment);

}  // namespace kestrel::cold
