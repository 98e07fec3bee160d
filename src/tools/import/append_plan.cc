#include "tools/import/append_plan.h"

#include <map>

#include "cluster/manifest/append.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "roles/controller/planner/job_policy.h"

namespace kestrel::bulk_import {
namespace {

pb::AppendCounts make_append_counts(const DistinctRows& rows) {
  pb::AppendCounts counts;
  counts.set_added_count(rows.row_count);
  counts.set_existing_count(rows.existing_row_count);
  counts.set_removed_count(rows.removed_row_count);
  counts.set_recent_count(rows.row_count - rows.aged_row_count);
  return counts;
}

std::uint64_t count_tier_rows(const pb::TierLayout& layout) {
  std::uint64_t row_count = 0;
  for (const pb::Partition& partition : layout.partitions())
    row_count += manifest::count_built_rows(partition);
  return row_count;
}

// Divides the partitions that the rows would take beyond their limit, or beyond their share of
// --cold-partitions.
Result<std::vector<pb::RoutingNode>> train_splits(const ImportOptions& options,
                                                  std::span<const ImageRow> sample,
                                                  std::uint64_t row_count,
                                                  const pb::TierLayout& cold,
                                                  const planner::ImportLimits& limits) {
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(cold.routing()));
  std::map<PartitionId, std::vector<HalfVector>> samples;
  for (const ImageRow& row : sample)
    samples[router->assign_partition(row.vector)].push_back(row.vector);
  const double total_count = row_count + count_tier_rows(cold);
  std::vector<pb::RoutingNode> splits;
  for (auto& [id, vectors] : samples) {
    const std::uint64_t partition_row_count =
        manifest::count_built_rows(*manifest::find_by_id(cold.partitions(), id)) +
        row_count * vectors.size() / sample.size();
    vectors.resize(std::min(vectors.size(), routing::kTrainingSampleSize));
    const std::uint64_t child_count =
        options.cold_partition_count > 0
            ? std::lround(options.cold_partition_count * partition_row_count / total_count)
            : limits.count_partitions(Tier::kCold, partition_row_count);
    std::vector<PartitionId> child_ids(std::min(child_count, vectors.size()));
    if (child_ids.size() < 2) continue;
    std::iota(child_ids.begin(), child_ids.end(), id + 1);
    Result<pb::RoutingNode> node = routing::train_routing_node(
        id, child_ids, vectors, options.thread_count, partition_row_count);
    if (absl::IsFailedPrecondition(node.status())) continue;  // The vectors are identical.
    ASSIGN_OR_RETURN(splits.emplace_back(), std::move(node));
  }
  return splits;
}

pb::TierLayout make_divided_layout(std::span<const pb::RoutingNode> splits,
                                   pb::Manifest& manifest) {
  pb::TierLayout layout;
  *layout.mutable_routing() = manifest.cold().routing();
  for (const pb::Partition& partition : manifest.cold().partitions()) {
    const pb::RoutingNode* split = manifest::find_by_id(splits, partition.id());
    if (split == nullptr) {
      layout.add_partitions()->set_id(partition.id());
      continue;
    }
    for (std::uint64_t& id : *(*layout.mutable_routing()->add_nodes() = *split).mutable_child_ids())
      layout.add_partitions()->set_id(id = manifest::allocate_ids(manifest));
  }
  return layout;
}

void cancel_cold_rewrites(pb::Manifest& manifest) {
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& job) {
    if (!planner::is_cold_rewrite(job)) return false;
    pb::Partition* partition =
        manifest::find_by_id(*manifest.mutable_cold()->mutable_partitions(), job.partition_id());
    if (partition != nullptr && job.kind() != pb::JOB_KIND_MERGE)
      partition->set_needs_rebuild(true);
    return true;
  });
}

}  // namespace

Result<PreparedAppend> prepare_append(const ImportContext& context, const InputScan& scan,
                                      const DistinctRows& rows, const pb::Manifest& manifest) {
  if (rows.row_count >= manifest.unused_position_count()) {
    return make_error(StatusCode::kResourceExhausted,
                      "the import has {} images, and only {} reserved positions are unused",
                      rows.row_count, manifest.unused_position_count());
  }
  PreparedAppend prepared{start_plan(context, scan, rows)};
  pb::ImportPlan& plan = prepared.import.plan;
  plan.set_cold_row_count(rows.row_count);
  *plan.mutable_append_counts() = make_append_counts(rows);

  ASSIGN_OR_RETURN(const std::vector<ImageRow> sample, read_sample(context, scan));
  ASSIGN_OR_RETURN(const planner::ImportKeys keys, estimate_import_keys(context, scan, sample));
  const std::uint64_t stored_count = count_tier_rows(manifest.cold());
  const std::uint64_t hot_count = count_tier_rows(manifest.hot());
  const planner::ImportLimits limits =
      planner::compute_import_limits(manifest, stored_count + hot_count + rows.row_count, hot_count,
                                     index::kResidentBytesPerRow[Tier::kHot], keys);
  RETURN_IF_ERROR(planner::check_cold_capacity(manifest, stored_count + rows.row_count,
                                               limits.bytes_per_row[Tier::kCold]));
  // A new layout rebuilds the stored rows too. After a smaller import, the controller splits what
  // has outgrown the limit, as it does after a handoff.
  if (rows.row_count >= stored_count || context.options.cold_partition_count > 0) {
    ASSIGN_OR_RETURN(prepared.splits, train_splits(context.options, sample, rows.row_count,
                                                   manifest.cold(), limits));
  }
  if (!prepared.splits.empty()) plan.set_cold_upload_count(stored_count);
  std::uint64_t partition_count = manifest.cold().partitions_size();
  for (const pb::RoutingNode& node : prepared.splits) partition_count += node.child_ids_size() - 1;
  plan.set_rows_per_file(choose_rows_per_file(context.options, partition_count));
  return prepared;
}

void add_append_job(const PreparedAppend& prepared, pb::Manifest& manifest) {
  for (const pb::RoutingNode& split : prepared.splits) {
    if (manifest::find_by_id(manifest.cold().partitions(), split.id()) == nullptr) return;
  }
  // No update may change a routing node, not even a staged one.
  const bool replaces_staged_node = std::ranges::any_of(manifest.jobs(), [&](const pb::Job& job) {
    return job.staged_cold().has_routing() && !prepared.splits.empty();
  });
  cancel_cold_rewrites(manifest);
  if (replaces_staged_node) return;
  pb::Job& job = add_pending_job(prepared.import, manifest);
  manifest.mutable_pending_import()->set_is_append(true);
  manifest.mutable_pending_import()->set_base_position(
      manifest.import_preparation().base_position());
  if (!prepared.splits.empty())
    *job.mutable_staged_cold() = make_divided_layout(prepared.splits, manifest);
  *job.mutable_import_plan()->mutable_cold_files() = allocate_import_files(
      std::max(manifest.cold().partitions_size(), job.staged_cold().partitions_size()), manifest);
}

void commit_empty_append(const DistinctRows& rows, pb::Manifest& manifest) {
  pb::AppendedImport& appended = *manifest.add_appended_imports();
  appended.set_preparation_id(manifest.import_preparation().id());
  *appended.mutable_counts() = make_append_counts(rows);
  manifest::finish_preparation(manifest);
}

}  // namespace kestrel::bulk_import
