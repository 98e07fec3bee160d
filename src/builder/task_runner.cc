#include "builder/task_runner.h"

#include <spdlog/spdlog.h>

#include "builder/build_task.h"
#include "builder/shuffle_task.h"

namespace kestrel::builder {

Result<pb::TaskResult> run_task(const TaskContext& context) {
  const auto run = context.task.has_shuffle() ? run_shuffle_task : run_build_task;
  Result<pb::TaskResult> result = run(context);
  const LogPosition log_after_position =
      std::max(context.task.after_position(), context.state.manifest->imported_through_position());
  if (!absl::IsDataLoss(result.status()) || context.task.build().keeps_row_sets() ||
      log_after_position >= context.task.log_after_position()) {
    return result;
  }
  spdlog::warn("reading rows from the log after position={}: {}", log_after_position,
               get_message(result.status()));
  TaskContext fallback = context;
  fallback.task.set_log_after_position(log_after_position);
  if (log_after_position == context.task.after_position()) fallback.task.clear_row_sets();
  return run(fallback);
}

}  // namespace kestrel::builder
