// Recovers the rows of damaged row files from an index file. Bulk-imported rows are not in the log,
// so they have no other copy.
#pragma once

#include "cluster/manifest/layout.h"
#include "roles/builder/task_context.h"

namespace kestrel::builder {

// Writes the rows of a committed `segment` as a new row set of the attempt. Rows in intact files
// keep their vectors; the others get the index's quantized vectors. Fails if the index file
// is damaged too.
Result<pb::RowSet> recover_segment_rows(const TaskContext& context, Tier tier,
                                        const pb::Segment& segment);

}  // namespace kestrel::builder
