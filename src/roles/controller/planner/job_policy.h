// Decides when a handoff, snapshot, merge, rebuild or split starts.
//
// A partition belongs to at most one job, and a handoff or import takes the whole cold tier. The
// segments and routing that a job was planned from are therefore unchanged when it commits.
#pragma once

#include "roles/controller/planner/blocked_jobs.h"

namespace kestrel::planner {

// `has_watermark_moved` is true if the same update commits a handoff or an import.
void start_jobs(const ClusterView& view, bool has_watermark_moved, BlockedJobs& blocked_jobs,
                pb::Manifest& manifest);

bool is_cold_rewrite(const pb::Job& job);

// Plans the task of a job that rewrites one partition again. While it waited for a builder, the
// watermark may have moved and the partition may have outgrown a single build.
void refresh_rewrite_task(const ClusterView& view, const pb::Manifest& manifest, pb::Job& job);

}  // namespace kestrel::planner
