#include "roles/builder/build_task.h"

#include <cmath>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/tasks.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "index/common/row_costs.h"
#include "roles/builder/row_loader.h"
#include "roles/builder/segment_writer.h"

namespace kestrel::builder {
namespace {

// Fractions of the partition limit. Deletes and eviction can make a planned split unnecessary.
constexpr double kMinSplitFill = 0.75;
constexpr double kMaxChildFill = 0.65;
// A split that leaves more of the rows than this in one child would be repeated without end.
constexpr double kMaxChildFraction = 0.9;
// The share of the memory budget for each segment of a partition that does not fit in it.
constexpr double kDividedSegmentFill = 0.6;

struct RowSample {
  std::vector<ImageRow> rows;
  std::uint64_t estimated_row_count = 0;
};

Result<RowSample> sample_rows(const TaskContext& context, const RowFilter& filter) {
  const std::uint64_t sample_size = std::min(
      routing::kTrainingSampleSize, context.memory_budget_bytes / sizeof(ImageRow) / 8 + 1);
  // An import's estimate is its mean partition, so even the sample can exceed the memory budget.
  for (std::uint64_t stride = context.task.estimated_row_count() / sample_size + 1;; stride *= 2) {
    simd::ScratchSpace memory;
    std::uint64_t sampled_count = 0;
    const auto is_sampled = [&](const ImageRow& row) {
      if (mix_bits(row.position) % stride != 0 || !filter(row)) return false;
      ++sampled_count;
      return true;
    };
    const auto loaded = load_rows(context, is_sampled, memory);
    if (loaded.ok())
      return RowSample{{loaded->rows.begin(), loaded->rows.end()}, loaded->rows.size() * stride};
    if (!absl::IsResourceExhausted(loaded.status()) || sampled_count <= sample_size)
      return loaded.status();
  }
}

// Appends a segment to the last partition of `result`.
Status add_segment(const TaskContext& context, LoadedRows loaded, const simd::ScratchSpace& scratch,
                   pb::TaskResult& result) {
  const pb::BuildSpec& spec = context.task.build();
  // A handoff then finds the oldest rows in the first row files.
  if (spec.is_hot())
    sort_in_parallel(context.thread_count, std::span(loaded.rows), &ImageRow::position);
  if (const pb::PendingImport& pending = context.state.manifest->pending_import();
      pending.is_append()) {
    const auto is_appended = [&](const ImageRow& row) {
      return row.position <= pending.last_position();
    };
    result.set_appended_row_count(result.appended_row_count() +
                                  std::ranges::count_if(loaded.rows, is_appended));
  }
  std::uint64_t segment_count = 0;
  for (const pb::Partition& output : result.partitions()) segment_count += output.segments_size();
  if (segment_count == manifest::get_max_segment_count(spec)) {
    return make_error(
        StatusCode::kResourceExhausted,
        "partition_id={} needs more than {} segments at the builder's budget of {} MB",
        spec.partition_id(), segment_count, context.memory_budget_bytes >> 20);
  }
  ASSIGN_OR_RETURN(*result.mutable_partitions()->rbegin()->add_segments(),
                   write_segment(context, spec.first_segment_id() + segment_count,
                                 get_through_position(context), std::move(loaded), scratch));
  return {};
}

// Identical vectors cannot be divided by routing, so this divides cold rows by position.
Status add_segments_by_position(const TaskContext& context, const RowFilter& filter,
                                pb::TaskResult& result) {
  ASSIGN_OR_RETURN(RowSample sample, sample_rows(context, filter));
  std::ranges::sort(sample.rows, {}, &ImageRow::position);
  const std::uint64_t segment_count = sample.estimated_row_count *
                                          index::kBuildBytesPerRow[Tier::kCold] /
                                          (context.memory_budget_bytes * kDividedSegmentFill) +
                                      1;
  std::set<LogPosition> end_positions = {get_through_position(context)};
  for (std::uint64_t index = 1; index < segment_count; ++index) {
    end_positions.insert(sample.rows[index * sample.rows.size() / segment_count].position);
  }
  sample = {};
  TaskContext part = context;
  // Each segment needs row sets of its own.
  part.task.mutable_build()->set_keeps_row_sets(false);
  for (const LogPosition end_position : end_positions) {
    part.task.mutable_build()->set_through_position(end_position);
    part.task.set_log_after_position(
        std::max(context.task.log_after_position(), part.task.after_position()));
    simd::ScratchSpace memory;
    ASSIGN_OR_RETURN(auto rows, load_rows(part, filter, memory));
    RETURN_IF_ERROR(add_segment(part, std::move(rows), memory, result));
    part.task.set_after_position(end_position);
  }
  return {};
}

Status add_segment_with_scratch_files(const TaskContext& context, const RowFilter& filter,
                                      pb::TaskResult& result) {
  RETURN_IF_ERROR(create_directories_durably(context.temporary_directory));
  simd::ScratchSpace scratch(context.temporary_directory);
  ASSIGN_OR_RETURN(auto rows, load_rows(context, filter, scratch));
  return add_segment(context, std::move(rows), scratch, result);
}

// Builds the rows that pass `filter` as the next partition of `result`.
Status add_output(const TaskContext& context, PartitionId partition_id, const RowFilter& filter,
                  pb::TaskResult& result) {
  result.add_partitions()->set_id(partition_id);
  if (needs_scratch_files(context.task, context.memory_budget_bytes)) {
    return add_segment_with_scratch_files(context, filter, result);
  }
  simd::ScratchSpace memory;
  auto rows = load_rows(context, filter, memory);
  if (absl::IsResourceExhausted(rows.status())) {
    return context.task.build().is_hot() ? add_segment_with_scratch_files(context, filter, result)
                                         : add_segments_by_position(context, filter, result);
  }
  return rows.ok() ? add_segment(context, *std::move(rows), memory, result) : rows.status();
}

bool accept_row(const ImageRow&) { return true; }

// The input of a child that an appending import creates has all stored rows of its parent.
Result<RowFilter> make_partition_filter(const TaskContext& context) {
  const PartitionId partition_id = context.task.build().partition_id();
  const pb::RoutingNode* split =
      manifest::find_appended_split(*context.state.manifest, partition_id);
  if (split == nullptr) return RowFilter(accept_row);
  pb::RoutingTree subtree;
  subtree.set_root_id(split->id());
  *subtree.add_nodes() = *split;
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(subtree));
  return RowFilter([router, partition_id](const ImageRow& row) {
    return router->assign_partition(row.vector) == partition_id;
  });
}

std::uint64_t get_partition_max_rows(const TaskContext& context) {
  return manifest::get_partition_max_rows(*context.state.manifest,
                                          manifest::get_tier(context.task.build()));
}

struct SplitPlan {
  std::uint64_t estimated_row_count = 0;
  bool is_unsplittable = false;
  // Both are empty if the partition stays whole.
  pb::RoutingNode node;
  std::shared_ptr<const routing::Router> router;
};

// Returns kFailedPrecondition if too many vectors are identical.
Status train_split(const TaskContext& context, std::span<const HalfVector> sample,
                   SplitPlan& plan) {
  const pb::BuildSpec& spec = context.task.build();
  const double child_rows = get_partition_max_rows(context) * kMaxChildFill;
  std::vector<PartitionId> child_ids(std::clamp<std::size_t>(
      std::ceil(plan.estimated_row_count / child_rows), 2, spec.max_child_count()));
  std::iota(child_ids.begin(), child_ids.end(), spec.first_child_id());

  const std::lock_guard lock(context.compute_mutex);
  pb::RoutingTree subtree;
  subtree.set_root_id(spec.partition_id());
  pb::RoutingNode& node = *subtree.add_nodes();
  ASSIGN_OR_RETURN(node,
                   routing::train_routing_node(spec.partition_id(), child_ids, sample,
                                               context.thread_count, plan.estimated_row_count));
  if (context.uses_hash_routing) node.clear_centroids();
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(subtree));
  absl::flat_hash_map<PartitionId, std::size_t> row_counts;
  for (const HalfVector& vector : sample) {
    if (++row_counts[router->assign_partition(vector)] > sample.size() * kMaxChildFraction) {
      return absl::FailedPreconditionError("one child would hold almost every row");
    }
  }
  plan.node = node;
  plan.router = router;
  return {};
}

