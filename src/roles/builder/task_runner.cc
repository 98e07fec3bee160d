#include "roles/builder/task_runner.h"

#include <spdlog/spdlog.h>

#include "cluster/manifest/task_factory.h"
#include "cluster/row_file/row_set.h"
#include "roles/builder/build_task.h"
#include "roles/builder/row_recovery.h"
#include "roles/builder/shuffle_task.h"

namespace kestrel::builder {
namespace {

using row_file::RowSets;

Status verify_row_sets(const TaskContext& context, const RowSets& row_sets) {
  return row_file::read_row_sets(context.store, row_sets, [&](std::span<const ImageRow>) {
    return context.check_assignment();
  });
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

// Returns the rows that the running handoff moves into the task's partition.
Result<RowSets> repeat_shuffle(const TaskContext& context) {
  pb::HandoffRequest request;
  request.set_max_position(context.task.build().through_position());
  TaskContext shuffle = context;
  shuffle.task = manifest::make_shuffle_task(*context.state.manifest, request);
  shuffle.task.set_attempt_id(context.task.attempt_id());
  ASSIGN_OR_RETURN(const pb::TaskResult result, run_task(shuffle));
  return manifest::find_by_id(result.partitions(), context.task.build().partition_id())
      ->segments(0)
      .row_sets();
}

// Returns the task's row sets, with a replacement for each damaged one.
Result<RowSets> repair_row_sets(const TaskContext& context) {
  const pb::Manifest& manifest = *context.state.manifest;
  RowSets remaining = context.task.row_sets();
  RowSets repaired;
  for (const Tier tier : kTiers) {
    for (const pb::Partition& partition : manifest::get_layout(manifest, tier).partitions()) {
      for (const pb::Segment& segment : partition.segments()) {
        if (!remove_segment_row_sets(segment, remaining)) continue;
        if (absl::IsDataLoss(verify_row_sets(context, segment.row_sets()))) {
          ASSIGN_OR_RETURN(*repaired.Add(), recover_segment_rows(context, tier, segment));
        } else {
          repaired.MergeFrom(segment.row_sets());
        }
      }
    }
  }
  const bool is_handoff_build = context.task.build().through_position() > manifest.watermark();
  if (is_handoff_build && absl::IsDataLoss(verify_row_sets(context, remaining))) {
    ASSIGN_OR_RETURN(remaining, repeat_shuffle(context));
  }
  repaired.MergeFrom(remaining);
  return repaired;
}

}  // namespace

Result<pb::TaskResult> run_task(const TaskContext& context) {
  const pb::Task& task = context.task;
  const auto run = task.has_shuffle() ? run_shuffle_task : run_build_task;
  Result<pb::TaskResult> result = run(context);
  const pb::Manifest& manifest = *context.state.manifest;
  // The rows of an uncommitted import have no other copy.
  if (!absl::IsDataLoss(result.status()) ||
      manifest::find_imported_layout(manifest, task.build())) {
    return result;
  }
  spdlog::warn("replacing damaged row files: {}", get_message(result.status()));

  TaskContext fallback = context;
  if (task.has_shuffle()) {
    // The snapshots that it was planned from may have been replaced.
    *fallback.task.mutable_row_sets() =
        manifest::make_shuffle_task(manifest, task.shuffle().request()).row_sets();
  }
  fallback.task.set_log_after_position(std::clamp(
      manifest.imported_through_position(), task.after_position(), task.log_after_position()));
  if (fallback.task.log_after_position() == task.after_position()) fallback.task.clear_row_sets();
  ASSIGN_OR_RETURN(*fallback.task.mutable_row_sets(), repair_row_sets(fallback));
  return run(fallback);
}

}  // namespace kestrel::builder
