// Turns a row source into an import job, without I/O other than reading the source.
#pragma once

#include "cluster/proto/manifest.pb.h"
#include "tools/import/import_options.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// An import job before it has IDs. Training takes long, so it is kept across version conflicts.
struct PreparedImport {
  pb::ImportPlan plan;
  LogPosition start_position = 0;
  TimeMs start_time_ms = 0;
  TimeMs first_time_ms = 0;
  TimeMs last_time_ms = 0;
  // Without children if the tier needs at most one partition.
  pb::RoutingNode hot_root;
  pb::RoutingNode cold_root;
};

struct PreparationOptions {
  TimeMs start_time_ms = 0;
  TimeMs hot_age_ms = 0;
  ImportOptions import_options;
};

// Rows older than hot_age_ms go to the cold tier, and so do the next oldest if the rest would
// exceed the hot capacity in `manifest`.
Result<PreparedImport> prepare_import(const RowSource& source, const pb::Manifest& manifest,
                                      const PreparationOptions& options);

// Makes `update` reserve the import's positions and add its job.
void add_import_job(const PreparedImport& prepared, pb::ManifestUpdate& update);

// Removes an uncommitted import. Its positions stay empty. kNotFound if there is none.
Status remove_import_job(pb::Manifest& manifest);

}  // namespace kestrel::bulk_import
