#include "roles/controller/planner/job_tracker.h"

#include "cluster/manifest/append.h"
#include "cluster/manifest/job_phase.h"
#include "cluster/manifest/task_factory.h"
#include "roles/controller/planner/blocked_jobs.h"
#include "roles/controller/planner/handoff_shuffle.h"
#include "roles/controller/planner/job_commit.h"
#include "roles/controller/planner/swap_admission.h"

namespace kestrel::planner {
namespace {

constexpr TimeMs kMinLoadTimeoutMs = 15'000;
constexpr std::uint64_t kMinLoadedRowsPerMs = 25;

Tier get_tier(const pb::Task& task) { return manifest::get_tier(task.build()); }

bool is_output(const pb::Task& task, const pb::Partition& partition) {
  return task.has_build() && manifest::find_by_id(task.result().partitions(), partition.id());
}

bool is_staged(const pb::Job& job, const pb::Task& task) {
  return std::ranges::any_of(manifest::get_staged_layout(job, get_tier(task)).partitions(),
                             [&](const pb::Partition& partition) {
                               return !partition.segments().empty() && is_output(task, partition);
                             });
}

void add_import_tasks(const pb::Manifest& manifest, pb::Job& job) {
  if (manifest::is_append(job)) {
    for (pb::Task& task : manifest::make_append_tasks(manifest, job))
      *job.add_tasks() = std::move(task);
  } else {
    for (const Tier tier : {Tier::kCold, Tier::kHot}) {
      for (const auto& partition : manifest::get_staged_layout(job, tier).partitions())
        *job.add_tasks() = manifest::make_import_task(manifest, job, tier, partition.id());
    }
  }
  // The longest task starts first, so that the others run beside it.
  std::ranges::stable_sort(*job.mutable_tasks(), std::greater(), &pb::Task::estimated_row_count);
}

// A hot partition is one snapshot, and uploads can make it outgrow the import's plan.
void allow_import_splits(pb::Job& job) {
  for (pb::Task& task : *job.mutable_tasks()) {
    // An attempt has IDs only for the children that were allowed at its start.
    if (task.build().is_hot() && task.has_exceeded_memory() && task.attempt_id() == 0)
      task.mutable_build()->set_max_child_count(manifest::kMaxSplitChildCount);
  }
}

void stage_import_output(pb::Task& task, pb::TierLayout& staged) {
  const PartitionId id = task.build().partition_id();
  pb::Partition& planned = *manifest::find_by_id(*staged.mutable_partitions(), id);
  if (!task.result().has_routing_node()) {
    *planned.mutable_segments() = task.result().partitions(0).segments();
    return;
  }
  // The children have no replicas until placement assigns them.
  manifest::erase_matching(*staged.mutable_partitions(),
                           [&](const pb::Partition& partition) { return partition.id() == id; });
  staged.mutable_partitions()->MergeFrom(task.result().partitions());
  *staged.mutable_routing()->add_nodes() = task.result().routing_node();
  task.mutable_result()->clear_routing_node();
}

void unstage_import_output(const pb::Task& task, pb::TierLayout& staged) {
  const PartitionId id = task.build().partition_id();
  if (pb::Partition* planned = manifest::find_by_id(*staged.mutable_partitions(), id))
    return planned->clear_segments();
  manifest::erase_matching(*staged.mutable_partitions(),
                           [&](const auto& partition) { return is_output(task, partition); });
  manifest::erase_matching(*staged.mutable_routing()->mutable_nodes(),
                           [&](const pb::RoutingNode& node) { return node.id() == id; });
  staged.add_partitions()->set_id(id);
}

void stage_rewrite(const SwapAdmission& admission, const pb::Manifest& manifest, const pb::Job& job,
                   pb::Task& task, pb::TierLayout& staged) {
  const pb::TierLayout& committed = manifest::get_layout(manifest, get_tier(task));
  const pb::Partition& parent =
      *manifest::find_by_id(committed.partitions(), manifest::get_source_partition_id(job));
  if (!admission.admit_rewrite(parent)) return;
  *staged.mutable_partitions() = task.result().partitions();
  for (auto& partition : *staged.mutable_partitions()) {
    *partition.mutable_replicas() = parent.replicas();
    *partition.mutable_pending_replicas() = parent.pending_replicas();
  }
  if (task.result().has_routing_node()) {
    *staged.mutable_routing() = committed.routing();
    *staged.mutable_routing()->add_nodes() = task.result().routing_node();
    task.mutable_result()->clear_routing_node();
  }
}

void stage_output(SwapAdmission& admission, const pb::Manifest& manifest, pb::Job& job,
                  pb::Task& task) {
  pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, get_tier(task));
  const pb::Partition& output = task.result().partitions(0);
  if (manifest::stages_layouts(job)) {
    stage_import_output(task, staged);
  } else if (manifest::extends_partitions(job)) {
    const auto& committed = *manifest::find_by_id(manifest.cold().partitions(), output.id());
    if (!admission.admit_handoff(committed, output)) return;
    if (manifest::is_append(job)) {
      *staged.add_partitions() = manifest::prepend_segments(committed, output);
      return;
    }
    pb::Partition& partition = *staged.add_partitions() = committed;
    manifest::erase_matching(*partition.mutable_segments(), [&](const pb::Segment& segment) {
      return segment.through_position() > task.after_position();
    });
    partition.mutable_segments()->MergeFrom(output.segments());
  } else {
    stage_rewrite(admission, manifest, job, task, staged);
  }
}

// Runs a task again if a node found its output corrupt.
void discard_corrupt_output(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job,
                            pb::Task& task) {
  pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, get_tier(task));
  if (std::ranges::none_of(staged.partitions(), [&](const pb::Partition& partition) {
        return is_output(task, partition) &&
               view.nodes.has_corrupt_object(select_new_segments(manifest, partition));
      })) {
    return;
  }
  if (manifest::stages_layouts(job)) {
    unstage_import_output(task, staged);
  } else {
    manifest::erase_matching(*staged.mutable_partitions(),
                             [&](const auto& partition) { return is_output(task, partition); });
    if (job.kind() != pb::JOB_KIND_JOIN) staged.clear_routing();
  }
  task.clear_result();
  task.set_failure_count(task.failure_count() + 1);
  task.set_last_error("the index file is missing or corrupt in the object store");
}

