// Reads and writes the format of docs/formats/hot-snapshot.md.
#pragma once

#include "base/byte_source.h"
#include "base/file.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Requires that every node is linked and no row is masked. Syncs the file.
Status write_snapshot_file(IndexData& data, const Path& path);
// Requires an empty `data`. Returns kDataLoss for a corrupt or truncated file, and
// kUnimplemented for an unknown version.
Status read_snapshot(const ByteSource& source, IndexData& data);
Status read_snapshot_file(const Path& path, IndexData& data);

}  // namespace kestrel::hot
