#include "cluster/manifest/job_phase.h"

#include <algorithm>

namespace kestrel::manifest {

JobPhase get_job_phase(const pb::Job& job) {
  if (job.tasks().empty()) return JobPhase::kWritingFiles;
  const auto is_shuffling = [](const pb::Task& task) {
    // The controller removes a shuffle's partitions when it turns them into build tasks.
    return task.has_shuffle() && (!task.has_result() || !task.result().partitions().empty() ||
                                  task.shuffle().skips_log());
  };
  if (std::ranges::any_of(job.tasks(), is_shuffling)) return JobPhase::kShuffling;
  return std::ranges::all_of(job.tasks(), &pb::Task::has_result) ? JobPhase::kLoading
                                                                 : JobPhase::kBuilding;
}

}  // namespace kestrel::manifest
