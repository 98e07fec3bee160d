// Loads a row source into a running cluster. docs/import.md describes the steps.
#pragma once

#include "cluster/config/node_context.h"
#include "tools/import/import_options.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Returns the value for ImportOptions::start_position.
Result<LogPosition> get_start_position(const config::ClusterContext& context);

// Starts, joins or resumes the import of `source`, and returns once it is committed. A cluster
// that already has images receives the rows as uploads. Prints progress to standard error.
Status import_rows(const config::ClusterContext& context, RowSource& source,
                   const ImportOptions& options);

// Discards an uncommitted import.
Status abort_import(const config::ClusterContext& context);

}  // namespace kestrel::bulk_import
