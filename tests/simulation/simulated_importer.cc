#include "simulation/simulated_importer.h"

#include "cluster/manifest/append.h"
#include "cluster/manifest/layout.h"
#include "cluster/routing/router.h"
#include "simulation/versioned_writes.h"
#include "tools/import/append_plan.h"

namespace kestrel::simulation {
namespace {

// Half of the IDs are also those of the uploads and deletes.
constexpr ImageId kMaxAppendedImageId = 600;
constexpr ProductId kAppendedProductId = UINT64_MAX;

void add_random_append_job(Scheduler& scheduler, pb::Manifest& next) {
  bulk_import::PreparedAppend prepared;
  prepared.import.plan.set_row_count(scheduler.draw_between(1, 30));
  prepared.import.plan.set_cold_row_count(prepared.import.plan.row_count());
  prepared.import.plan.mutable_append_counts();
  if (scheduler.draw_percent(30)) {
    const auto& partitions = next.cold().partitions();
    pb::RoutingNode& split = prepared.splits.emplace_back();
    split.set_id(partitions[scheduler.draw_between(0, partitions.size() - 1)].id());
    split.mutable_child_ids()->Resize(scheduler.draw_between(2, 3), 0);
  }
  bulk_import::add_append_job(prepared, next);
}

// Skips the IDs that earlier imports have. The builders must drop the rows that any write masks.
void write_appended_rows(SimulatedCluster& cluster, const pb::Manifest& manifest,
                         const pb::Job& job) {
  const std::string& key = job.import_plan().cold_files().key_prefix();
  if (cluster.objects.contains(key)) return;
  const pb::TierLayout& layout =
      manifest::stages_layouts(job) ? job.staged_cold() : manifest.cold();
  const auto router = routing::Router::create(layout.routing()).value();
  std::set<ImageId> used_ids;
  for (LogPosition position = manifest.unused_position_count() + 1;
       position <= manifest.reserved_position_count(); ++position) {
    used_ids.insert(cluster.history.get_row(position).image_id);
  }
  const pb::PendingImport& pending = manifest.pending_import();
  for (LogPosition position = pending.first_position(); position <= pending.last_position();
       ++position) {
    ImageId id = cluster.scheduler.draw_between(1, kMaxAppendedImageId);
    while (!used_ids.insert(id).second) ++id;
    pb::ImageUpload upload;
    add_random_image(cluster.scheduler, id, kAppendedProductId, 1, upload);
    RecordHistory::Row row{id, kAppendedProductId};
    std::memcpy(&row.vector, upload.vectors().data(), sizeof(HalfVector));
    cluster.history.add_appended_row(position, row);
    cluster.objects[key][router->assign_partition(row.vector)].push_back(position);
  }
}

}  // namespace

void advance_append(SimulatedCluster& cluster, bool may_start) {
  const pb::Manifest& current = *cluster.history.get_latest_state().manifest;
  if (current.version() == 0) return;
  pb::Manifest next = current;
  const pb::Job* job = manifest::find_job(current, pb::JOB_KIND_IMPORT);
  if (!current.has_import_preparation()) {
    // Like the command without --base-position.
    if (!may_start || current.expired_position() > 0 || !cluster.scheduler.draw_percent(20)) return;
    next.mutable_import_preparation()->set_id(manifest::allocate_ids(next));
    next.mutable_import_preparation()->set_is_append(true);
  } else if (may_start && cluster.scheduler.draw_percent(3)) {
    check_property(bulk_import::remove_import(next).ok(), "cannot abort the import");
  } else if (job == nullptr) {
    add_random_append_job(cluster.scheduler, next);
  } else if (!job->import_plan().are_files_written()) {
    write_appended_rows(cluster, current, *job);
    pb::ImportPlan& plan =
        *manifest::find_by_id(*next.mutable_jobs(), job->id())->mutable_import_plan();
    plan.set_are_files_written(true);
    plan.mutable_cold_files()->set_file_count(1);
  } else {
    return;
  }
  cluster.update_manifest(current, next);
}

}  // namespace kestrel::simulation
