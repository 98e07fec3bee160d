#include "roles/controller/planner/job_commit.h"

#include "cluster/manifest/append.h"
#include "cluster/manifest/task_factory.h"
#include "roles/controller/planner/partition_joiner.h"

namespace kestrel::planner {
namespace {

void commit_import(const pb::Job& job, pb::Manifest& manifest) {
  const pb::ImportPlan& plan = job.import_plan();
  const pb::PendingImport& pending = manifest.pending_import();
  const bool has_cold_rows = plan.cold_row_count() > 0;
  *manifest.mutable_hot() = job.staged_hot();
  if (has_cold_rows) *manifest.mutable_cold() = job.staged_cold();
  manifest.set_watermark(manifest::get_import_watermark(manifest, job));
  manifest.set_watermark_time_ms(
      has_cold_rows ? plan.watermark_time_ms()
                    : std::min(manifest.watermark_time_ms(), pending.first_time_ms()));
  manifest.set_first_time_ms(std::min(manifest.first_time_ms(), pending.first_time_ms()));
  if (plan.has_earlier_uploads()) *manifest.mutable_earlier_uploads() = plan.earlier_uploads();
  if (plan.has_overlap()) *manifest.mutable_import_overlap() = plan.overlap();
  if (pending.id() != 0) manifest.set_unused_position_count(pending.first_position() - 1);
  manifest.set_import_id(pending.id());
  manifest.set_imported_state_fingerprint(plan.state_fingerprint());
  manifest.set_imported_through_position(pending.last_position());
  manifest.set_imported_source_fingerprint(plan.source_fingerprint());
  manifest::finish_preparation(manifest);
  // Only the rewrites of a cold partition that stays are still valid.
  manifest::erase_matching(*manifest.mutable_jobs(), [&](const pb::Job& other) {
    return manifest::find_by_id(manifest.cold().partitions(), other.partition_id()) == nullptr;
  });
}

void commit_handoff(const pb::Job& job, pb::Manifest& manifest) {
  for (const auto& staged : job.staged_cold().partitions()) {
    auto& partitions = *manifest.mutable_cold()->mutable_partitions();
    if (auto* partition = manifest::find_by_id(partitions, staged.id())) {
      *partition->mutable_segments() = staged.segments();
    } else {
      // No cold partition splits during a handoff. If one has, the log refuses this manifest.
      *partitions.Add() = staged;
    }
  }
  const pb::TaskResult& shuffle = job.tasks(0).result();
  manifest.set_watermark(shuffle.watermark());
  manifest.set_watermark_time_ms(
      std::max(manifest.watermark_time_ms(), shuffle.watermark_time_ms()));
  if (shuffle.earlier_uploads_time_ms() > manifest.earlier_uploads().watermark_time_ms()) {
    manifest.mutable_earlier_uploads()->set_watermark_time_ms(shuffle.earlier_uploads_time_ms());
  }
}

void commit_rewrite(const pb::Job& job, pb::Manifest& manifest) {
  const Tier tier = manifest::get_tier(job.tasks(0).build());
  const pb::TierLayout& staged = manifest::get_staged_layout(job, tier);
  pb::TierLayout& layout = manifest::get_mutable_layout(manifest, tier);
  if (staged.has_routing()) {
    *layout.mutable_routing()->add_nodes() =
        *manifest::find_by_id(staged.routing().nodes(), job.partition_id());
  }
  google::protobuf::RepeatedPtrField<pb::Partition> previous_partitions;
  previous_partitions.Swap(layout.mutable_partitions());
  for (const pb::Partition& previous : previous_partitions) {
    if (previous.id() != job.partition_id()) {
      *layout.add_partitions() = previous;
      continue;
    }
    // Children take the parent's index, placement and any rebuild requested meanwhile.
    for (const pb::Partition& output : staged.partitions()) {
      pb::Partition& partition = *layout.add_partitions() = previous;
      partition.set_id(output.id());
      *partition.mutable_segments() = output.segments();
      partition.set_search_share(previous.search_share() / staged.partitions_size());
      if (job.kind() == pb::JOB_KIND_SPLIT) {
        partition.set_unsplittable_row_count(output.unsplittable_row_count());
        partition.clear_peak_row_count();
      }
    }
  }
}

}  // namespace

void commit_job(std::uint64_t job_id, pb::Manifest& manifest) {
  const pb::Job job = *manifest::find_by_id(manifest.jobs(), job_id);
  manifest::erase_matching(*manifest.mutable_jobs(),
                           [&](const pb::Job& other) { return other.id() == job_id; });
  switch (job.kind()) {
    case pb::JOB_KIND_IMPORT:
      return manifest::is_append(job) ? manifest::commit_append(job, manifest)
                                      : commit_import(job, manifest);
    case pb::JOB_KIND_HANDOFF:
      return commit_handoff(job, manifest);
    case pb::JOB_KIND_JOIN:
      return commit_join(job, manifest);
    default:
      return commit_rewrite(job, manifest);
  }
}

}  // namespace kestrel::planner