Result<SplitPlan> plan_split(const TaskContext& context) {
  if (context.task.build().max_child_count() == 0) return SplitPlan();
  ASSIGN_OR_RETURN(const RowSample sample, sample_rows(context, accept_row));
  SplitPlan plan{.estimated_row_count = sample.estimated_row_count};
  if (plan.estimated_row_count <= get_partition_max_rows(context) * kMinSplitFill) return plan;
  std::vector<HalfVector> vectors(sample.rows.size());
  std::ranges::transform(sample.rows, vectors.begin(), &ImageRow::vector);
  const Status status = train_split(context, vectors, plan);
  plan.is_unsplittable = absl::IsFailedPrecondition(status);
  if (!plan.is_unsplittable) RETURN_IF_ERROR(status);
  return plan;
}

Result<pb::TaskResult> build_or_split_partition(const TaskContext& context) {
  ASSIGN_OR_RETURN(const SplitPlan plan, plan_split(context));
  pb::TaskResult result;
  if (plan.router == nullptr) {
    ASSIGN_OR_RETURN(const RowFilter filter, make_partition_filter(context));
    RETURN_IF_ERROR(add_output(context, context.task.build().partition_id(), filter, result));
    if (plan.is_unsplittable) {
      pb::Partition& partition = *result.mutable_partitions(0);
      partition.set_unsplittable_row_count(manifest::count_built_rows(partition));
    }
    return result;
  }
  // Reading the input again for each child bounds memory, however far the partition has grown.
  *result.mutable_routing_node() = plan.node;
  for (const PartitionId child_id : plan.node.child_ids()) {
    const auto is_in_child = [&](const ImageRow& row) {
      return plan.router->assign_partition(row.vector) == child_id;
    };
    RETURN_IF_ERROR(add_output(context, child_id, is_in_child, result));
  }
  return result;
}

