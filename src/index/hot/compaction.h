// Copies a hot index without its handed-off and masked rows, while it is searched and updated.
//
// The copy keeps the groups, the node order and the edges of the source, so it costs a pass over
// the memory and a repair around the removed nodes, instead of a build.
#pragma once

#include <stop_token>
#include <vector>

#include "index/hot/hot_index.h"
#include "index/hot/row_table.h"

namespace kestrel::hot {

// The rows that a compaction keeps, and their listing state.
struct RowSelection {
  RowRange range;
  std::vector<bool> are_kept;  // Both are indexed from range.begin.
  std::vector<bool> are_delisted;
  // The rows through the read position that are not kept.
  std::uint64_t removed_count = 0;
};

struct RemovableRows {
  std::uint64_t total_count = 0;  // Of the index.
  std::uint64_t handed_off_count = 0;
  std::uint64_t masked_count = 0;  // Handed-off rows included.
};

// Reads only a few rows.
RemovableRows count_removable_rows(const HotIndex& index, index::ReadView view);

// Selects the unmasked rows of `view`. Like any read, the result is valid only if the read position
// has not expired on return.
RowSelection select_rows(const HotIndex& index, index::ReadView view);

// Returns an index as of the selection's read position. It may have pending rows.
// Fails only with kCancelled.
Result<std::unique_ptr<HotIndex>> compact_index(const HotIndex& index,
                                                const RowSelection& selection,
                                                const std::stop_token& stop_token = {});

}  // namespace kestrel::hot
