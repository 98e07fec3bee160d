#include "builder/build_task.h"

#include <cmath>
#include <numeric>
#include <random>

#include "base/parallel.h"
#include "builder/change_set.h"
#include "builder/segment_writer.h"
#include "builder/task_input.h"
#include "manifest/layout.h"
#include "routing/router.h"
#include "routing/training.h"

namespace kestrel::builder {
namespace {

// Bounds the memory of a replay, however long the log is.
constexpr std::size_t kMaxChangeSetEntries = 3'000'000;
// Fractions of partition_max_rows. Deletes and eviction can make a planned split unnecessary.
constexpr double kMinSplitFill = 0.75;
constexpr double kMaxChildFill = 0.65;
// A split that leaves more of the rows than this in one child would be repeated without end.
constexpr double kMaxChildFraction = 0.9;
constexpr std::size_t kAssignmentChunkSize = 4096;

struct Split {
  pb::RoutingNode node;
  std::vector<std::uint8_t> child_indexes;  // One per row.
  std::vector<std::size_t> child_row_counts;
};

Status check_memory(const TaskContext& context, std::uint64_t required_bytes) {
  if (required_bytes <= context.memory_budget_bytes) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "partition_id={} needs at least {} MB, above the builder's budget of {} MB",
                    context.task.build().partition_id(), required_bytes >> 20,
                    context.memory_budget_bytes >> 20);
}

Result<std::shared_ptr<const routing::Router>> create_router(const TaskContext& context) {
  const pb::Manifest& manifest = *context.state.manifest;
  const pb::BuildSpec& spec = context.task.build();
  const manifest::Tier tier = spec.is_hot() ? manifest::Tier::kHot : manifest::Tier::kCold;
  if (const pb::Job* job = manifest::find_job(manifest, pb::JOB_KIND_IMPORT)) {
    const pb::TierLayout& staged = manifest::get_staged_layout(*job, tier);
    if (manifest::find_by_id(staged.partitions(), spec.partition_id())) {
      return routing::Router::create(staged.routing());
    }
  }
  return routing::Router::create(manifest::get_layout(manifest, tier).routing());
}

Status replay_changes(const TaskContext& context, LogPosition after_position,
                      std::vector<ImageRow>& rows) {
  if (rows.empty() || after_position >= context.state.position) return {};
  ChangeSet changes;
  const log_client::RecordRange range{.after_position = after_position,
                                      .through_position = context.state.position,
                                      .with_vectors = false};
  RETURN_IF_ERROR(context.read_records(range, [&](const pb::Record& record) {
    changes.add_record(record);
    if (changes.get_entry_count() >= kMaxChangeSetEntries) {
      std::exchange(changes, {}).apply_to_rows(rows);
    }
    return context.check_assignment();
  }));
  changes.apply_to_rows(rows);
  return {};
}

Result<std::vector<ImageRow>> load_rows(const TaskContext& context, LogPosition through_position) {
  ASSIGN_OR_RETURN(const auto router, create_router(context));
  std::vector<ImageRow> rows;
  // Untouched capacity costs no memory, whereas growing would hold the rows twice.
  rows.reserve(std::min(2 * context.task.estimated_row_count(),
                        context.memory_budget_bytes / sizeof(ImageRow) / 2));
  const auto add_stored_rows = [&](std::span<const ImageRow> input) {
    rows.insert(rows.end(), input.begin(), input.end());
    return check_memory(context, rows.size() * sizeof(ImageRow));
  };
  const auto add_logged_rows = [&](std::span<const ImageRow> input) {
    std::ranges::copy_if(input, std::back_inserter(rows), [&](const ImageRow& row) {
      return router->assign_partition(row.vector) == context.task.build().partition_id();
    });
    return check_memory(context, rows.size() * sizeof(ImageRow));
  };
  RETURN_IF_ERROR(
      read_task_input(context, {through_position}, add_stored_rows, add_logged_rows).status());
  RETURN_IF_ERROR(
      replay_changes(context, get_input_reflected_position(context, through_position), rows));
  return rows;
}

std::vector<HalfVector> sample_vectors(std::span<const ImageRow> rows) {
  std::vector<HalfVector> sample;
  std::mt19937_64 random(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (random() % (rows.size() - index) < routing::kTrainingSampleSize - sample.size()) {
      sample.push_back(rows[index].vector);
    }
  }
  return sample;
}

// Returns kFailedPrecondition if too many vectors are identical.
Result<Split> compute_split(const TaskContext& context, std::span<const ImageRow> rows) {
  const pb::BuildSpec& spec = context.task.build();
  const double child_rows = context.state.manifest->partition_max_rows() * kMaxChildFill;
  std::vector<PartitionId> child_ids(
      std::clamp<std::size_t>(std::ceil(rows.size() / child_rows), 2, spec.max_child_count()));
  std::iota(child_ids.begin(), child_ids.end(), spec.first_child_id());

  const std::lock_guard lock(context.compute_mutex);
  Split split{.child_indexes = std::vector<std::uint8_t>(rows.size()),
              .child_row_counts = std::vector<std::size_t>(child_ids.size())};
  ASSIGN_OR_RETURN(split.node,
                   routing::train_routing_node(spec.partition_id(), child_ids, sample_vectors(rows),
                                               context.thread_count));
  if (context.uses_hash_routing) split.node.clear_centroids();
  pb::RoutingTree subtree;
  subtree.set_root_id(spec.partition_id());
  *subtree.add_nodes() = split.node;
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(subtree));
  run_in_parallel(context.thread_count, rows.size(), kAssignmentChunkSize,
                  [&](std::size_t begin, std::size_t end, std::size_t) {
                    for (std::size_t index = begin; index < end; ++index) {
                      split.child_indexes[index] =
                          router->assign_partition(rows[index].vector) - spec.first_child_id();
                    }
                  });
  for (const std::uint8_t child_index : split.child_indexes) ++split.child_row_counts[child_index];
  if (std::ranges::max(split.child_row_counts) > rows.size() * kMaxChildFraction) {
    return absl::FailedPreconditionError("one child would hold almost every row");
  }
  return split;
}

