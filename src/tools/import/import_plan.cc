#include "tools/import/import_plan.h"

#include <bitset>
#include <cmath>
#include <map>
#include <random>
#include <set>

#include "base/secrets.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "cluster/summary/cluster_summary.h"
#include "index/common/row_costs.h"
#include "tools/import/hot_row_size.h"
#include "tools/import/row_tags.h"
#include "tools/import/versions_pin.h"

namespace kestrel::bulk_import {
namespace {

// A file's rows per partition, so that the requests of builds grow with the rows alone: 5.8 MB.
constexpr std::uint64_t kRowsPerSection = 1 << 15;
constexpr std::uint64_t kMinRowsPerBatch = 1 << 17;
// Shares of the build budget. The first allows for sampling error, and the second for growth.
constexpr double kMaxMemoryShare = 0.97;
constexpr double kTargetMemoryShare = 0.7;

// A uniform sample, in random order, of `row_count` rows.
struct VectorSample {
  std::uint64_t row_count = 0;
  std::vector<HalfVector> vectors;
};

// The uploads that the import's partitions take over.
struct Uploads {
  PerTier<VectorSample> samples;
  TimeMs first_hot_time_ms = kMissingTime;
};

// The row counts in the heartbeats of search nodes reflect the log at least through this position.
LogPosition get_reported_position(const pb::ClusterStatus& status) {
  LogPosition position = UINT64_MAX;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.segments().empty() || summary::is_node_silent(node)) continue;
    position = std::min(position, node.applied_position());
  }
  return position;
}

// Uses reservoir sampling. A row that is added replaces a random one, which moves to the end.
Result<Uploads> sample_uploads(const ClusterState& cluster) {
  Uploads uploads;
  const LogPosition reported_position = get_reported_position(cluster.status);
  PerTier<std::uint64_t> unreported_counts = {};
  const auto add_rows = [&](std::span<const ImageRow> rows, const AttributeTable&) {
    for (const ImageRow& row : rows) {
      const bool is_hot = row.position > cluster.manifest.watermark();
      if (is_hot)
        uploads.first_hot_time_ms = std::min(uploads.first_hot_time_ms, row.uploaded_at_ms);
      const Tier tier = is_hot ? Tier::kHot : Tier::kCold;
      unreported_counts[tier] += row.position > reported_position;
      VectorSample& sample = uploads.samples[tier];
      const std::uint64_t index = mix_bits(row.position) % ++sample.row_count;
      if (sample.vectors.size() < routing::kTrainingSampleSize) {
        sample.vectors.push_back(row.vector);
        std::swap(sample.vectors[index], sample.vectors.back());
      } else if (index < sample.vectors.size()) {
        sample.vectors[index] = row.vector;
      }
    }
    return Status();
  };
  RETURN_IF_ERROR(read_uploaded_rows(cluster.read_records, 0, cluster.position, add_rows));
  // The log also holds the uploads that were deleted or replaced since.
  for (const Tier tier : kTiers) {
    const summary::TierSummary served =
        summary::summarize_tier(manifest::get_layout(cluster.manifest, tier), cluster.status, 1);
    if (served.unavailable_partition_count > 0) continue;
    std::uint64_t& row_count = uploads.samples[tier].row_count;
    row_count = std::min(row_count, served.row_count + unreported_counts[tier]);
  }
  return uploads;
}

// Each placeholder ID but the root's is the child of one node.
std::uint64_t count_ids(const pb::RoutingTree& tree) {
  std::uint64_t id_count = 1;
  for (const pb::RoutingNode& node : tree.nodes()) id_count += node.child_ids_size();
  return id_count;
}

std::uint64_t count_leaves(const pb::RoutingTree& tree) {
  return count_ids(tree) - tree.nodes_size();
}

// Adds a node to `tree`, unless `vectors`, which stand for `row_count` rows, have too few distinct
// values.
Status split_leaf(PartitionId leaf_id, std::uint64_t child_count,
                  std::span<const HalfVector> vectors, std::uint64_t row_count,
                  std::size_t thread_count, pb::RoutingTree& tree) {
  std::vector<PartitionId> child_ids(child_count);
  std::iota(child_ids.begin(), child_ids.end(), count_ids(tree) + 1);
  Result<pb::RoutingNode> node =
      routing::train_routing_node(leaf_id, child_ids, vectors, thread_count, row_count);
  if (!node.ok()) return absl::IsFailedPrecondition(node.status()) ? Status() : node.status();
  *tree.add_nodes() = *std::move(node);
  return {};
}

