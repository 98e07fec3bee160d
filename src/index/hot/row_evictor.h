// Removes handed-off and deleted rows from a hot index in place, while it is searched and updated.
//
// Rows keep their indexes. The handed-off ones are a prefix of the row arrays, whose pages return
// to the kernel. A deleted row is only flagged, and keeps its fields until that prefix includes it.
// A node is removed once all of its rows are, and later uploads reuse its slot and its group.
//
// Each step first makes something unreachable, then waits for the readers that began earlier, and
// only then frees it. The writer and the linkers count as readers.
#pragma once

#include <stop_token>
#include <vector>

#include "index/hot/index_data.h"

namespace kestrel::hot {

// Removes the rows through `after_position`, and the masked rows whose mask has left the history.
// Returns false if it was stopped. The index then stays usable, but must not be evicted from again.
// Calls must not overlap. `link_pending_nodes` must link the nodes that are pending when it starts.
[[nodiscard]] bool evict_rows(IndexData& data, LogPosition after_position,
                              absl::FunctionRef<void()> link_pending_nodes,
                              std::size_t thread_count, const std::stop_token& stop_token);

}  // namespace kestrel::hot
