#include "roles/controller/planner/handoff_shuffle.h"

#include <map>
#include <numeric>

#include "cluster/manifest/reservation.h"
#include "cluster/manifest/task_factory.h"
#include "roles/controller/planner/capacity.h"

namespace kestrel::planner {
namespace {

// Each task adds a row set to every build, so a task gets at least this fraction of the partition
// limit, or kMaxRowsPerTask rows.
constexpr std::uint64_t kMaxRowsPerTask = 500'000;
constexpr std::uint64_t kTasksPerPartitionLimit = 32;
constexpr std::uint32_t kMaxDividedFailureCount = 2;

// Returns one segment per cold partition that has rows in the range, with every task's row sets.
pb::TaskResult merge_results(const pb::Job& job) {
  pb::TaskResult merged;
  merged.set_watermark(UINT64_MAX);
  for (const pb::Task& task : job.tasks()) {
    merged.set_watermark(std::min(merged.watermark(), task.result().watermark()));
    merged.set_watermark_time_ms(
        std::max(merged.watermark_time_ms(), task.result().watermark_time_ms()));
    merged.set_earlier_uploads_time_ms(
        std::max(merged.earlier_uploads_time_ms(), task.result().earlier_uploads_time_ms()));
  }
  if (merged.watermark() == job.tasks(0).after_position()) return merged;
  std::map<PartitionId, pb::Segment*> segments;
  for (const pb::Task& task : job.tasks()) {
    for (const pb::Partition& shuffled : task.result().partitions()) {
      pb::Segment*& segment = segments[shuffled.id()];
      if (segment == nullptr) {
        pb::Partition& partition = *merged.add_partitions();
        partition.set_id(shuffled.id());
        segment = partition.add_segments();
        segment->set_through_position(merged.watermark());
      }
      segment->set_row_count(segment->row_count() + shuffled.segments(0).row_count());
      segment->mutable_row_sets()->MergeFrom(shuffled.segments(0).row_sets());
    }
  }
  return merged;
}

// Skewed rows can send one partition more than a builder can build.
bool is_oversized(const ClusterView& view, const pb::Manifest& manifest,
                  const pb::TaskResult& shuffle) {
  const std::uint64_t limit_rows =
      std::max(get_build_limit_rows(view, manifest, Tier::kCold),
               manifest::get_partition_max_rows(manifest, Tier::kCold));
  return std::ranges::any_of(shuffle.partitions(), [&](const pb::Partition& shuffled) {
    return manifest::count_built_rows(shuffled) > limit_rows;
  });
}

}  // namespace

void plan_shuffle(const ClusterView& view, const pb::Manifest& manifest,
                  const pb::HandoffRequest& request, pb::Job& job) {
  const pb::Task task = manifest::make_shuffle_task(manifest, request);
  const std::uint64_t task_count = std::min<std::uint64_t>(
      task.estimated_row_count() * kTasksPerPartitionLimit /
          std::min(manifest.partition_max_rows(), kMaxRowsPerTask * kTasksPerPartitionLimit),
      view.nodes.list_nodes("builder", kUnresponsiveTimeoutMs).size());
  const std::vector<pb::Task> tasks = manifest::divide_shuffle_task(task, task_count);
  job.mutable_tasks()->Assign(tasks.begin(), tasks.end());
}

void advance_shuffle(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job) {
  pb::HandoffRequest request = job.tasks(0).shuffle().request();
  // Only an undivided shuffle can replace damaged row files.
  if (std::ranges::any_of(job.tasks(), [](const pb::Task& task) {
        return task.shuffle().skips_log() && task.failure_count() >= kMaxDividedFailureCount;
      })) {
    job.clear_tasks();
    *job.add_tasks() = manifest::make_shuffle_task(manifest, request);
  }
  if (!std::ranges::all_of(job.tasks(), &pb::Task::has_result)) return;
  pb::TaskResult shuffle = merge_results(job);
  if (is_oversized(view, manifest, shuffle)) {
    // The queued request covers the rest.
    request.set_max_position(std::midpoint(
        shuffle.watermark(), manifest::skip_unused_positions(manifest, manifest.watermark())));
    return plan_shuffle(view, manifest, request, job);
  }
  job.mutable_tasks()->DeleteSubrange(1, job.tasks_size() - 1);
  for (const pb::Partition& shuffled : shuffle.partitions()) {
    *job.add_tasks() = manifest::make_handoff_build_task(
        *manifest::find_by_id(manifest.cold().partitions(), shuffled.id()), shuffled.segments(0));
  }
  shuffle.clear_partitions();
  pb::Task& task = *job.mutable_tasks(0);
  *task.mutable_result() = std::move(shuffle);
  task.mutable_shuffle()->clear_skips_log();
  task.clear_row_sets();
}

}  // namespace kestrel::planner
