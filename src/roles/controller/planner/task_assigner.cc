#include "roles/controller/planner/task_assigner.h"

#include "base/version.h"
#include "cluster/manifest/tasks.h"
#include "roles/controller/planner/capacity.h"
#include "roles/controller/planner/job_policy.h"

namespace kestrel::planner {
namespace {

// A builder transfers one task's files while it computes the other. It runs small tasks in parallel
// and reports their results in batches, so they queue deeper. Rewrites queue less deep, because a
// handoff waits for those that are assigned.
constexpr std::size_t kMaxLargeTaskCount = 2;
constexpr std::size_t kMaxSmallTaskCount = 256;
constexpr std::uint64_t kMaxQueuedRewriteRows = 500'000;
constexpr std::uint64_t kMaxQueuedHandoffRows = 4'000'000;
constexpr TimeMs kMinBackoffMs = 125;
constexpr std::uint32_t kMaxBackoffDoublings = 7;
// As long as a builder retries a request.
constexpr TimeMs kMaxStoreTimeoutMs = 1'800'000;

struct BuilderQueue {
  const pb::NodeStatus* status = nullptr;
  std::size_t task_count = 0;
  std::uint64_t row_count = 0;

  void add_task(const pb::Task& task) {
    ++task_count;
    row_count += task.estimated_row_count();
  }
  bool has_capacity_for(const pb::Job& job, const pb::Task& task) const {
    const std::uint64_t max_row_count =
        job.kind() == pb::JOB_KIND_HANDOFF ? kMaxQueuedHandoffRows : kMaxQueuedRewriteRows;
    return task_count < kMaxLargeTaskCount ||
           (task_count < kMaxSmallTaskCount &&
            row_count + task.estimated_row_count() <= max_row_count);
  }
};

using BuilderQueues = std::map<std::string, BuilderQueue>;

bool has_builder_restarted(const ClusterView& view, const pb::Task& task) {
  const pb::NodeStatus* status = view.nodes.find_status(task.builder());
  return status != nullptr && status->incarnation() != task.builder_incarnation();
}

bool is_builder_silent(const ClusterView& view, const pb::Task& task) {
  return view.nodes.get_silence_ms(task.builder()) >= kBuilderTimeoutMs ||
         view.is_node_dead(task.builder());
}

bool has_attempt(const pb::Manifest& manifest, const std::string& builder_name) {
  return std::ranges::any_of(manifest.jobs(), [&](const pb::Job& job) {
    return std::ranges::any_of(job.tasks(), [&](const pb::Task& task) {
      return task.attempt_id() != 0 && task.builder() == builder_name;
    });
  });
}

BuilderQueue* select_builder(BuilderQueues& queues, const pb::Job& job, const pb::Task& task) {
  const auto get_limit_rows = [&](const BuilderQueue& queue) {
    return get_builder_limit_rows(*queue.status, manifest::get_tier(task.build()));
  };
  std::uint64_t max_limit_rows = 0;
  for (const auto& [name, queue] : queues) {
    max_limit_rows = std::max(max_limit_rows, get_limit_rows(queue));
  }
  // A shuffle streams its rows. A split builds its children one at a time, so it may fit the
  // largest builder even if the whole partition does not.
  const std::uint64_t required_rows =
      task.has_shuffle() ? 0 : std::min(task.estimated_row_count(), max_limit_rows);
  std::vector<BuilderQueue*> candidates;
  for (auto& [name, queue] : queues) {
    if (get_limit_rows(queue) >= required_rows) candidates.push_back(&queue);
  }
  if (candidates.empty()) return nullptr;
  if (task.failure_count() > 0) {
    // Retries visit the builders in turn: one that fails every task always has the shortest queue.
    const auto next = std::ranges::find_if(
        candidates, [&](const auto* queue) { return queue->status->name() > task.builder(); });
    candidates = {next == candidates.end() ? candidates.front() : *next};
  }
  std::erase_if(candidates, [&](const auto* queue) { return !queue->has_capacity_for(job, task); });
  if (candidates.empty()) return nullptr;
  return *std::ranges::min_element(candidates, {}, [](const BuilderQueue* queue) {
    return std::tuple(queue->row_count, queue->task_count, !queue->status->store_error().empty());
  });
}

void start_attempt(const pb::NodeStatus& builder, pb::Task& task, pb::Manifest& manifest) {
  task.set_attempt_id(manifest::allocate_ids(manifest));
  task.set_builder(builder.name());
  task.set_builder_incarnation(builder.incarnation());
  if (!task.has_build()) return;
  pb::BuildSpec& spec = *task.mutable_build();
  spec.set_first_segment_id(
      manifest::allocate_ids(manifest, manifest::get_max_segment_count(spec)));
  spec.set_first_child_id(manifest::allocate_ids(manifest, spec.max_child_count()));
}

// A requested handoff, and the cold rewrites that it waits for, precede the queued hot snapshots,
// which then also evict its rows. Otherwise the oldest job is first.
std::vector<pb::Job*> list_jobs_by_priority(pb::Manifest& manifest) {
  std::vector<pb::Job*> jobs;
  for (pb::Job& job : *manifest.mutable_jobs()) jobs.push_back(&job);
  if (!manifest.handoff_requests().empty() && !manifest.has_pending_import()) {
    std::stable_partition(jobs.begin(), jobs.end(), [](const pb::Job* job) {
      return job->kind() == pb::JOB_KIND_HANDOFF || is_cold_rewrite(*job);
    });
  }
  return jobs;
}

}  // namespace

bool TaskAssigner::is_backing_off(const ClusterView& view, const pb::Job& job, int task_index) {
  const std::uint32_t failure_count = job.tasks(task_index).failure_count();
  if (failure_count <= 1) return false;
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  failure_times_ms_.erase({job.id(), task_index, failure_count - 1});
  const TimeMs failure_time_ms =
      failure_times_ms_.try_emplace({job.id(), task_index, failure_count}, now_ms).first->second;
  return now_ms <
         failure_time_ms + (kMinBackoffMs << std::min(failure_count, kMaxBackoffDoublings));
}

std::vector<const pb::NodeStatus*> TaskAssigner::list_usable_builders(
    const ClusterView& view, const pb::Manifest& manifest) {
  auto builders = view.nodes.list_nodes("builder", kUnresponsiveTimeoutMs);
  std::erase_if(builders, [&](const pb::NodeStatus* node) {
    // A builder of an earlier release could misread a task.
    return node->feature_level() < kFeatureLevel ||
           manifest::contains_name(manifest.draining_nodes(), node->name());
  });
  auto error_times_ms = std::exchange(store_error_times_ms_, {});
  const auto can_use_store = [](const pb::NodeStatus* node) { return node->store_error().empty(); };
  if (std::ranges::none_of(builders, can_use_store)) return builders;
  for (const auto* node : view.nodes.list_nodes("builder", kBuilderTimeoutMs)) {
    // An idle builder gets another task, because only a successful operation clears its error.
    if (can_use_store(node) || !has_attempt(manifest, node->name())) continue;
    store_error_times_ms_.insert(
        *error_times_ms.try_emplace(node->name(), view.nodes.get_observed_time_ms()).first);
  }
  std::erase_if(builders, [&](const auto* node) { return lacks_store(view, node->name()); });
  return builders;
}

bool TaskAssigner::lacks_store(const ClusterView& view, const std::string& builder_name) const {
  const auto error = store_error_times_ms_.find(builder_name);
  return error != store_error_times_ms_.end() &&
         view.nodes.get_observed_time_ms() - error->second >= kBuilderTimeoutMs;
}

bool TaskAssigner::expire_stalled_attempt(const ClusterView& view, const pb::Job& job,
                                          int task_index) {
  const pb::Task& task = job.tasks(task_index);
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  AttemptTimer& timer = attempt_timers_[{job.id(), task_index}];
  if (std::exchange(timer.attempt_id, task.attempt_id()) != task.attempt_id())
    timer.start_time_ms = timer.progress_time_ms = now_ms;
  const pb::NodeStatus* builder = view.nodes.find_status(task.builder());
  if (builder != nullptr && builder->store_error().empty()) timer.progress_time_ms = now_ms;
  const TimeMs timeout_ms = std::clamp(timer.progress_time_ms - timer.start_time_ms,
                                       timer.store_timeout_ms, kMaxStoreTimeoutMs);
  if (!lacks_store(view, task.builder()) || now_ms - timer.progress_time_ms < timeout_ms)
    return false;
  timer.store_timeout_ms = std::min(2 * timeout_ms, kMaxStoreTimeoutMs);
  return true;
}

void TaskAssigner::assign_tasks(const ClusterView& view, pb::Manifest& manifest) {
  BuilderQueues queues;
  for (const auto* node : list_usable_builders(view, manifest)) queues[node->name()].status = node;
  for (pb::Job& job : *manifest.mutable_jobs()) {
    for (int index = 0; index < job.tasks_size(); ++index) {
      pb::Task& task = *job.mutable_tasks(index);
      if (task.attempt_id() == 0) continue;
      if (has_builder_restarted(view, task)) {
        // The task may be the cause, for example by exhausting the builder's memory.
        manifest::fail_attempt(manifest, task.attempt_id(),
                               absl::AbortedError("the builder restarted"))
            .IgnoreError();
      } else if (!queues.empty() &&
                 (is_builder_silent(view, task) || expire_stalled_attempt(view, job, index))) {
        task.clear_attempt_id();
      } else if (const auto queue = queues.find(task.builder()); queue != queues.end()) {
        queue->second.add_task(task);
      }
    }
  }
  const PerTier<bool> has_outdated_node = {
      find_outdated_node(view, manifest, Tier::kHot) != nullptr,
      find_outdated_node(view, manifest, Tier::kCold) != nullptr};
  for (pb::Job* next_job : list_jobs_by_priority(manifest)) {
    pb::Job& job = *next_job;
    for (int index = 0; index < job.tasks_size(); ++index) {
      pb::Task& task = *job.mutable_tasks(index);
      if (task.attempt_id() != 0 || task.has_result() || is_backing_off(view, job, index)) continue;
      if (task.has_build() && has_outdated_node[manifest::get_tier(task.build())]) continue;
      if (BuilderQueue* queue = select_builder(queues, job, task)) {
        if (job.partition_id() != 0) refresh_rewrite_task(view, manifest, job);
        start_attempt(*queue->status, task, manifest);
        queue->add_task(task);
      }
    }
  }
  const auto has_job_ended = [&](const auto& entry) {
    return manifest::find_by_id(manifest.jobs(), std::get<0>(entry.first)) == nullptr;
  };
  std::erase_if(failure_times_ms_, has_job_ended);
  std::erase_if(attempt_timers_, has_job_ended);
}

}  // namespace kestrel::planner