// The snapshot ends where the log begins, so hot nodes replay every upload. Its rows already
// reflect the later masks and changes, which a replay applies again without an effect.
Result<pb::TaskResult> build_without_uploads(const TaskContext& context) {
  const LogPosition end_position = context.task.log_after_position();
  const auto is_imported = [&](const ImageRow& row) { return row.position <= end_position; };
  pb::TaskResult result;
  RETURN_IF_ERROR(add_output(context, context.task.build().partition_id(), is_imported, result));
  pb::Segment& snapshot = *result.mutable_partitions(0)->mutable_segments(0);
  snapshot.set_through_position(end_position);
  snapshot.set_reflected_position(end_position);
  snapshot.clear_uploaded_image_count();
  for (pb::RowSet& row_set : *snapshot.mutable_row_sets())
    row_set.set_through_position(end_position);
  return result;
}

}  // namespace

Result<pb::TaskResult> run_build_task(const TaskContext& context) {
  const pb::BuildSpec& spec = context.task.build();
  Result<pb::TaskResult> result = build_or_split_partition(context);
  // Only a handoff shrinks a hot partition of identical uploads, and handoffs wait for the import.
  if (absl::IsResourceExhausted(result.status()) && spec.is_hot() && spec.max_child_count() > 0 &&
      manifest::find_imported_layout(*context.state.manifest, spec) != nullptr) {
    return build_without_uploads(context);
  }
  return result;
}

}  // namespace kestrel::builder
