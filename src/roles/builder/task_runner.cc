#include "roles/builder/task_runner.h"

#include <spdlog/spdlog.h>

#include "cluster/manifest/task_factory.h"
#include "cluster/manifest/tasks.h"
#include "cluster/row_file/row_set.h"
#include "roles/builder/build_task.h"
#include "roles/builder/row_recovery.h"
#include "roles/builder/shuffle_task.h"

namespace kestrel::builder {
namespace {

using row_file::RowSets;

Status verify_row_sets(const TaskContext& context, const RowSets& row_sets) {
  return row_file::read_row_sets(
      context.store, row_sets,
      [&](std::span<const ImageRow>, const AttributeTable&) { return context.check_assignment(); });
}

// Returns false if `row_sets` has none of the segment's.
bool remove_segment_row_sets(const pb::Segment& segment, RowSets& row_sets) {
  const int previous_size = row_sets.size();
  for (const pb::RowSet& removed : segment.row_sets()) {
    manifest::erase_matching(row_sets, [&](const pb::RowSet& row_set) {
      return row_set.key_prefix() == removed.key_prefix() &&
             row_set.section_id() == removed.section_id();
    });
  }
  return row_sets.size() < previous_size;
}

// Removes the row sets whose rows `task` reads from the log.
void remove_logged_row_sets(const pb::Task& task, RowSets& row_sets) {
  manifest::erase_matching(row_sets, [&](const pb::RowSet& row_set) {
    return std::max(row_set.after_position(), task.after_position()) >= task.log_after_position();
  });
}

// Returns a context whose task reads from the log whatever the log has, and whose damaged row sets
// of committed segments are replaced. The task's other row sets move to `uncommitted`.
Result<TaskContext> make_fallback(TaskContext context, RowSets& uncommitted) {
  const pb::Manifest& manifest = *context.state.manifest;
  context.is_repair = true;
  pb::Task& task = context.task;
  const LogPosition unlogged_position =
      std::max({manifest.imported_through_position(), manifest.pending_import().last_position(),
                manifest.expired_position()});
  task.set_log_after_position(
      std::clamp(unlogged_position, task.after_position(), task.log_after_position()));
  remove_logged_row_sets(task, *task.mutable_row_sets());
  uncommitted.Swap(task.mutable_row_sets());
  for (const Tier tier : kTiers) {
    for (const pb::Partition& partition : manifest::get_layout(manifest, tier).partitions()) {
      for (const pb::Segment& segment : partition.segments()) {
        if (!remove_segment_row_sets(segment, uncommitted)) continue;
        RowSets row_sets = segment.row_sets();
        remove_logged_row_sets(task, row_sets);
        if (absl::IsDataLoss(verify_row_sets(context, row_sets))) {
          ASSIGN_OR_RETURN(*task.add_row_sets(), recover_segment_rows(context, tier, segment));
        } else {
          task.mutable_row_sets()->MergeFrom(row_sets);
        }
      }
    }
  }
  return context;
}

bool has_damaged_row_files(const TaskContext& context, const Status& status) {
  if (!absl::IsDataLoss(status) || context.task.row_sets().empty()) return false;
  spdlog::warn("damaged row files: {}", get_message(status));
  return true;
}

Result<pb::TaskResult> run_shuffle_with_repair(TaskContext context) {
  Result<pb::TaskResult> result = run_shuffle_task(context);
  // The log holds the rows of every hot partition, so it cannot replace those of one task of many.
  if (!has_damaged_row_files(context, result.status()) || context.task.shuffle().skips_log()) {
    return result;
  }
  // The snapshots that it was planned from may have been replaced.
  *context.task.mutable_row_sets() =
      manifest::make_shuffle_task(*context.state.manifest, context.task.shuffle().request())
          .row_sets();
  RowSets uncommitted;
  ASSIGN_OR_RETURN(const TaskContext fallback, make_fallback(context, uncommitted));
  return run_shuffle_task(fallback);
}

Result<pb::TaskResult> run_build_with_repair(const TaskContext& context) {
  const pb::Manifest& manifest = *context.state.manifest;
  const pb::BuildSpec& spec = context.task.build();
  Result<pb::TaskResult> result = run_build_task(context);
  // The rows of an uncommitted import have no other copy, but one that appends reads segments too.
  if (!has_damaged_row_files(context, result.status()) ||
      (manifest::find_imported_layout(manifest, spec) != nullptr &&
       !manifest.pending_import().is_append())) {
    return result;
  }
  RowSets uncommitted;
  ASSIGN_OR_RETURN(TaskContext fallback, make_fallback(context, uncommitted));
  const bool is_handoff_build = spec.through_position() > manifest.watermark();
  if (is_handoff_build && absl::IsDataLoss(verify_row_sets(context, uncommitted))) {
    // A vector that was recovered from an index file can route to another partition, so every build
    // of a handoff must read the same shuffle.
    return manifest::make_job_restart_error(get_message(result.status()));
  }
  fallback.task.mutable_row_sets()->MergeFrom(uncommitted);
  return run_build_task(fallback);
}

}  // namespace

Result<pb::TaskResult> run_task(const TaskContext& context) {
  return context.task.has_shuffle() ? run_shuffle_with_repair(context)
                                    : run_build_with_repair(context);
}

}  // namespace kestrel::builder
