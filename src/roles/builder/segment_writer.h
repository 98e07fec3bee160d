#pragma once

#include <span>

#include "base/image_row.h"
#include "index/simd/scratch_space.h"
#include "roles/builder/row_loader.h"

namespace kestrel::builder {

// The peak memory of building an index for the task, per row, the rows included.
std::uint64_t get_build_bytes_per_row(const pb::Task& task, bool uses_scratch_files);
// True if the task is a hot build whose estimated rows fit `budget_bytes` only with scratch files.
bool needs_scratch_files(const pb::Task& task, std::uint64_t budget_bytes);

// Builds and verifies the index file of `rows`, and stores it with their row files. Both are
// durable on return. `rows` must reflect context.state.position.
Result<pb::Segment> write_segment(const TaskContext& context, SegmentId segment_id,
                                  LogPosition through_position, LoadedRows loaded,
                                  const simd::ScratchSpace& scratch);

}  // namespace kestrel::builder
