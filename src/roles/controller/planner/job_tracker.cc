#include "roles/controller/planner/job_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "cluster/manifest/task_factory.h"
#include "roles/controller/planner/capacity.h"
#include "roles/controller/planner/job_commit.h"

namespace kestrel::planner {
namespace {

// A node starts another swap only while it holds fewer rows than this twice.
constexpr std::uint64_t kMaxConcurrentSwapRows = 250'000;
constexpr TimeMs kMinLoadTimeoutMs = 15'000;
constexpr std::uint64_t kMinLoadedRowsPerMs = 25;

Tier get_tier(const pb::Task& task) { return task.build().is_hot() ? Tier::kHot : Tier::kCold; }

bool is_output(const pb::Task& task, const pb::Partition& partition) {
  return task.has_build() && manifest::find_by_id(task.result().partitions(), partition.id());
}

bool is_staged(const pb::Job& job, const pb::Task& task) {
  return std::ranges::any_of(manifest::get_staged_layout(job, get_tier(task)).partitions(),
                             [&](const pb::Partition& partition) {
                               return !partition.segments().empty() && is_output(task, partition);
                             });
}

// Omits the committed segment that a handoff keeps. If that one is corrupt, it can be rebuilt only
// after the handoff, so the handoff must not wait for it.
pb::Partition select_new_segment(pb::Partition staged) {
  staged.mutable_segments()->DeleteSubrange(0, staged.segments_size() - 1);
  return staged;
}

// Skewed rows can send one partition more than a builder can build. The handoff then shuffles half
// of its range instead, and the queued request covers the rest.
void shorten_oversized_handoff(const ClusterView& view, const pb::Manifest& manifest,
                               pb::Job& job) {
  if (job.kind() != pb::JOB_KIND_HANDOFF) return;
  pb::Task& task = *job.mutable_tasks(0);
  const std::uint64_t limit_rows =
      std::max(get_build_limit_rows(view, manifest), manifest.partition_max_rows());
  if (std::ranges::none_of(task.result().partitions(), [&](const pb::Partition& shuffled) {
        return manifest::count_built_rows(shuffled) > limit_rows;
      })) {
    return;
  }
  task.mutable_shuffle()->mutable_request()->set_max_position(
      std::midpoint(task.result().watermark(), task.after_position()));
  task.clear_result();
}

void add_build_tasks(const pb::Manifest& manifest, pb::Job& job) {
  if (job.import_plan().are_files_written() && job.tasks().empty()) {
    // Hot snapshots come last, so that they have the fewest live uploads to replay.
    for (const Tier tier : {Tier::kCold, Tier::kHot}) {
      for (const auto& partition : manifest::get_staged_layout(job, tier).partitions()) {
        *job.add_tasks() = manifest::make_import_task(manifest, job, tier, partition.id());
      }
    }
  }
  if (job.kind() == pb::JOB_KIND_HANDOFF && job.tasks(0).has_result()) {
    pb::TaskResult& shuffle = *job.mutable_tasks(0)->mutable_result();
    for (const auto& shuffled : shuffle.partitions()) {
      *job.add_tasks() = manifest::make_handoff_build_task(
          *manifest::find_by_id(manifest.cold().partitions(), shuffled.id()), shuffled.segments(0));
    }
    shuffle.clear_partitions();
    job.mutable_tasks(0)->clear_row_sets();
  }
}

// Counts the rows of staged and retired segments on each node.
std::map<std::string, std::uint64_t> count_swap_rows(const ClusterView& view,
                                                     const pb::Manifest& manifest) {
  absl::flat_hash_set<SegmentId> segment_ids;
  for (const pb::Partition* partition : manifest::list_partitions(manifest)) {
    for (const auto& segment : partition->segments()) segment_ids.insert(segment.id());
  }
  std::map<std::string, std::uint64_t> row_counts;
  for (const pb::Job& job : manifest.jobs()) {
    for (const pb::Partition* partition : manifest::list_staged_partitions(job)) {
      for (const auto& segment : partition->segments()) {
        if (!segment_ids.insert(segment.id()).second) continue;
        for (const auto& name : partition->replicas()) row_counts[name] += segment.row_count();
      }
    }
  }
  for (const auto& node : manifest.nodes()) {
    const pb::NodeStatus* status = view.nodes.find_status(node.name());
    if (status == nullptr || !view.nodes.is_responsive(node.name())) continue;
    for (const auto& segment : status->segments()) {
      if (!segment_ids.contains(segment.segment_id()))
        row_counts[node.name()] += segment.row_count();
    }
  }
  return row_counts;
}

void stage_rewrite(const ClusterView& view, const pb::Manifest& manifest, pb::Task& task,
                   pb::TierLayout& staged) {
  const pb::TierLayout& committed = manifest::get_layout(manifest, get_tier(task));
  const pb::Partition& parent =
      *manifest::find_by_id(committed.partitions(), task.build().partition_id());
  auto swap_row_counts = count_swap_rows(view, manifest);
  for (const auto& name : parent.replicas()) {
    if (swap_row_counts[name] >= kMaxConcurrentSwapRows) return;
  }
  *staged.mutable_partitions() = task.result().partitions();
  for (auto& partition : *staged.mutable_partitions()) {
    *partition.mutable_replicas() = parent.replicas();
  }
  if (task.result().has_routing_node()) {
    *staged.mutable_routing() = committed.routing();
    *staged.mutable_routing()->add_nodes() = task.result().routing_node();
    task.mutable_result()->clear_routing_node();
  }
}

void stage_output(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job,
                  pb::Task& task) {
  pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, get_tier(task));
  const pb::Partition& output = task.result().partitions(0);
  if (job.kind() == pb::JOB_KIND_IMPORT) {
    *manifest::find_by_id(*staged.mutable_partitions(), output.id())->mutable_segments() =
        output.segments();
  } else if (job.kind() == pb::JOB_KIND_HANDOFF) {
    pb::Partition& partition = *staged.add_partitions() =
        *manifest::find_by_id(manifest.cold().partitions(), output.id());
    manifest::erase_matching(*partition.mutable_segments(), [&](const pb::Segment& segment) {
      return segment.through_position() > task.after_position();
    });
    *partition.add_segments() = output.segments(0);
  } else {
    stage_rewrite(view, manifest, task, staged);
  }
}

// Runs a task again if a node found its output corrupt.
void discard_corrupt_output(const ClusterView& view, pb::Job& job, pb::Task& task) {
  pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, get_tier(task));
  if (std::ranges::none_of(staged.partitions(), [&](const pb::Partition& partition) {
        return is_output(task, partition) &&
               view.nodes.has_corrupt_object(select_new_segment(partition));
      })) {
    return;
  }
  if (job.kind() == pb::JOB_KIND_IMPORT) {
    manifest::find_by_id(*staged.mutable_partitions(), task.build().partition_id())
        ->clear_segments();
  } else {
    manifest::erase_matching(*staged.mutable_partitions(),
                             [&](const auto& partition) { return is_output(task, partition); });
    staged.clear_routing();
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
  return std::ranges::any_of(job.staged_hot().partitions(), [&](const pb::Partition& partition) {
    return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
      return view.nodes.is_out_of_memory(name);
    });
  });
}

}  // namespace

