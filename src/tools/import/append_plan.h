// The planning stage of `kestrel import --append`. See cluster/manifest/append.h.
#pragma once

#include "tools/import/import_plan.h"

namespace kestrel::bulk_import {

struct PreparedAppend {
  PreparedImport import;  // Without trees.
  // Each divides a committed cold partition. Its child IDs are placeholders.
  std::vector<pb::RoutingNode> splits;
};

// Returns kResourceExhausted if the cold nodes cannot hold the rows. Requires at least one row.
Result<PreparedAppend> prepare_append(const ImportContext& context, const InputScan& scan,
                                      const DistinctRows& rows, const pb::Manifest& manifest);

// Cancels the jobs that change the cold tier, which start again after the import. Changes nothing
// if a partition of `splits` no longer exists. If such a job has staged a tree, a first call may
// only cancel it.
void add_append_job(const PreparedAppend& prepared, pb::Manifest& manifest);

// Ends the preparation of an import that skips all of its rows.
void commit_empty_append(const DistinctRows& rows, pb::Manifest& manifest);

}  // namespace kestrel::bulk_import
