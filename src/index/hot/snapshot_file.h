// Reads and writes the format of docs/formats/hot-snapshot.md.
#pragma once

#include "base/byte_source.h"
#include "base/file.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Requires that every node is linked and no row is masked. Syncs the file. Releases the arrays of
// `data`, which can then only be destroyed.
Status write_snapshot_file(IndexData& data, const Path& path);
// Requires an empty `data`. Returns kDataLoss for a corrupt or truncated file, and
// kUnimplemented for an unknown version. Calibrates an index of mostly delisted rows again, on
// `thread_count` threads.
Status read_snapshot(const ByteSource& source, IndexData& data, std::size_t thread_count);
Status read_snapshot_file(const Path& path, IndexData& data, std::size_t thread_count = 1);
// Verifies every checksum of a file of the current version, in constant memory. Returns its row
// count.
Result<std::uint64_t> verify_snapshot_file(const Path& path);

}  // namespace kestrel::hot
