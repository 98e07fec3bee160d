// Assigns tasks to builders. An attempt belongs to one process start of one builder, and has its
// own object keys and segment IDs, so two attempts never write the same object. Not thread-safe.
#pragma once

#include <map>
#include <tuple>

#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// A builder that is silent for this long loses its tasks, if another builder can take them.
inline constexpr TimeMs kBuilderTimeoutMs = 10'000;

class TaskAssigner {
 public:
  void assign_tasks(const ClusterView& view, pb::Manifest& manifest);

 private:
  // Delays every retry after the first exponentially.
  bool is_backing_off(const ClusterView& view, const pb::Job& job, int task_index);

  // True if the builder has had a store error for kBuilderTimeoutMs while another one had none.
  bool lacks_store(const ClusterView& view, const std::string& builder_name) const;
  std::vector<const pb::NodeStatus*> list_usable_builders(const ClusterView& view,
                                                          const pb::Manifest& manifest);
  // Records the age of the task's attempt. True if its builder has lacked the store for longer than
  // the attempt ran before, and than a timeout that doubles with each such cancellation.
  bool expire_stalled_attempt(const ClusterView& view, const pb::Job& job, int task_index);

  struct AttemptTimer {
    std::uint64_t attempt_id = 0;
    TimeMs start_time_ms = 0;
    TimeMs progress_time_ms = 0;  // When the builder last had no store error.
    TimeMs store_timeout_ms = kBuilderTimeoutMs;
  };

  std::map<std::tuple<std::uint64_t, int>, AttemptTimer> attempt_timers_;  // By job and task index.
  std::map<std::string, TimeMs> store_error_times_ms_;  // When each such error began.
  // The observed time of each failure, by job ID, task index and failure count.
  std::map<std::tuple<std::uint64_t, int, std::uint32_t>, TimeMs> failure_times_ms_;
};

}  // namespace kestrel::planner
