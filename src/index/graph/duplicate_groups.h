#pragma once

#include <cstdint>
#include <span>

#include "base/image_row.h"
#include "index/simd/huge_array.h"
#include "index/simd/quantization.h"

namespace kestrel::graph {

// The distinct quantized vectors of a set of rows. Groups are numbered by their first row.
struct DuplicateGroups {
  simd::HugeArray<simd::Int8Vector> vectors;     // One per group.
  simd::HugeArray<std::uint32_t> group_indexes;  // One per row.
};

// Quantizes `rows` and groups those with equal codes. Deterministic.
DuplicateGroups group_duplicates(std::span<const ImageRow> rows, std::size_t thread_count);

}  // namespace kestrel::graph
