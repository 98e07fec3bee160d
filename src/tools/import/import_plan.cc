#include "tools/import/import_plan.h"

#include <cmath>
#include <numeric>

#include "base/bytes.h"
#include "base/secrets.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/routing/training.h"
#include "roles/controller/planner/capacity.h"

namespace kestrel::bulk_import {
namespace {

// The mean partition's fraction of partition_max_rows, which leaves room for imbalance and growth.
constexpr double kPartitionFill = 0.75;
constexpr std::uint64_t kMinRowsPerFile = 1 << 16;
constexpr std::uint64_t kMaxRowsPerFile = 1 << 20;
constexpr std::uint64_t kTargetFileCount = 512;

Result<ImageRow> read_row(const RowSource& source, std::uint64_t index) {
  ImageRow row;
  RETURN_IF_ERROR(source.read_rows(index, {&row, 1}));
  return row;
}

Result<std::uint64_t> count_rows_before(const RowSource& source, TimeMs time_ms) {
  std::uint64_t begin = 0;
  for (std::uint64_t end = source.get_row_count(); begin < end;) {
    const std::uint64_t middle = std::midpoint(begin, end);
    ASSIGN_OR_RETURN(const ImageRow row, read_row(source, middle));
    if (row.uploaded_at_ms < time_ms) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

// Trains a node, with placeholder IDs, on the rows [begin, end).
Result<pb::RoutingNode> train_root(const RowSource& source, std::uint64_t begin, std::uint64_t end,
                                   std::uint64_t partition_max_rows, std::uint64_t partition_count,
                                   std::size_t thread_count) {
  const std::uint64_t row_count = end - begin;
  if (partition_count == 0) {
    partition_count = std::ceil(row_count / (partition_max_rows * kPartitionFill));
  }
  std::vector<PartitionId> child_ids(std::min(partition_count, row_count));
  if (child_ids.size() < 2) return pb::RoutingNode();
  std::iota(child_ids.begin(), child_ids.end(), 2);
  // One row at a random offset in each of equal strata.
  std::vector<HalfVector> sample(std::min<std::uint64_t>(row_count, routing::kTrainingSampleSize));
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const std::uint64_t offset =
        index * row_count / sample.size() + mix_bits(index) % (row_count / sample.size());
    ASSIGN_OR_RETURN(const ImageRow row, read_row(source, begin + offset));
    sample[index] = row.vector;
  }
  Result<pb::RoutingNode> node = routing::train_routing_node(1, child_ids, sample, thread_count);
  return absl::IsFailedPrecondition(node.status()) ? pb::RoutingNode() : node;
}

pb::TierLayout make_staged_layout(pb::RoutingNode root, pb::Manifest& manifest) {
  pb::TierLayout layout;
  root.set_id(manifest::allocate_ids(manifest));
  layout.mutable_routing()->set_root_id(root.id());
  if (root.child_ids().empty()) {
    layout.add_partitions()->set_id(root.id());
    return layout;
  }
  for (std::uint64_t& child_id : *root.mutable_child_ids()) {
    child_id = manifest::allocate_ids(manifest);
    layout.add_partitions()->set_id(child_id);
  }
  *layout.mutable_routing()->add_nodes() = std::move(root);
  return layout;
}

}  // namespace

Result<PreparedImport> prepare_import(const RowSource& source, const pb::Manifest& manifest,
                                      const PreparationOptions& options) {
  const std::uint64_t row_count = source.get_row_count();
  ASSIGN_OR_RETURN(const ImageRow first_row, read_row(source, 0));
  ASSIGN_OR_RETURN(const ImageRow last_row, read_row(source, row_count - 1));
  if (last_row.uploaded_at_ms > options.start_time_ms) {
    return make_error(StatusCode::kInvalidArgument, "image_id={} has an uploaded_at in the future",
                      last_row.image_id);
  }
  const TimeMs cutoff_time_ms = options.start_time_ms - options.hot_age_ms;
  ASSIGN_OR_RETURN(const std::uint64_t aged_count, count_rows_before(source, cutoff_time_ms));
  const std::uint64_t max_hot_count =
      manifest.hot_capacity_rows() - planner::get_hot_headroom_rows(manifest);
  const std::uint64_t cold_count = row_count - std::min(row_count - aged_count, max_hot_count);
  ASSIGN_OR_RETURN(const ImageRow last_cold_row, read_row(source, std::max(cold_count, 1UL) - 1));

  PreparedImport prepared{.start_position = options.import_options.start_position,
                          .start_time_ms = options.start_time_ms,
                          .first_time_ms = first_row.uploaded_at_ms,
                          .last_time_ms = last_row.uploaded_at_ms};
  pb::ImportPlan& plan = prepared.plan;
  plan.set_source_fingerprint(source.get_fingerprint());
  plan.set_row_count(row_count);
  plan.set_cold_row_count(cold_count);
  plan.set_watermark_time_ms(std::max(last_cold_row.uploaded_at_ms, cutoff_time_ms));
  plan.set_rows_per_file(
      std::clamp(row_count / kTargetFileCount, kMinRowsPerFile, kMaxRowsPerFile));
  plan.set_file_count((row_count + plan.rows_per_file() - 1) / plan.rows_per_file());
  const std::uint64_t max_rows = manifest.partition_max_rows();
  const ImportOptions& counts = options.import_options;
  ASSIGN_OR_RETURN(prepared.cold_root,
                   train_root(source, 0, cold_count, max_rows, counts.cold_partition_count,
                              counts.thread_count));
  ASSIGN_OR_RETURN(prepared.hot_root, train_root(source, cold_count, row_count, max_rows,
                                                 counts.hot_partition_count, counts.thread_count));
  return prepared;
}

void add_import_job(const PreparedImport& prepared, pb::ManifestUpdate& update) {
  update.set_reserved_position_count(prepared.plan.row_count());
  pb::Manifest& manifest = *update.mutable_manifest();
  if (!manifest.has_import_start_position()) {
    manifest.set_import_start_position(prepared.start_position);
  }
  manifest.mutable_pending_import()->set_first_time_ms(prepared.first_time_ms);
  manifest.mutable_pending_import()->set_last_time_ms(prepared.last_time_ms);
  // The cluster has no images, so earlier bounds stay true and its jobs have nothing to build.
  manifest.set_first_time_ms(std::min(manifest.first_time_ms(), prepared.first_time_ms));
  manifest.set_watermark_time_ms(manifest.first_time_ms());
  manifest.clear_jobs();

  pb::Job& job = *manifest.add_jobs();
  job.set_id(manifest::allocate_ids(manifest));
  job.set_kind(pb::JOB_KIND_IMPORT);
  job.set_started_at_ms(prepared.start_time_ms);
  *job.mutable_import_plan() = prepared.plan;
  // A resumed run trusts the files that exist, so no earlier cluster may have used their names.
  job.mutable_import_plan()->set_key_prefix(manifest::make_build_prefix(job.id()) + "import-" +
                                            generate_random_token(4));
  *job.mutable_staged_hot() = make_staged_layout(prepared.hot_root, manifest);
  if (prepared.plan.cold_row_count() > 0) {
    *job.mutable_staged_cold() = make_staged_layout(prepared.cold_root, manifest);
  }
}

Status remove_import_job(pb::Manifest& manifest) {
  if (!manifest.has_pending_import()) return absl::NotFoundError("no import is in progress");
  manifest.clear_pending_import();
  manifest::erase_matching(*manifest.mutable_jobs(),
                           [](const pb::Job& job) { return job.kind() == pb::JOB_KIND_IMPORT; });
  return {};
}

}  // namespace kestrel::bulk_import
