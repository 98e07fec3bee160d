#pragma once

#include <span>

#include "base/image_row.h"
#include "roles/builder/task_context.h"

namespace kestrel::builder {

// The peak memory of building an index for the task, per row, the rows included.
std::uint64_t get_build_bytes_per_row(const pb::Task& task);

// Builds and verifies the index file of `rows`, and stores it with their row files. Both are
// durable on return. `rows` must reflect context.state.position.
Result<pb::Segment> write_segment(const TaskContext& context, SegmentId segment_id,
                                  LogPosition through_position, std::vector<ImageRow> rows);

}  // namespace kestrel::builder
