// Builds a hot snapshot file. docs/formats/hot-snapshot.md describes the format.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/image_row.h"

namespace kestrel::hot {

// Writes `rows` to `path`, replacing any file there, and syncs the file but not its directory.
// The rows may be in any order and may be empty; their positions must be distinct. Blocks, and
// uses up to `thread_count` threads. After an error the caller removes the incomplete file.
//
// The memory of `rows` is released as they are encoded, so the peak stays within
// index::kBuildBytesPerRow.
Status build_snapshot(std::vector<ImageRow> rows, const Path& path, std::size_t thread_count);

inline Status build_snapshot(std::span<const ImageRow> rows, const Path& path,
                             std::size_t thread_count) {
  return build_snapshot(std::vector(rows.begin(), rows.end()), path, thread_count);
}

}  // namespace kestrel::hot
