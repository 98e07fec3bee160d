#pragma once

#include "cluster/proto/manifest.pb.h"

namespace kestrel::planner {

// Replaces committed partitions with the job's staged ones, moves the watermark if the job does,
// and removes the job. Requires every task to be complete and staged.
void commit_job(std::uint64_t job_id, pb::Manifest& manifest);

}  // namespace kestrel::planner
