// Reads and writes the format of docs/formats/hot-snapshot.md.
#pragma once

#include "base/byte_source.h"
#include "base/file.h"
#include "index/common/format_version.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Computes what a file of `version` stores besides the rows and the graph: the calibration, and
// from version 4 on the cells. Requires that every node is linked.
void derive_search_data(IndexData& data, std::size_t thread_count, std::uint32_t version);
// Requires that every node is linked and no row is masked, and the current or the previous
// `version`. Syncs the file. Releases the arrays of `data`, which can then only be destroyed.
Status write_snapshot_file(IndexData& data, const Path& path,
                           std::uint32_t version = index::kFormatVersion[Tier::kHot]);
// Requires an empty `data`. Returns kDataLoss for a corrupt or truncated file, and
// kUnimplemented for an unknown version. Converts an older version on `thread_count` threads.
Status read_snapshot(const ByteSource& source, IndexData& data, std::size_t thread_count);
Status read_snapshot_file(const Path& path, IndexData& data, std::size_t thread_count = 1);
// Verifies every checksum of a file of version 2 or later, in constant memory. Returns its row
// count.
Result<std::uint64_t> verify_snapshot_file(const Path& path);

}  // namespace kestrel::hot
