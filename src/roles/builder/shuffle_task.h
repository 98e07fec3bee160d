#pragma once

#include "roles/builder/task_context.h"

namespace kestrel::builder {

// A shuffle buffers at most the memory budget divided by this.
inline constexpr std::uint64_t kShuffleMemoryDivisor = 4;

// Executes a pb::ShuffleSpec in one pass and bounded memory. If the request selects no position,
// the result has no partitions and the watermark stays at task.after_position.
Result<pb::TaskResult> run_shuffle_task(TaskContext context);

}  // namespace kestrel::builder
