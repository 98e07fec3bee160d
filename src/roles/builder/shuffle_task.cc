#include "roles/builder/shuffle_task.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "cluster/manifest/reservation.h"
#include "cluster/manifest/task_factory.h"
#include "cluster/record/decoding.h"
#include "cluster/routing/router.h"
#include "roles/builder/task_input.h"

namespace kestrel::builder {
namespace {

// Files grow with the partition count, so that the requests of builds grow with the rows alone.
std::size_t get_shuffle_rows_per_file(const TaskContext& context) {
  constexpr std::uint64_t kRowsPerSection = 1 << 14;
  constexpr std::uint64_t kBufferedFileCount = 5;
  const std::uint64_t max_row_count =
      context.memory_budget_bytes / kShuffleMemoryDivisor / kBufferedFileCount / sizeof(ImageRow);
  return std::max(
      context.get_rows_per_file(),
      std::min(context.state.manifest->cold().partitions_size() * kRowsPerSection, max_row_count));
}

// Replaces round_up_to_boundary if the record at `position` is unreadable. A replacement's rows
// have one product and one time, and no other row lies between them. `row_sets` must hold every row
// through `stored_position`, which must not precede the end of that record.
Result<LogPosition> find_boundary_in_row_sets(const TaskContext& context,
                                              const row_file::RowSets& row_sets,
                                              LogPosition position, LogPosition stored_position) {
  // Far above the images of one replacement, and below the rows of one file.
  constexpr std::uint64_t kMaxReplacementSize = 1 << 16;
  const LogPosition last_position = std::min(stored_position, position + kMaxReplacementSize);
  std::map<LogPosition, std::pair<ProductId, TimeMs>> origins;
  const auto add_rows = [&](std::span<const ImageRow> rows, const AttributeTable&) {
    for (const ImageRow& row : rows) {
      if (row.position >= position && row.position <= last_position)
        origins[row.position] = {row.product_id, row.uploaded_at_ms};
    }
    return context.check_assignment();
  };
  const auto select_section = [&](const row_file::Section& section) {
    if (section.min_position > last_position) return row_file::SectionChoice::kSkipRest;
    return section.max_position < position ? row_file::SectionChoice::kSkip
                                           : row_file::SectionChoice::kRead;
  };
  RETURN_IF_ERROR(row_file::read_row_sets(context.store, row_sets, add_rows, select_section));
  // If the row at `position` is deleted, the next one may belong to its replacement.
  LogPosition boundary = position;
  for (const auto& [row_position, origin] : origins) {
    if (origin != origins.begin()->second) break;
    boundary = row_position;
  }
  return boundary;
}

// Only the manifest shows where an empty snapshot ends, so the row sets come from it too.
pb::Task make_full_shuffle_task(const TaskContext& context) {
  pb::HandoffRequest request;
  request.set_max_position(context.state.position);
  return manifest::make_shuffle_task(*context.state.manifest, request);
}

// Extends the task to the end of the product replacement that contains its last position. Neither
// an expired nor a lost part of the log stops handoffs. Returns the time of that record, or 0.
Result<TimeMs> extend_to_boundary(TaskContext& context) {
  constexpr std::uint32_t kMaxFailureCount = 2;
  const pb::Manifest& manifest = *context.state.manifest;
  pb::Task& task = context.task;
  pb::HandoffRequest& request = *task.mutable_shuffle()->mutable_request();
  const LogPosition position = request.max_position();
  // An import's positions belong to no replacement.
  const bool is_reserved =
      position <= manifest::skip_unused_positions(manifest, manifest.imported_through_position());
  TimeMs time_ms = 0;
  Result<LogPosition> boundary = position;
  const auto visit_record = [&](const pb::Record& record) {
    boundary = record::round_up_to_boundary(record, position);
    time_ms = record.time_ms();
    return Status();
  };
  if (position <= manifest.expired_position()) {
    if (is_reserved) return time_ms;
    // Every snapshot extends to expired_position. A part of a divided shuffle has only some of
    // them.
    boundary = find_boundary_in_row_sets(
        context, (task.shuffle().skips_log() ? make_full_shuffle_task(context) : task).row_sets(),
        position, manifest.expired_position());
  } else if (const Status status = context.read_records(
                 {position - 1, position, /*with_vectors=*/false}, visit_record);
             !status.ok()) {
    // A part of a divided shuffle lacks the rows of the other parts.
    const bool is_in_row_sets =
        position <= task.log_after_position() && !task.shuffle().skips_log();
    if (task.failure_count() < kMaxFailureCount || !is_in_row_sets) return status;
    // A repair reads only imported and expired positions from row sets.
    if (context.is_repair || is_reserved) return time_ms;
    const pb::Task full_task = make_full_shuffle_task(context);
    if (full_task.log_after_position() < position) return status;
    *task.mutable_row_sets() = full_task.row_sets();
    boundary = find_boundary_in_row_sets(context, task.row_sets(), position,
                                         full_task.log_after_position());
  }
  RETURN_IF_ERROR(boundary.status());
  request.set_max_position(*boundary);
  // A snapshot holds whole records, and a divided shuffle then has no task that reads the log.
  if (task.log_after_position() == position) task.set_log_after_position(*boundary);
  return time_ms;
}

}  // namespace

Result<pb::TaskResult> run_shuffle_task(TaskContext context) {
  ASSIGN_OR_RETURN(const TimeMs last_time_ms, extend_to_boundary(context));
  const pb::Task& task = context.task;
  const pb::TierLayout& cold = context.state.manifest->cold();
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(cold.routing()));
  row_file::RowSetWriter writer(context.store, context.make_key_prefix() + "shuffle",
                                get_shuffle_rows_per_file(context));
  absl::flat_hash_map<PartitionId, std::uint64_t> row_counts;
  const auto write_rows = [&](std::span<const ImageRow> rows,
                              const AttributeTable& attributes) -> Status {
    for (const ImageRow& row : rows) {
      const PartitionId partition_id = router->assign_partition(row.vector);
      ++row_counts[partition_id];
      RETURN_IF_ERROR(writer.add_row(row, partition_id, attributes.get_values(row)));
    }
    return {};
  };
  const pb::HandoffRequest& request = task.shuffle().request();
  InputLimit limit{.max_position = request.max_position()};
  if (request.has_before_time_ms()) limit.before_time_ms = request.before_time_ms();
  ASSIGN_OR_RETURN(const InputEnd end, read_task_input(context, limit, write_rows, write_rows));
  ASSIGN_OR_RETURN(pb::RowSet row_set, writer.finish_files());

