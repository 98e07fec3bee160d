#pragma once

#include "builder/task_context.h"

namespace kestrel::builder {

// Executes a task from the log and the object store alone. If a row file is corrupt or missing, it
// reads those rows from the log instead, unless they came from a bulk import.
Result<pb::TaskResult> run_task(const TaskContext& context);

}  // namespace kestrel::builder
