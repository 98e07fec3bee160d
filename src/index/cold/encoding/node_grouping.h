// Chooses the rows that may share a node. See node_table.h.
#pragma once

#include "index/cold/encoding/row_layout.h"

namespace kestrel::cold {

// Returns, for each graph row, the row count of the node that starts at it, or 0. The rows of a
// node have the same product, owner and RowTag::has_older_copy.
std::vector<std::uint8_t> group_rows(const RowLayout& layout, std::span<const RowTag> tags,
                                     std::size_t thread_count);

}  // namespace kestrel::cold
