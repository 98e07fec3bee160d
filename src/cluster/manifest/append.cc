#include "cluster/manifest/append.h"

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {

bool stages_layouts(const pb::Job& job) {
  return job.kind() == pb::JOB_KIND_IMPORT && (!is_append(job) || job.staged_cold().has_routing());
}

bool extends_partitions(const pb::Job& job) {
  return job.kind() == pb::JOB_KIND_HANDOFF || (is_append(job) && !stages_layouts(job));
}

bool is_import_committed(const pb::Manifest& manifest, std::uint64_t import_id) {
  return import_id == manifest.import_id() ||
         find_by_id(manifest.appended_imports(), import_id) != nullptr;
}

const pb::AppendedImport* find_appended_import(const pb::Manifest& manifest,
                                               std::uint64_t preparation_id) {
  const auto& imports = manifest.appended_imports();
  const auto found =
      std::ranges::find(imports, preparation_id, &pb::AppendedImport::preparation_id);
  return found == imports.end() ? nullptr : &*found;
}

LogPosition get_last_appended_position(const pb::Manifest& manifest) {
  for (const pb::AppendedImport& appended : manifest.appended_imports()) {
    if (appended.last_position() > 0) return appended.last_position();
  }
  return 0;
}

void finish_preparation(pb::Manifest& manifest) {
  if (const pb::ImportPreparation& preparation = manifest.import_preparation();
      preparation.has_snapshot_version()) {
    manifest.set_snapshot_version(
        std::max(manifest.snapshot_version(), preparation.snapshot_version()));
  }
  manifest.clear_pending_import();
  manifest.clear_import_preparation();
}

int find_base_segment_index(const pb::Partition& partition) {
  int base_index = 0;
  for (int index = 1;
       index < partition.segments_size() && partition.segments(index - 1).is_prepended(); ++index) {
    if (partition.segments(index).row_count() >= partition.segments(base_index).row_count())
      base_index = index;
  }
  return base_index;
}

const pb::RoutingNode* find_appended_split(const pb::Manifest& manifest, PartitionId child_id) {
  const pb::Job* job = find_job(manifest, pb::JOB_KIND_IMPORT);
  if (job == nullptr || !is_append(*job)) return nullptr;
  for (const pb::RoutingNode& node : job->staged_cold().routing().nodes()) {
    if (std::ranges::count(node.child_ids(), child_id) > 0)
      return find_by_id(manifest.cold().partitions(), node.id()) != nullptr ? &node : nullptr;
  }
  return nullptr;
}

pb::Partition prepend_segments(const pb::Partition& committed, const pb::Partition& output) {
  pb::Partition partition = committed;
  *partition.mutable_segments() = output.segments();
  const LogPosition end_position = output.segments().rbegin()->through_position();
  for (const pb::Segment& segment : committed.segments()) {
    if (segment.through_position() <= end_position) continue;
    // Its range may have begun with unused positions.
    (*partition.add_segments() = segment)
        .set_after_position(std::max(segment.after_position(), end_position));
  }
  const bool has_later_segments = partition.segments_size() > output.segments_size();
  for (int index = 0; index < output.segments_size(); ++index)
    partition.mutable_segments(index)->set_is_prepended(has_later_segments);
  return partition;
}

void commit_append(const pb::Job& job, pb::Manifest& manifest) {
  if (stages_layouts(job)) {
    *manifest.mutable_cold() = job.staged_cold();
  } else {
    for (pb::Partition& partition : *manifest.mutable_cold()->mutable_partitions()) {
      *partition.mutable_segments() =
          find_by_id(job.staged_cold().partitions(), partition.id())->segments();
    }
  }
  const pb::PendingImport& pending = manifest.pending_import();
  manifest.set_watermark(std::max(manifest.watermark(), pending.last_position()));
  manifest.set_unused_position_count(pending.first_position() - 1);
  manifest.set_imported_through_position(manifest.reserved_position_count());
  manifest.set_first_time_ms(std::min(manifest.first_time_ms(), pending.first_time_ms()));
  manifest.set_last_appended_time_ms(
      std::max(manifest.last_appended_time_ms(), pending.last_time_ms()));

  pb::AppendedImport& appended = *manifest.add_appended_imports();
  appended.set_preparation_id(manifest.import_preparation().id());
  appended.set_id(pending.id());
  appended.set_first_position(pending.first_position());
  appended.set_last_position(pending.last_position());
  appended.set_base_position(pending.base_position());
  std::uint64_t added_count = 0;
  for (const pb::Task& task : job.tasks()) added_count += task.result().appended_row_count();
  pb::AppendCounts& counts = *appended.mutable_counts() = job.import_plan().append_counts();
  counts.set_removed_count(counts.removed_count() + counts.added_count() - added_count);
  counts.set_added_count(added_count);
  finish_preparation(manifest);
}

}  // namespace kestrel::manifest
