#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/simd/huge_array.h"
#include "index/simd/quantization.h"

namespace kestrel::graph {

// Groups equal vectors. Groups are numbered by their first member.
struct DuplicateGroups {
  std::vector<std::uint32_t> first_indexes;      // One per group.
  simd::HugeArray<std::uint32_t> group_indexes;  // One per vector.
};

// Also moves the vector of each group to the group's index in `vectors`. Deterministic.
DuplicateGroups group_duplicates(std::span<simd::Int8Vector> vectors, std::size_t thread_count);

}  // namespace kestrel::graph