// Returns a training sample to which `samples` contribute in proportion to their rows.
VectorSample merge_samples(const std::vector<VectorSample>& samples) {
  VectorSample merged;
  for (const VectorSample& sample : samples) merged.row_count += sample.row_count;
  for (const VectorSample& sample : samples) {
    if (sample.row_count == 0) continue;
    const std::size_t count = std::min(
        sample.vectors.size(), routing::kTrainingSampleSize * sample.row_count / merged.row_count);
    merged.vectors.insert(merged.vectors.end(), sample.vectors.begin(),
                          sample.vectors.begin() + count);
  }
  return merged;
}

Result<pb::RoutingTree> train_root(const std::vector<VectorSample>& samples,
                                   const planner::ImportLimits& limits, Tier tier,
                                   std::uint64_t partition_count, std::size_t thread_count) {
  const auto [row_count, vectors] = merge_samples(samples);
  if (partition_count == 0) partition_count = limits.count_partitions(tier, row_count);
  partition_count = std::min(partition_count, row_count);
  pb::RoutingTree tree;
  tree.set_root_id(1);
  if (partition_count < 2) return tree;
  RETURN_IF_ERROR(split_leaf(1, partition_count, vectors, row_count, thread_count, tree));
  return tree;
}

pb::TierLayout make_staged_layout(pb::RoutingTree tree, pb::Manifest& manifest) {
  std::vector<PartitionId> ids(count_ids(tree) + 1);  // By placeholder ID.
  std::generate(ids.begin() + 1, ids.end(), [&] { return manifest::allocate_ids(manifest); });
  std::set<PartitionId> leaf_ids(ids.begin() + 1, ids.end());
  tree.set_root_id(ids[1]);
  for (pb::RoutingNode& node : *tree.mutable_nodes()) {
    node.set_id(ids[node.id()]);
    leaf_ids.erase(node.id());
    for (std::uint64_t& child_id : *node.mutable_child_ids()) child_id = ids[child_id];
  }
  pb::TierLayout layout;
  for (const PartitionId id : leaf_ids) layout.add_partitions()->set_id(id);
  *layout.mutable_routing() = std::move(tree);
  return layout;
}

// Each category of the sample stands for as many as each of its rows does.
index::KeyCounts estimate_key_counts(const InputScan& scan, std::span<const ImageRow> sample) {
  std::bitset<std::numeric_limits<CategoryId>::max() + 1> categories;
  for (const ImageRow& row : sample) categories.set(row.category_id);
  return {scan.merchant_ids.size(),
          std::min(categories.count() * scan.get_row_count() / sample.size(), categories.size())};
}

// Measures the size of a hot row if the limits depend on it. Sets the plan's hot_bytes_per_row.
Result<planner::ImportLimits> compute_limits(const ImportContext& context, const InputScan& scan,
                                             const DistinctRows& rows,
                                             const planner::ImportKeys& keys,
                                             const pb::Manifest& manifest, pb::ImportPlan& plan) {
  const std::uint64_t hot_row_count = rows.row_count - rows.aged_row_count;
  planner::ImportLimits limits = planner::compute_import_limits(
      manifest, rows.row_count, hot_row_count, index::kResidentBytesPerRow[Tier::kHot], keys);
  if (hot_row_count > limits.max_hot_row_count ||
      limits.count_partitions(Tier::kHot, hot_row_count) > 1) {
    ASSIGN_OR_RETURN(std::vector<ImageRow> sample, read_product_sample(context, scan));
    ASSIGN_OR_RETURN(const std::uint32_t byte_count,
                     measure_hot_bytes_per_row(std::move(sample), context.options.thread_count));
    limits =
        planner::compute_import_limits(manifest, rows.row_count, hot_row_count, byte_count, keys);
  }
  plan.set_hot_bytes_per_row(std::lround(limits.bytes_per_row[Tier::kHot]));
  return limits;
}

