#pragma once

#include "index/simd/scratch_space.h"
#include "roles/builder/task_context.h"

namespace kestrel::builder {

using RowFilter = std::function<bool(const ImageRow&)>;

struct LoadedRows {
  std::pmr::vector<ImageRow> rows;
  const std::shared_ptr<std::pmr::memory_resource> attribute_memory = nullptr;
  AttributeTable attributes = {};
};

// The last position whose rows a build task includes.
LogPosition get_through_position(const TaskContext& context);

// Returns the rows of a build task's partition that pass `filter`, as of context.state.position.
// They are stored in `scratch`. Returns kResourceExhausted if they are too many to build there.
// Their attributes take at most 2.5% of the memory budget, and beyond that scratch files.
Result<LoadedRows> load_rows(const TaskContext& context, const RowFilter& filter,
                             simd::ScratchSpace& scratch);

}  // namespace kestrel::builder
