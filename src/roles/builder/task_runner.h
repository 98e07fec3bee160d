#pragma once

#include "roles/builder/task_context.h"

namespace kestrel::builder {

// Executes a task from the log and the object store alone. If a row file is corrupt or missing, it
// reads those rows from the log instead, or from an index file if they were bulk-imported.
Result<pb::TaskResult> run_task(const TaskContext& context);

}  // namespace kestrel::builder
