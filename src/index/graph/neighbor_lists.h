// Approximate nearest-neighbor lists in near-linear time, after PiPNN (arXiv 2602.21247): vectors
// are split recursively into small overlapping leaves, and all pairs of a leaf are scored.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "index/graph/clustering.h"
#include "index/simd/huge_array.h"
#include "index/simd/quantization.h"

namespace kestrel::graph {

struct Neighbor {
  std::uint32_t index;
  float cosine;
};

struct NeighborLists {
  std::uint32_t capacity = 0;
  std::uint32_t first_owner = 0;         // The index of the vector that has the first list.
  simd::HugeArray<Neighbor> neighbors;   // `capacity` slots per list.
  simd::HugeArray<std::uint8_t> counts;  // The used slots of each list.

  // Nearest first, without the vector itself.
  std::span<const Neighbor> get_neighbors(std::size_t index) const {
    return {&neighbors[(index - first_owner) * capacity], counts[index - first_owner]};
  }
};

struct NeighborOptions {
  std::uint32_t neighbor_count = 32;  // At most 64.
  // The number of leaves that each vector joins. Build time is proportional to it.
  std::uint32_t leaves_per_vector = 12;
  // The range of vectors that get a list. Their neighbors may be any vectors.
  std::uint32_t first_owner = 0;
  std::size_t owner_count = UINT32_MAX;
  std::size_t thread_count = 1;
};

using LeafVisitor = absl::FunctionRef<void(const Cluster&)>;

// Calls `visit`, on several threads, for each leaf that has an owner. A leaf has 2 to
// simd::kMaxColumnCount members.
void visit_leaves(std::span<const simd::Int8Vector> vectors, const NeighborOptions& options,
                  LeafVisitor visit);

// `vectors` should be distinct; see group_duplicates. The result does not depend on the thread
// count, the instruction set or the range of owners. Needs about 35 B per vector besides the
// result.
NeighborLists build_neighbor_lists(std::span<const simd::Int8Vector> vectors,
                                   const NeighborOptions& options);

}  // namespace kestrel::graph