// Sets the plan's tiers and the trees. The newest `hot_count` imported rows are hot.
Status train_tiers(const ImportContext& context, std::span<const ImageRow> sampled_rows,
                   const DistinctRows& rows, const ClusterState& cluster, const Uploads& uploads,
                   const planner::ImportLimits& limits, std::uint64_t hot_count,
                   PreparedImport& prepared) {
  pb::ImportPlan& plan = prepared.plan;
  const std::uint64_t cold_count = rows.row_count - hot_count;
  plan.set_cold_row_count(cold_count);
  RETURN_IF_ERROR(planner::check_cold_capacity(
      cluster.manifest, cold_count + plan.cold_upload_count(), limits.bytes_per_row[Tier::kCold]));
  TimeKey last_cold_key{std::numeric_limits<TimeMs>::min(), 0, 0};
  if (cold_count > 0) {
    ASSIGN_OR_RETURN(last_cold_key, find_key_by_rank(context, rows, cold_count - 1));
    const pb::Manifest& manifest = cluster.manifest;
    const bool has_cold_writes = manifest.watermark() > manifest.reserved_position_count();
    plan.set_watermark_time_ms(
        std::max({std::min(last_cold_key.time_ms, context.start_time_ms),
                  std::min(cluster.cutoff_time_ms, uploads.first_hot_time_ms),
                  has_cold_writes ? manifest.watermark_time_ms() : 0}));
  }

  PerTier<std::vector<VectorSample>> samples;
  samples[Tier::kCold].push_back({cold_count});
  samples[Tier::kHot].push_back({rows.row_count - cold_count});
  for (const ImageRow& row : sampled_rows) {
    const bool is_hot = last_cold_key < TimeKey{row.uploaded_at_ms, row.image_id, 0};
    samples[is_hot ? Tier::kHot : Tier::kCold][0].vectors.push_back(row.vector);
  }
  const ImportOptions& options = context.options;
  for (const Tier tier : kTiers) {
    samples[tier].push_back(uploads.samples[tier]);
    ASSIGN_OR_RETURN(
        prepared.trees[tier],
        train_root(samples[tier], limits, tier,
                   tier == Tier::kHot ? options.hot_partition_count : options.cold_partition_count,
                   options.thread_count));
  }
  return {};
}

// Splits the hot partitions that a builder cannot hold. Routing cannot divide identical vectors,
// and a hot partition is one snapshot. Returns how many of the newest rows can be hot.
Result<std::uint64_t> fit_hot_partitions(std::span<const ImageRow> sample,
                                         const VectorSample& uploads, const ClusterState& cluster,
                                         std::size_t thread_count, PreparedImport& prepared) {
  constexpr int kMaxSplitDepth = 6;
  struct Leaf {
    VectorSample imported;
    VectorSample uploaded;
  };
  const std::uint64_t hot_count = prepared.plan.row_count() - prepared.plan.cold_row_count();
  const double rows_per_sample = 1.0 * prepared.plan.row_count() / sample.size();
  // Uploads count only against a build with scratch files, so they send no row to the cold tier
  // that a builder can hold.
  const auto compute_memory_share = [&](const Leaf& leaf) {
    return std::max(leaf.imported.row_count * index::kInMemoryHotBuildBytesPerRow,
                    (leaf.imported.row_count + leaf.uploaded.row_count) *
                        index::kBuildBytesPerRow[Tier::kHot]) /
           static_cast<double>(cluster.build_budget_bytes);
  };
  std::vector<const ImageRow*> newest_rows;
  newest_rows.reserve(sample.size());
  for (const ImageRow& row : sample) newest_rows.push_back(&row);
  std::ranges::sort(newest_rows, std::greater(), [](const ImageRow* row) {
    return std::pair(row->uploaded_at_ms, row->image_id);
  });
  pb::RoutingTree& tree = prepared.trees[Tier::kHot];
  for (int depth = 0;; ++depth) {
    ASSIGN_OR_RETURN(const auto router, routing::Router::create(tree));
    std::map<PartitionId, Leaf> leaves;
    for (const HalfVector& vector : uploads.vectors) {
      VectorSample& uploaded = leaves[router->assign_partition(vector)].uploaded;
      uploaded.vectors.push_back(vector);
      uploaded.row_count = uploaded.vectors.size() * uploads.row_count / uploads.vectors.size();
    }
    std::uint64_t target_count = hot_count;
    for (std::size_t rank = 0; rank < sample.size() && rank * rows_per_sample < hot_count; ++rank) {
      const HalfVector& vector = newest_rows[rank]->vector;
      Leaf& leaf = leaves[router->assign_partition(vector)];
      leaf.imported.vectors.push_back(vector);
      leaf.imported.row_count = leaf.imported.vectors.size() * rows_per_sample;
      if (compute_memory_share(leaf) > kTargetMemoryShare)
        target_count = std::min<std::uint64_t>(target_count, rank * rows_per_sample);
    }
    std::erase_if(leaves, [&](const auto& leaf) {
      return compute_memory_share(leaf.second) <= kMaxMemoryShare;
    });
    if (leaves.empty()) return hot_count;
    if (depth == kMaxSplitDepth) return target_count;
    const int node_count = tree.nodes_size();
    for (auto& [leaf_id, leaf] : leaves) {
      std::ranges::shuffle(leaf.imported.vectors, std::mt19937_64(leaf_id));
      const VectorSample merged = merge_samples({leaf.imported, leaf.uploaded});
      RETURN_IF_ERROR(split_leaf(leaf_id,
                                 std::ceil(compute_memory_share(leaf) / kTargetMemoryShare),
                                 merged.vectors, merged.row_count, thread_count, tree));
    }
    if (tree.nodes_size() == node_count) return target_count;
  }
}

