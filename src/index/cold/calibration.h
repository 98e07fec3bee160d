// Measures how many cells a search of one segment has to scan. That depends on the shape of the
// data, which a single query cannot estimate reliably.
#pragma once

#include <span>

#include "index/cold/cold_segment.h"

namespace kestrel::cold {

// Searches for a sample of `rows`, the rows of `segment`, each with its own product hidden. Returns
// the lowest scan width that finds nearly all that a very wide scan finds. Deterministic. Changes
// the listing state and the scan width of `segment`, which the caller then discards.
Result<float> calibrate_scan_width(ColdSegment& segment, std::span<const ImageRow> rows);

}  // namespace kestrel::cold
