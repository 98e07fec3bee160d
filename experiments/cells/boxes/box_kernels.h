// The boxes and codes of a box index, and their kernels. Every function is thread-safe and gives
// identical results for every instruction set. AVX-512 CPUs run the AVX2 kernels.
#pragma once

#include <array>
#include <cstdint>

namespace kestrel::cells {

inline constexpr std::size_t kBlockSize = 32;
// The leading principal axes, and last the norm of all other components.
inline constexpr std::size_t kBoxAxisCount = 10;
inline constexpr std::size_t kAxesPerCode = 15;
inline constexpr std::size_t kCodeStageCount = 2;

using BoxPoint = std::array<std::uint8_t, kBoxAxisCount>;

// One box per lane. The bounds are inclusive.
struct alignas(64) BoxTile {
  std::uint8_t min_values[kBoxAxisCount][kBlockSize];
  std::uint8_t max_values[kBoxAxisCount][kBlockSize];
};

// One node per column. Nibble i lies in row i / 2, low half first. The last one is the level of the
// radius from the decoded point to the farthest photo, over the axes of this stage and earlier
// ones.
struct alignas(64) CodeBlock {
  std::uint8_t nibbles[(kAxesPerCode + 1) / 2][kBlockSize];
};

// A node passes if the sum of its axes' entries is at most twice the last table's entry for its
// radius level, or if that entry is 255.
struct alignas(64) CodeTables {
  std::uint8_t entries[kAxesPerCode + 1][16];
};

// The running sums of a block's nodes, in an order that the kernel chooses.
using CodeSums = std::array<std::uint16_t, kBlockSize>;

struct BoxKernels {
  // Writes kBlockSize squared distances, which saturate at 65,535.
  void (*measure_boxes)(const BoxTile& boxes, const BoxPoint& point, std::uint16_t* distances);
  // Adds the entries of one stage to `sums`, and returns the mask of the nodes that pass.
  std::uint32_t (*test_codes)(const CodeBlock& codes, const CodeTables& tables, CodeSums& sums);
};

// Returns the functions for simd::get_instruction_set().
BoxKernels get_box_kernels();

}  // namespace kestrel::cells
