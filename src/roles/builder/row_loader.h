#pragma once

#include "roles/builder/task_context.h"

namespace kestrel::builder {

using RowFilter = std::function<bool(const ImageRow&)>;

// Returns kResourceExhausted if `required_bytes` exceed the task's budget.
Status check_memory(const TaskContext& context, std::uint64_t required_bytes);

// The last position whose rows a build task includes.
LogPosition get_through_position(const TaskContext& context);

// Returns the rows of a build task's partition that pass `filter`, as of context.state.position.
Result<std::vector<ImageRow>> load_rows(const TaskContext& context, const RowFilter& filter);

}  // namespace kestrel::builder