// The handoff's request remains queued.
void cancel_handoff(pb::Manifest& manifest) {
  manifest::erase_matching(*manifest.mutable_jobs(),
                           [](const pb::Job& job) { return job.kind() == pb::JOB_KIND_HANDOFF; });
}

}  // namespace

PreparedImport start_plan(const ImportContext& context, const InputScan& scan,
                          const DistinctRows& rows) {
  PreparedImport prepared{.start_time_ms = context.start_time_ms,
                          .first_time_ms = std::min(rows.first_time_ms, context.start_time_ms),
                          .last_time_ms = std::min(rows.last_time_ms, context.start_time_ms)};
  pb::ImportPlan& plan = prepared.plan;
  plan.set_source_fingerprint(scan.fingerprint);
  plan.set_row_count(rows.row_count);
  plan.set_state_fingerprint(context.source.get_catalog_state().fingerprint);
  return prepared;
}

Result<planner::ImportKeys> estimate_import_keys(const ImportContext& context,
                                                 const InputScan& scan,
                                                 std::span<const ImageRow> sample) {
  planner::ImportKeys keys{
      estimate_key_counts(scan, sample),
      {context.options.hot_partition_count, context.options.cold_partition_count}};
  if (std::ranges::any_of(sample, &ImageRow::attribute_id)) {
    ASSIGN_OR_RETURN(const std::vector<ImageRow> product_sample,
                     read_product_sample(context, scan));
    keys.attribute_bytes_per_row =
        estimate_attribute_bytes(context.source.get_catalog_state().schema, scan, product_sample);
  }
  return keys;
}

std::uint64_t choose_rows_per_file(const ImportOptions& options, std::uint64_t partition_count) {
  return std::min(std::max(partition_count * kRowsPerSection, kMinRowsPerBatch),
                  options.max_rows_per_batch);
}

