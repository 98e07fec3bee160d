#include "cluster/manifest/task_factory.h"

#include "cluster/manifest/append.h"
#include "cluster/manifest/reservation.h"

namespace kestrel::manifest {
namespace {

// Each segment costs searches a few page reads, and merging it costs a handoff its rows. At this
// ratio, weekly handoffs leave two segments, and only much smaller ones leave a third.
constexpr std::uint64_t kMaxMergeRatio = 16;
constexpr std::uint64_t kMinKeptRowCount = 100'000;

void add_input_segment(const pb::Segment& segment, pb::Task& task) {
  task.mutable_row_sets()->MergeFrom(segment.row_sets());
  task.set_estimated_row_count(task.estimated_row_count() + segment.row_count());
}

// `through_position` is the end of the task's row sets.
pb::Task make_build_task(Tier tier, PartitionId partition_id, LogPosition after_position,
                         LogPosition through_position) {
  pb::Task task;
  task.set_after_position(after_position);
  task.set_log_after_position(std::max(after_position, through_position));
  pb::BuildSpec& spec = *task.mutable_build();
  spec.set_is_hot(tier == Tier::kHot);
  spec.set_partition_id(partition_id);
  if (tier == Tier::kCold) spec.set_through_position(through_position);
  return task;
}

}  // namespace

pb::Task make_rewrite_task(const pb::Manifest& manifest, Tier tier, const pb::Partition& partition,
                           bool may_split) {
  pb::Task task = make_join_task(manifest, tier, partition.id(), {&partition});
  if (may_split) task.mutable_build()->set_max_child_count(kMaxSplitChildCount);
  return task;
}

pb::Task make_join_task(const pb::Manifest& manifest, Tier tier, PartitionId joined_id,
                        const std::vector<const pb::Partition*>& partitions) {
  // Hot snapshots end at different positions. The log supplies every row after the lowest.
  LogPosition stored_position = UINT64_MAX;
  for (const pb::Partition* partition : partitions) {
    stored_position = std::min(stored_position, partition->segments().rbegin()->through_position());
  }
  pb::Task task = make_build_task(tier, joined_id, tier == Tier::kHot ? manifest.watermark() : 0,
                                  stored_position);
  for (const pb::Partition* partition : partitions) {
    for (const auto& segment : partition->segments()) add_input_segment(segment, task);
  }
  return task;
}

pb::Task make_shuffle_task(const pb::Manifest& manifest, const pb::HandoffRequest& request) {
  pb::Task task;
  *task.mutable_shuffle()->mutable_request() = request;
  // Every hot snapshot's row sets reach this position.
  LogPosition stored_position = request.max_position();
  for (const auto& partition : manifest.hot().partitions()) {
    stored_position = std::min(stored_position, partition.segments(0).through_position());
  }
  if (stored_position > manifest.watermark()) {
    for (const auto& partition : manifest.hot().partitions()) {
      add_input_segment(partition.segments(0), task);
    }
  }
  task.set_after_position(manifest.watermark());
  task.set_log_after_position(std::max(stored_position, manifest.watermark()));
  task.set_estimated_row_count(
      count_used_positions(manifest, manifest.watermark(), request.max_position()));
  return task;
}

std::vector<pb::Task> divide_shuffle_task(const pb::Task& task, std::size_t task_count) {
  task_count = std::min<std::size_t>(task_count, task.row_sets_size());
  if (task_count < 2) return {task};
  pb::Task part = task;
  part.clear_row_sets();
  const std::uint64_t logged_count =
      task.shuffle().request().max_position() - task.log_after_position();
  part.set_estimated_row_count((task.estimated_row_count() - logged_count) / task_count);
  std::vector<pb::Task> parts(task_count, part);
  for (int index = 0; index < task.row_sets_size(); ++index) {
    *parts[index % task_count].add_row_sets() = task.row_sets(index);
    parts[index % task_count].mutable_shuffle()->set_skips_log(true);
  }
  part.set_estimated_row_count(logged_count);
  if (logged_count > 0) parts.push_back(part);
  return parts;
}

pb::Task make_handoff_build_task(const pb::Partition& partition, const pb::Segment& shuffled) {
  int kept_count = partition.segments_size();
  const int base_index = find_base_segment_index(partition);
  for (std::uint64_t row_count = shuffled.row_count(); kept_count > 0; --kept_count) {
    const std::uint64_t older_row_count = partition.segments(kept_count - 1).row_count();
    const std::uint64_t max_merged_count =
        kept_count == base_index + 1 ? 0 : std::max(kMinKeptRowCount, row_count * kMaxMergeRatio);
    if (older_row_count > max_merged_count) break;
    row_count += older_row_count;
  }
  const LogPosition after_position =
      kept_count > 0 ? partition.segments(kept_count - 1).through_position() : 0;
  pb::Task task =
      make_build_task(Tier::kCold, partition.id(), after_position, shuffled.through_position());
  for (const auto& segment : partition.segments()) {
    if (segment.through_position() > after_position) add_input_segment(segment, task);
  }
  add_input_segment(shuffled, task);
  return task;
}

pb::Task make_import_task(const pb::Manifest& manifest, const pb::Job& job, Tier tier,
                          PartitionId partition_id) {
  const pb::ImportPlan& plan = job.import_plan();
  const LogPosition watermark = get_import_watermark(manifest, job);
  const LogPosition last_position = manifest.pending_import().last_position();
  pb::Task task = tier == Tier::kCold
                      ? make_build_task(tier, partition_id, 0, watermark)
                      : make_build_task(tier, partition_id, watermark, last_position);
  // The log supplies the uploads of both tiers.
  if (tier == Tier::kCold) task.set_log_after_position(std::min(watermark, last_position));
  pb::RowSet& row_set = *task.add_row_sets() = get_import_files(plan, tier);
  row_set.set_section_id(partition_id);
  row_set.set_after_position(task.after_position());
  row_set.set_through_position(task.log_after_position());
  // Every write in the log is newer than these rows.
  row_set.set_reflected_position(0);
  // A hot partition gets files of its own, so that a handoff reads only their start.
  task.mutable_build()->set_keeps_row_sets(tier == Tier::kCold);
  task.set_estimated_row_count(estimate_imported_partition_rows(job, tier));
  return task;
}

std::vector<pb::Task> make_append_tasks(const pb::Manifest& manifest, const pb::Job& job) {
  const pb::PendingImport& pending = manifest.pending_import();
  const bool merges_all = stages_layouts(job);
  const auto& partitions = (merges_all ? job.staged_cold() : manifest.cold()).partitions();
  std::vector<pb::Task> tasks;
  for (const pb::Partition& partition : partitions) {
    pb::Task input;
    input.set_estimated_row_count(job.import_plan().row_count() / partitions.size());
    pb::RowSet& row_set = *input.add_row_sets() = job.import_plan().cold_files();
    row_set.set_section_id(partition.id());
    row_set.set_through_position(pending.last_position());
    row_set.set_reflected_position(pending.base_position());

    const pb::RoutingNode* split = find_appended_split(manifest, partition.id());
    const pb::Partition& source =
        *find_by_id(manifest.cold().partitions(), split != nullptr ? split->id() : partition.id());
    LogPosition through_position = pending.last_position();
    for (const pb::Segment& segment : source.segments()) {
      const bool is_small =
          segment.is_prepended() &&
          segment.row_count() <=
              std::max(kMinKeptRowCount, input.estimated_row_count() * kMaxMergeRatio);
      if (!merges_all && !is_small && segment.through_position() > pending.last_position()) break;
      add_input_segment(segment, input);
      through_position = std::max(through_position, segment.through_position());
    }
    if (split != nullptr)
      input.set_estimated_row_count(estimate_imported_partition_rows(job, Tier::kCold));
    tasks.push_back(make_build_task(Tier::kCold, partition.id(), 0, through_position));
    tasks.back().MergeFrom(input);
  }
  return tasks;
}

LogPosition get_import_watermark(const pb::Manifest& manifest, const pb::Job& job) {
  const std::uint64_t cold_row_count = job.import_plan().cold_row_count();
  if (cold_row_count == 0) return manifest.watermark();
  return std::max(manifest.watermark(),
                  manifest.pending_import().first_position() + cold_row_count - 1);
}

}  // namespace kestrel::manifest
