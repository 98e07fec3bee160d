// Converts a version 1 snapshot while reading it. The graph is kept, so this takes a small part of
// the time of a build, but the vectors keep their 10 bits and the margin is not calibrated.
#pragma once

#include "index/hot/block_stream.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Reads the arrays that precede the delisted rows into an empty `data`.
Status convert_v1_arrays(BlockReader& stream, IndexData& data);

}  // namespace kestrel::hot
