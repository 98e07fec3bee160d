// Reads the rows of a task from row files and the log.
#pragma once

#include <limits>

#include "cluster/row_file/row_set.h"
#include "roles/builder/task_context.h"

namespace kestrel::builder {

// Selects the rows in (task.after_position, max_position] that precede before_time_ms.
struct InputLimit {
  LogPosition max_position = 0;
  TimeMs before_time_ms = std::numeric_limits<TimeMs>::max();
};

struct InputEnd {
  // Every selected row is at or before this position, and every other row is after it.
  LogPosition position = 0;
  // Not before any selected row's time, and not after any later row's time.
  TimeMs time_ms = 0;
  // The latest time of the selected items that are pb::EarlierUploads, or 0.
  TimeMs earlier_uploads_time_ms = 0;
};

// Rows from the log belong to any partition; rows from row sets only to those of the task. Deletes,
// replacements and listing changes are not applied.
Result<InputEnd> read_task_input(const TaskContext& context, const InputLimit& limit,
                                 const row_file::RowVisitor& visit_stored_rows,
                                 const row_file::RowVisitor& visit_logged_rows);

// The rows of the task's input through `end_position` reflect every change at or before the
// returned position.
LogPosition get_input_reflected_position(const TaskContext& context, LogPosition end_position);

}  // namespace kestrel::builder
