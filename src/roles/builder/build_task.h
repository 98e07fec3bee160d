#pragma once

#include "roles/builder/task_context.h"

namespace kestrel::builder {

// Executes a pb::BuildSpec. Returns kResourceExhausted if it would exceed the memory budget.
Result<pb::TaskResult> run_build_task(const TaskContext& context);

}  // namespace kestrel::builder
