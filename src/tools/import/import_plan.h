// Divides an import's rows between the tiers, trains their routing, and edits the manifest's
// import job.
#pragma once

#include "base/tier.h"
#include "cluster/proto/log.pb.h"
#include "cluster/proto/manifest.pb.h"
#include "roles/controller/planner/import_admission.h"
#include "tools/import/deduplication.h"
#include "tools/import/uploaded_rows.h"

namespace kestrel::bulk_import {

// An import job before it has IDs. Training takes long, so it is kept across version conflicts.
struct PreparedImport {
  pb::ImportPlan plan;
  LogPosition watermark = 0;  // The plan is valid only while the manifest has this one.
  TimeMs start_time_ms = 0;
  TimeMs first_time_ms = 0;
  TimeMs last_time_ms = 0;
  // With placeholder IDs, which count from the root's 1. Without nodes for at most one partition.
  PerTier<pb::RoutingTree> trees;
};

struct ClusterState {
  const pb::Manifest& manifest;
  LogPosition position = 0;  // The log's.
  RecordReader read_records;
  TimeMs cutoff_time_ms = 0;                      // That of DistinctRows::aged_row_count.
  std::uint64_t build_budget_bytes = UINT64_MAX;  // Of the largest builder.
  pb::ClusterStatus status = {};
};

// The parts that prepare_append and add_append_job share with the first import.
PreparedImport start_plan(const ImportContext& context, const InputScan& scan,
                          const DistinctRows& rows);
Result<planner::ImportKeys> estimate_import_keys(const ImportContext& context,
                                                 const InputScan& scan,
                                                 std::span<const ImageRow> sample);
std::uint64_t choose_rows_per_file(const ImportOptions& options, std::uint64_t partition_count);
pb::Job& add_pending_job(const PreparedImport& prepared, pb::Manifest& manifest);
pb::RowSet allocate_import_files(int partition_count, pb::Manifest& manifest);

// Aged rows go to the cold tier, and so do the next oldest if the rest would exceed the hot
// capacity, or give one hot partition more rows than a builder can hold. Uploads keep their tier,
// so every row is cold if an upload already is.
Result<PreparedImport> prepare_import(const ImportContext& context, const InputScan& scan,
                                      const DistinctRows& rows, const ClusterState& cluster);

// Cancels a running handoff, and lets none start before `expires_at_ms` or the import's job.
void suspend_handoffs(TimeMs expires_at_ms, pb::Manifest& manifest);

// Gives the import the last of the reserved positions, and adds its job.
void add_import_job(const PreparedImport& prepared, pb::Manifest& manifest);

// Removes an uncommitted import. The log discards what it staged. kNotFound if there is none.
Status remove_import(pb::Manifest& manifest);

}  // namespace kestrel::bulk_import
