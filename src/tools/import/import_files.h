// The last stages of an import: write the rows with their positions, in one section per partition.
// A file holds a fixed set of rows, so any process can write it, and writing it again is harmless.
#pragma once

#include "cluster/proto/manifest.pb.h"
#include "tools/import/row_ranking.h"

namespace kestrel::bulk_import {

// Writes the files of the import job in `manifest`. Returns the job's plan with are_files_written.
Result<pb::ImportPlan> write_import_files(const ImportContext& context, const InputScan& scan,
                                          const DistinctRows& rows, const pb::Manifest& manifest);

}  // namespace kestrel::bulk_import
