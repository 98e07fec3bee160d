// Approximate nearest-neighbor lists in near-linear time, after PiPNN (arXiv 2602.21247): vectors
// are split recursively into small overlapping leaves, and all pairs of a leaf are scored.
#pragma once

#include <cstdint>
#include <span>

#include "index/simd/huge_array.h"
#include "index/simd/quantization.h"

namespace kestrel::graph {

struct Neighbor {
  std::uint32_t index;
  float cosine;
};

struct NeighborLists {
  std::uint32_t capacity = 0;
  simd::HugeArray<Neighbor> neighbors;   // `capacity` slots per vector.
  simd::HugeArray<std::uint8_t> counts;  // The used slots of each vector.

  // Nearest first, without the vector itself.
  std::span<const Neighbor> get_neighbors(std::size_t index) const {
    return {&neighbors[index * capacity], counts[index]};
  }
};

struct NeighborOptions {
  std::uint32_t neighbor_count = 32;  // At most 64.
  // The number of leaves that each vector joins. Build time is proportional to it.
  std::uint32_t leaves_per_vector = 12;
  std::size_t thread_count = 1;
};

// `vectors` should be distinct; see group_duplicates. The result does not depend on the thread
// count or the instruction set. Needs about 50 B per vector besides the result.
NeighborLists build_neighbor_lists(std::span<const simd::Int8Vector> vectors,
                                   const NeighborOptions& options);

}  // namespace kestrel::graph