  pb::TaskResult result;
  result.set_watermark(end.position);
  // Row files lack the deleted rows, so the last position can be later than their last row.
  const bool is_last_position_logged =
      end.position == limit.max_position &&
      end.position > context.state.manifest->imported_through_position();
  result.set_watermark_time_ms(
      std::max(end.time_ms, is_last_position_logged ? std::min(last_time_ms, limit.before_time_ms)
                                                    : end.time_ms));
  result.set_earlier_uploads_time_ms(end.earlier_uploads_time_ms);
  if (end.position == task.after_position()) return result;
  row_set.set_max_section_count(cold.partitions_size());
  row_set.set_after_position(task.after_position());
  row_set.set_through_position(end.position);
  row_set.set_reflected_position(get_input_reflected_position(context, end.position));
  for (const pb::Partition& partition : cold.partitions()) {
    pb::Partition& output = *result.add_partitions();
    output.set_id(partition.id());
    pb::Segment& segment = *output.add_segments();
    segment.set_after_position(task.after_position());
    segment.set_through_position(end.position);
    segment.set_reflected_position(row_set.reflected_position());
    segment.set_row_count(row_counts[partition.id()]);
    row_set.set_section_id(partition.id());
    if (segment.row_count() > 0) *segment.add_row_sets() = row_set;
  }
  return result;
}

}  // namespace kestrel::builder
