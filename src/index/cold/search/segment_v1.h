// Serves a file of version 1 through the structures of the current version.
//
// Row numbers, pages and lookup tables stay as they are, so mask checkpoints remain valid. Only the
// codes, extents and tags are computed anew, in memory.
#pragma once

#include "index/cold/search/segment_file.h"

namespace kestrel::cold {

inline constexpr std::size_t kConversionThreadCount = 4;

// `segment` has its file and the verified bytes of its header. Reads every graph row. Sets
// everything that a current file stores, except the scan widths. The version stays 1.
Status convert_version_1(SegmentFile& segment);

}  // namespace kestrel::cold