Result<pb::TaskResult> write_children(const TaskContext& context, LogPosition through_position,
                                      std::span<const ImageRow> rows, const Split& split) {
  const pb::BuildSpec& spec = context.task.build();
  const std::size_t max_row_count = std::ranges::max(split.child_row_counts);
  RETURN_IF_ERROR(check_memory(
      context, rows.size_bytes() + max_row_count * get_build_bytes_per_row(context.task)));
  pb::TaskResult result;
  *result.mutable_routing_node() = split.node;
  std::vector<ImageRow> child_rows;
  child_rows.reserve(max_row_count);
  for (std::size_t child_index = 0; child_index < split.child_row_counts.size(); ++child_index) {
    child_rows.clear();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (split.child_indexes[index] == child_index) child_rows.push_back(rows[index]);
    }
    pb::Partition& child = *result.add_partitions();
    child.set_id(spec.first_child_id() + child_index);
    ASSIGN_OR_RETURN(*child.add_segments(),
                     write_segment(context, spec.first_segment_id() + child_index, through_position,
                                   child_rows));
  }
  return result;
}

}  // namespace

Result<pb::TaskResult> run_build_task(const TaskContext& context) {
  const pb::BuildSpec& spec = context.task.build();
  const LogPosition through_position =
      spec.is_hot() ? context.state.position : spec.through_position();
  ASSIGN_OR_RETURN(const std::vector<ImageRow> rows, load_rows(context, through_position));

  pb::TaskResult result;
  pb::Partition& partition = *result.add_partitions();
  partition.set_id(spec.partition_id());
  if (spec.max_child_count() > 0 &&
      rows.size() > context.state.manifest->partition_max_rows() * kMinSplitFill) {
    const Result<Split> split = compute_split(context, rows);
    if (split.ok()) return write_children(context, through_position, rows, *split);
    if (!absl::IsFailedPrecondition(split.status())) return split.status();
    partition.set_unsplittable_row_count(rows.size());
  }
  RETURN_IF_ERROR(check_memory(context, rows.size() * get_build_bytes_per_row(context.task)));
  ASSIGN_OR_RETURN(*partition.add_segments(),
                   write_segment(context, spec.first_segment_id(), through_position, rows));
  return result;
}

}  // namespace kestrel::builder
