// Loads a row source into a running cluster, as docs/import.md describes. Each function prints its
// progress to standard error and its result to standard output. A first import has five steps:
//
// 1. Read and check every row, and keep the newest of each image ID.
// 2. Train both tiers' routing on a sample. Until the commit, searches report the reserved
//    positions as missing, and handoffs wait. A handoff that commits first repeats the training.
// 3. Stage the rules and delistings in the log, read the input again, and write row files. Discard
//    the import if a file has changed, or if the log refuses the rules or versions.
// 4. Builders build all partitions, with the uploads so far. This needs no running command.
// 5. One log record commits the whole import.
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
