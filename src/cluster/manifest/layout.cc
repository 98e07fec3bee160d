#include "cluster/manifest/layout.h"

#include "cluster/manifest/append.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

namespace kestrel::manifest {

namespace {

std::vector<const pb::Partition*> concatenate_partitions(const pb::TierLayout& hot,
                                                         const pb::TierLayout& cold) {
  std::vector<const pb::Partition*> partitions;
  for (const pb::TierLayout* layout : {&hot, &cold}) {
    for (const auto& partition : layout->partitions()) partitions.push_back(&partition);
  }
  return partitions;
}

}  // namespace

pb::RowSet get_import_files(const pb::ImportPlan& plan, Tier tier) {
  if (plan.key_prefix().empty()) return tier == Tier::kHot ? plan.hot_files() : plan.cold_files();
  pb::RowSet files;
  files.set_key_prefix(plan.key_prefix());
  files.set_file_count(plan.file_count());
  return files;
}

pb::Manifest make_initial_manifest() {
  pb::Manifest manifest;
  for (const Tier tier : kTiers) {
    pb::TierLayout& layout = get_mutable_layout(manifest, tier);
    pb::Partition& partition = *layout.add_partitions();
    partition.set_id(allocate_ids(manifest));
    layout.mutable_routing()->set_root_id(partition.id());
    if (tier == Tier::kHot) partition.add_segments()->set_id(allocate_ids(manifest));
  }
  return manifest;
}

void skip_ids(pb::Manifest& manifest, std::uint32_t random_value) {
  constexpr std::uint64_t kMinSkippedIdCount = 1 << 24;
  allocate_ids(manifest, kMinSkippedIdCount + random_value);
}

std::uint64_t allocate_ids(pb::Manifest& manifest, std::uint64_t id_count) {
  const std::uint64_t first_id = manifest.last_id() + 1;
  manifest.set_last_id(manifest.last_id() + id_count);
  return first_id;
}

std::vector<const pb::RoutingTree*> list_routing_trees(const pb::Manifest& manifest) {
  std::vector trees = {&manifest.hot().routing(), &manifest.cold().routing()};
  for (const pb::Job& job : manifest.jobs()) {
    for (const Tier tier : kTiers) trees.push_back(&get_staged_layout(job, tier).routing());
  }
  return trees;
}

std::vector<const pb::Partition*> list_partitions(const pb::Manifest& manifest) {
  return concatenate_partitions(manifest.hot(), manifest.cold());
}

std::vector<const pb::Partition*> list_staged_partitions(const pb::Job& job) {
  return concatenate_partitions(job.staged_hot(), job.staged_cold());
}

std::uint64_t count_built_rows(const pb::Partition& partition) {
  std::uint64_t row_count = 0;
  for (const auto& segment : partition.segments()) row_count += segment.row_count();
  return row_count;
}

std::size_t count_assigned_partitions(const pb::Manifest& manifest, const std::string& node_name) {
  const auto count_in_layout = [&](const pb::TierLayout& layout) {
    return std::ranges::count_if(layout.partitions(), [&](const pb::Partition& partition) {
      return contains_name(partition.replicas(), node_name) ||
             contains_name(partition.pending_replicas(), node_name);
    });
  };
  std::size_t partition_count = count_in_layout(manifest.hot()) + count_in_layout(manifest.cold());
  for (const auto& job : manifest.jobs()) {
    partition_count += count_in_layout(job.staged_hot()) + count_in_layout(job.staged_cold());
  }
  return partition_count;
}

std::uint64_t estimate_imported_partition_rows(const pb::Job& job, Tier tier) {
  const pb::ImportPlan& plan = job.import_plan();
  const std::uint64_t row_count =
      tier == Tier::kCold ? plan.cold_row_count() + plan.cold_upload_count()
                          : plan.row_count() - plan.cold_row_count() + plan.hot_upload_count();
  return row_count / std::max(get_staged_layout(job, tier).partitions_size(), 1);
}

pb::Job& add_job(pb::Manifest& manifest, pb::JobKind kind, TimeMs start_time_ms) {
  pb::Job& job = *manifest.add_jobs();
  job.set_id(allocate_ids(manifest));
  job.set_kind(kind);
  job.set_started_at_ms(start_time_ms);
  return job;
}

PartitionId get_source_partition_id(const pb::Job& job) {
  return job.joined_partition_ids().empty() ? job.partition_id() : job.joined_partition_ids(0);
}

const pb::Job* find_superseding_job(const pb::Manifest& manifest, PartitionId partition_id) {
  const auto has_segments = [](const auto& partition) { return !partition.segments().empty(); };
  for (const pb::Job& job : manifest.jobs()) {
    if (is_append(job)) continue;
    const bool is_source = job.kind() == pb::JOB_KIND_IMPORT
                               ? find_by_id(manifest.hot().partitions(), partition_id) != nullptr
                               : get_source_partition_id(job) == partition_id;
    const pb::TierLayout& staged = job.has_staged_hot() ? job.staged_hot() : job.staged_cold();
    if (is_source && std::ranges::any_of(staged.partitions(), has_segments)) {
      return &job;
    }
  }
  return nullptr;
}

const pb::Job* find_job(const pb::Manifest& manifest, pb::JobKind kind) {
  for (const auto& job : manifest.jobs()) {
    if (job.kind() == kind) return &job;
  }
  return nullptr;
}

const pb::Job* find_partition_job(const pb::Manifest& manifest, PartitionId partition_id) {
  for (const auto& job : manifest.jobs()) {
    if (job.partition_id() == partition_id ||
        std::ranges::count(job.joined_partition_ids(), partition_id) > 0) {
      return &job;
    }
  }
  return nullptr;
}

const pb::TierLayout* find_imported_layout(const pb::Manifest& manifest,
                                           const pb::BuildSpec& spec) {
  const pb::Job* job = find_job(manifest, pb::JOB_KIND_IMPORT);
  if (job == nullptr || !stages_layouts(*job)) return nullptr;
  const pb::TierLayout& staged = get_staged_layout(*job, get_tier(spec));
  return find_by_id(staged.partitions(), spec.partition_id()) != nullptr ? &staged : nullptr;
}

const pb::RoutingTree& get_build_routing(const pb::Manifest& manifest, const pb::BuildSpec& spec) {
  if (const pb::TierLayout* layout = find_imported_layout(manifest, spec)) return layout->routing();
  const pb::Job* job = find_partition_job(manifest, spec.partition_id());
  const bool is_join = job != nullptr && job->kind() == pb::JOB_KIND_JOIN;
  return (is_join ? get_staged_layout(*job, get_tier(spec)) : get_layout(manifest, get_tier(spec)))
      .routing();
}

std::string get_job_kind_name(pb::JobKind kind) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::JobKind_Name(kind), "JOB_KIND_"));
}

std::size_t count_completed_tasks(const pb::Job& job) {
  return std::ranges::count_if(job.tasks(), &pb::Task::has_result);
}

}  // namespace kestrel::manifest