bool JobTracker::is_ready_to_commit(const ClusterView& view, const pb::Job& job) {
  if (job.tasks().empty() || !std::ranges::all_of(job.tasks(), [&](const pb::Task& task) {
        return task.has_shuffle() ? task.has_result() : is_staged(job, task);
      })) {
    return false;
  }
  bool is_any_replica_loading = false;
  std::uint64_t row_count = 0;
  for (const pb::Partition* partition : manifest::list_staged_partitions(job)) {
    const pb::Partition output = select_new_segment(*partition);
    bool is_available = false;
    for (const auto& name : output.replicas()) {
      const bool is_ready = view.nodes.is_partition_ready(name, output);
      is_available |= is_ready;
      is_any_replica_loading |= !is_ready && view.nodes.is_responsive(name);
    }
    if (!is_available) {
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
  std::vector<std::uint64_t> job_ids;
  for (const pb::Job& job : manifest.jobs()) job_ids.push_back(job.id());
  for (const std::uint64_t job_id : job_ids) {
    pb::Job* job = manifest::find_by_id(*manifest.mutable_jobs(), job_id);
    if (job == nullptr) continue;
    shorten_oversized_handoff(view, manifest, *job);
    add_build_tasks(manifest, *job);
    for (pb::Task& task : *job->mutable_tasks()) {
      if (!task.has_build() || !task.has_result()) continue;
      if (is_staged(*job, task)) {
        discard_corrupt_output(view, *job, task);
      } else {
        stage_output(view, manifest, *job, task);
      }
    }
    if (is_ready_to_commit(view, *job)) commit_job(job_id, manifest);
  }
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    return is_blocking_eviction(view, manifest, job);
  });
  std::erase_if(available_times_ms_, [&](const auto& entry) {
    return manifest::find_by_id(manifest.jobs(), entry.first) == nullptr;
  });
}

}  // namespace kestrel::planner
