// Runs the stages of an import without a cluster.
#pragma once

#include "cluster/manifest/layout.h"
#include "cluster/manifest/update.h"
#include "tools/import/import_files.h"
#include "tools/import/import_plan.h"

namespace kestrel {

// Adds the job to a manifest that has reserved positions, writes the files, and returns the
// resulting manifest. The log ends at `position`. Rows older than 150 days are cold.
inline Result<pb::Manifest> write_test_import(const bulk_import::ImportContext& context,
                                              const pb::Manifest& current, LogPosition position,
                                              const bulk_import::RecordReader& read_records) {
  const TimeMs cutoff_time_ms = context.start_time_ms - convert_days_to_ms(150);
  ASSIGN_OR_RETURN(const auto scan, scan_input(context));
  ASSIGN_OR_RETURN(const auto rows, deduplicate_rows(context, scan, {cutoff_time_ms}));
  ASSIGN_OR_RETURN(
      const auto prepared,
      prepare_import(context, scan, rows, {current, position, read_records, cutoff_time_ms}));
  pb::Manifest next = current;
  add_import_job(prepared, next);
  ASSIGN_OR_RETURN(
      next, manifest::apply_update(current, manifest::make_update(current, next), position + 1));
  ASSIGN_OR_RETURN(*next.mutable_jobs()->rbegin()->mutable_import_plan(),
                   write_import_files(context, scan, rows, next));
  return next;
}

}  // namespace kestrel