// A staged hot rewrite that predates a handoff still holds the handed-off rows. If it does not fit
// in memory, it blocks the snapshot that would free them.
bool is_blocking_eviction(const ClusterView& view, const pb::Manifest& manifest,
                          const pb::Job& job) {
  if (job.partition_id() == 0 || job.tasks(0).after_position() >= manifest.watermark()) {
    return false;
  }
  const auto is_out_of_memory = [&](const std::string& name) {
    return view.nodes.is_out_of_memory(name);
  };
  // A replica that has made room is about to finish the job.
  const pb::Partition* source =
      manifest::find_by_id(manifest.hot().partitions(), job.partition_id());
  if (source != nullptr && !source->unloaded_replicas().empty()) {
    return std::ranges::all_of(source->unloaded_replicas(), is_out_of_memory);
  }
  return std::ranges::any_of(job.staged_hot().partitions(), [&](const pb::Partition& partition) {
    return std::ranges::any_of(partition.replicas(), is_out_of_memory);
  });
}

}  // namespace

bool JobTracker::is_ready_to_commit(const ClusterView& view, const pb::Manifest& manifest,
                                    const pb::Job& job) {
  if (manifest::get_job_phase(job) != manifest::JobPhase::kLoading ||
      !std::ranges::all_of(job.tasks(), [&](const pb::Task& task) {
        return task.has_shuffle() || is_staged(job, task);
      })) {
    return false;
  }
  bool is_any_replica_loading = false;
  std::uint64_t row_count = 0;
  for (const pb::Partition* partition : manifest::list_staged_partitions(job)) {
    const pb::Partition output = select_new_segments(manifest, *partition);
    bool is_available = false;
    for (const auto& name : list_loading_nodes(view, output)) {
      const bool is_ready = view.nodes.is_partition_ready(name, output);
      is_available |= is_ready;
      // Such a replica gets the space when the commit retires what the job replaces.
      const bool is_blocked =
          !manifest::extends_partitions(job) && view.nodes.lacks_space_for(name, output);
      is_any_replica_loading |= !is_ready && !is_blocked && view.nodes.is_responsive(name);
    }
    if (!is_available && !needs_commit_to_load(view, manifest, job, output)) {
      available_times_ms_.erase(job.id());
      return false;
    }
    row_count += manifest::count_built_rows(output);
  }
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  const TimeMs waited_ms = now_ms - available_times_ms_.emplace(job.id(), now_ms).first->second;
  return !is_any_replica_loading ||
         waited_ms >= std::min<TimeMs>(kMinLoadTimeoutMs + row_count / kMinLoadedRowsPerMs,
                                       kMaxLoadTimeoutMs);
}

void JobTracker::advance_jobs(const ClusterView& view, pb::Manifest& manifest) {
  SwapAdmission admission(view, manifest);
  std::vector<std::uint64_t> job_ids;
  for (const pb::Job& job : manifest.jobs()) job_ids.push_back(job.id());
  for (const std::uint64_t job_id : job_ids) {
    pb::Job* job = manifest::find_by_id(*manifest.mutable_jobs(), job_id);
    if (job == nullptr) continue;
    const manifest::JobPhase phase = manifest::get_job_phase(*job);
    if (phase == manifest::JobPhase::kShuffling) advance_shuffle(view, manifest, *job);
    if (phase == manifest::JobPhase::kWritingFiles && job->import_plan().are_files_written()) {
      add_import_tasks(manifest, *job);
    }
    if (job->kind() == pb::JOB_KIND_IMPORT) allow_import_splits(*job);
    for (pb::Task& task : *job->mutable_tasks()) {
      if (!task.has_build() || !task.has_result()) continue;
      if (is_staged(*job, task)) {
        discard_corrupt_output(view, manifest, *job, task);
      } else {
        stage_output(admission, manifest, *job, task);
      }
    }
    if (is_ready_to_commit(view, manifest, *job)) commit_job(job_id, manifest);
  }
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    return is_blocking_eviction(view, manifest, job) ||
           (job.kind() == pb::JOB_KIND_HANDOFF &&
            std::ranges::any_of(job.tasks(), &pb::Task::needs_job_restart));
  });
  std::erase_if(available_times_ms_, [&](const auto& entry) {
    return manifest::find_by_id(manifest.jobs(), entry.first) == nullptr;
  });
}

}  // namespace kestrel::planner
