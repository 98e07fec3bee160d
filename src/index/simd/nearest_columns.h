// A fused matrix product and top-k selection: the inner loop of bulk builds.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "index/simd/quantization.h"

namespace kestrel::simd {

inline constexpr std::uint32_t kMaxColumnCount = 1024;
inline constexpr std::uint32_t kNearestColumnCount = 64;

// The first min(column count, kNearestColumnCount) ranks are valid, nearest first.
struct NearestColumns {
  // The bits of the float32 distance, with the column index in place of the lowest 10.
  std::uint32_t keys[kNearestColumnCount];

  std::uint32_t get_column(std::size_t rank) const { return keys[rank] % kMaxColumnCount; }
  // Returns 1 - cosine, which is never negative.
  float get_distance(std::size_t rank) const {
    return std::bit_cast<float>(keys[rank] - get_column(rank));
  }
};

// Writes one result per row. A result holds the 4 nearest columns of each residue class modulo 16,
// so its first 4 ranks are exact and later ranks may skip a column. Requires 1 to kMaxColumnCount
// columns. Thread-safe, and bit-identical for every instruction set.
void find_nearest_columns(std::span<const Int8Vector> rows, std::span<const Int8Vector> columns,
                          NearestColumns* results);

}  // namespace kestrel::simd
