// Loads a row source into a running cluster. docs/import.md describes the steps. Each function
// prints its progress to standard error and its result to standard output.
#pragma once

#include "cluster/config/node_context.h"
#include "tools/import/import_options.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Starts, joins or resumes the bulk import of `source`, and returns once it is committed. Returns
// kFailedPrecondition if the cluster has no reserved positions or, unless it appends, the bulk
// import of another source.
Status import_rows(const config::ClusterContext& cluster, const RowSource& source,
                   const ImportOptions& options);

// Sends the rows as uploads. See upload_rows.
Status import_as_uploads(const config::ClusterContext& cluster, const RowSource& source,
                         const ImportOptions& options);

// For a source without files of rows.
Status import_catalog_state(const config::ClusterContext& cluster, const RowSource& source,
                            const ImportOptions& options);

// Validates and describes the rows.
Status check_rows(const RowSource& source, const ImportOptions& options);

// Discards an uncommitted import.
Status abort_import(const config::ClusterContext& cluster);

}  // namespace kestrel::bulk_import
