// Builds the resident sections that follow from the vectors: codes, centroids and bounds.
#pragma once

#include <functional>

#include "index/cold/encoding/memory_plan.h"
#include "index/cold/format/resident_sections.h"

namespace kestrel::cold {

// Fills `vectors` with those of consecutive graph rows. May skip padding rows. Must be thread-safe.
using VectorReader = std::function<Status(std::uint32_t first_row, std::span<HalfVector> vectors)>;

// Requires the tags, the nodes and the row ranges of the cells. `groups` has their centroids, in
// the basis of simd::rotate_vector. The result does not depend on `thread_count`.
Status encode_cells(const VectorReader& read_vectors, std::vector<cells::GroupLayout> groups,
                    const MemoryPlan& plan, std::size_t thread_count, ResidentSections& resident);

}  // namespace kestrel::cold