Result<PreparedImport> prepare_import(const ImportContext& context, const InputScan& scan,
                                      const DistinctRows& rows, const ClusterState& cluster) {
  PreparedImport prepared = start_plan(context, scan, rows);
  prepared.watermark = cluster.manifest.watermark();
  pb::ImportPlan& plan = prepared.plan;
  ASSIGN_OR_RETURN(const Uploads uploads, sample_uploads(cluster));
  plan.set_hot_upload_count(uploads.samples[Tier::kHot].row_count);
  plan.set_cold_upload_count(uploads.samples[Tier::kCold].row_count);
  // Later uploads follow the start of the import, and so every imported row.
  if (uploads.first_hot_time_ms < prepared.last_time_ms) {
    plan.mutable_overlap()->set_first_upload_time_ms(uploads.first_hot_time_ms);
    plan.mutable_overlap()->set_last_imported_time_ms(prepared.last_time_ms);
  }
  ASSIGN_OR_RETURN(const std::vector<ImageRow> sample, read_sample(context, scan));
  ASSIGN_OR_RETURN(const planner::ImportKeys keys, estimate_import_keys(context, scan, sample));
  ASSIGN_OR_RETURN(const planner::ImportLimits limits,
                   compute_limits(context, scan, rows, keys, cluster.manifest, plan));
  const LogPosition last_position = cluster.manifest.reserved_position_count();
  std::uint64_t hot_count = std::min(
      {rows.row_count - rows.aged_row_count,
       limits.max_hot_row_count - std::min(limits.max_hot_row_count, plan.hot_upload_count()),
       last_position - std::min(last_position, prepared.watermark)});
  while (true) {
    RETURN_IF_ERROR(
        train_tiers(context, sample, rows, cluster, uploads, limits, hot_count, prepared));
    ASSIGN_OR_RETURN(const std::uint64_t buildable_count,
                     fit_hot_partitions(sample, uploads.samples[Tier::kHot], cluster,
                                        context.options.thread_count, prepared));
    if (std::exchange(hot_count, buildable_count) == buildable_count) break;
  }
  const std::uint64_t partition_count =
      count_leaves(prepared.trees[Tier::kHot]) + count_leaves(prepared.trees[Tier::kCold]);
  plan.set_rows_per_file(choose_rows_per_file(context.options, partition_count));
  return prepared;
}

void suspend_handoffs(TimeMs expires_at_ms, pb::Manifest& manifest) {
  cancel_handoff(manifest);
  manifest::add_pin(manifest, manifest::kImportTrainingPin, expires_at_ms);
}

pb::Job& add_pending_job(const PreparedImport& prepared, pb::Manifest& manifest) {
  // The watermark stays until the import ends.
  cancel_handoff(manifest);
  manifest::remove_pin(manifest, manifest::kImportTrainingPin);

  pb::Job& job = manifest::add_job(manifest, pb::JOB_KIND_IMPORT, prepared.start_time_ms);
  *job.mutable_import_plan() = prepared.plan;
  pb::PendingImport& pending = *manifest.mutable_pending_import();
  pending.set_id(job.id());
  pending.set_first_position(manifest.unused_position_count() - prepared.plan.row_count() + 1);
  pending.set_last_position(manifest.unused_position_count());
  pending.set_first_time_ms(prepared.first_time_ms);
  pending.set_last_time_ms(prepared.last_time_ms);
  return job;
}

pb::RowSet allocate_import_files(int partition_count, pb::Manifest& manifest) {
  // Each tier's files have their own ID, so that they are collected separately.
  pb::RowSet files;
  files.set_key_prefix(manifest::make_build_prefix(manifest::allocate_ids(manifest)) + "import-" +
                       generate_random_token(4));
  files.set_max_section_count(partition_count);
  return files;
}

void add_import_job(const PreparedImport& prepared, pb::Manifest& manifest) {
  pb::Job& job = add_pending_job(prepared, manifest);
  for (const Tier tier : kTiers) {
    if (tier == Tier::kCold && prepared.plan.cold_row_count() == 0) continue;
    const pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, tier) =
        make_staged_layout(prepared.trees[tier], manifest);
    manifest::get_mutable_import_files(*job.mutable_import_plan(), tier) =
        allocate_import_files(staged.partitions_size(), manifest);
  }
}

Status remove_import(pb::Manifest& manifest) {
  if (!manifest.has_pending_import() && !manifest.has_import_preparation()) {
    return absl::NotFoundError("no import is in progress");
  }
  manifest.clear_pending_import();
  manifest.clear_import_preparation();
  // After a first import's commit, the pin is not that of the removed import.
  if (manifest.imported_through_position() == 0) remove_versions_pin(manifest);
  manifest::remove_pin(manifest, manifest::kImportTrainingPin);
  manifest::erase_matching(*manifest.mutable_jobs(),
                           [](const pb::Job& job) { return job.kind() == pb::JOB_KIND_IMPORT; });
  return {};
}

}  // namespace kestrel::bulk_import
