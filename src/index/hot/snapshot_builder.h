// Builds a hot snapshot file. docs/formats/hot-snapshot.md describes the format.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/image_row.h"
#include "index/common/format_version.h"
#include "index/simd/scratch_space.h"

namespace kestrel::hot {

// Writes `rows` to `path`, replacing any file there, and syncs the file but not its directory.
// The rows may be in any order and may be empty; their positions must be distinct. Blocks, and
// uses about `thread_count` threads. `version` is the current or the previous one. After an error
// the caller removes the incomplete file.
//
// Each stage releases its input as it reads it. If `scratch` uses files and holds `rows`, only the
// 8-bit codes and later the graph are in memory, within index::kBuildBytesPerRow. Otherwise the
// peak is within index::kInMemoryHotBuildBytesPerRow.
Status build_snapshot(std::pmr::vector<ImageRow> rows, const Path& path, std::size_t thread_count,
                      const simd::ScratchSpace& scratch,
                      std::uint32_t version = index::kFormatVersion[Tier::kHot]);

inline Status build_snapshot(std::span<const ImageRow> rows, const Path& path,
                             std::size_t thread_count, const Path& scratch_directory = {},
                             std::uint32_t version = index::kFormatVersion[Tier::kHot]) {
  simd::ScratchSpace scratch(scratch_directory);
  return build_snapshot({rows.begin(), rows.end(), &scratch}, path, thread_count, scratch, version);
}

}  // namespace kestrel::hot
