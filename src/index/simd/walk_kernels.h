// The inner loops of a graph search. Every function is thread-safe and gives the same results for
// every instruction set.
//
// They process whole vectors, so an array argument must have kWalkPadding more elements, which they
// may read and overwrite.
#pragma once

#include <cstdint>

#include "index/simd/quantization.h"

namespace kestrel::simd {

inline constexpr std::size_t kWalkPadding = 8;

// An edge list is kEdgeCount little-endian indexes of kEdgeBits bits, in kEdgeListBytes bytes.
inline constexpr std::size_t kEdgeCount = 22;
inline constexpr int kEdgeBits = 26;
inline constexpr std::size_t kEdgeListBytes = 72;
inline constexpr std::size_t kMaxOwnerCount = 32;
inline constexpr std::size_t kPrefetchedRowCount = 32;

// Marks a cosine that take_cosines has taken.
inline constexpr float kTakenCosine = -2;

struct TakenCosines {
  std::size_t count;
  float max_remaining;  // kTakenCosine if none remains.
};

struct WalkKernels {
  // Follows the edges of up to kMaxOwnerCount nodes, whose own bits must be set. Sets bit i % 32 of
  // visited_words[i / 32] for each target i below `node_count`, writes those whose bit was clear to
  // `targets`, and returns their number. Another thread may write the edge lists meanwhile.
  std::size_t (*visit_edges)(const void* edge_lists, const std::uint32_t* owners,
                             std::size_t owner_count, std::uint32_t node_count,
                             std::uint32_t* visited_words, std::uint32_t* targets);
  // Equals gather_cosines. The caller prefetches the first kPrefetchedRowCount rows. Requires valid
  // indexes in the padding.
  void (*score_rows)(const Int16Query& query, const Int8Vector* rows, const std::uint32_t* indexes,
                     std::size_t count, float* cosines);
  // Copies the cosines of at least `min_cosine`, which must exceed kTakenCosine, and their indexes
  // to the last two arguments, and replaces them with kTakenCosine.
  TakenCosines (*take_cosines)(float* cosines, const std::uint32_t* indexes, std::size_t count,
                               float min_cosine, float* taken_cosines,
                               std::uint32_t* taken_indexes);
};

// Returns the functions for get_instruction_set().
const WalkKernels& get_walk_kernels();

}  // namespace kestrel::simd
