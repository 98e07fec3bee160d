// Splits sets of vectors around leaders. Every function is deterministic.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/simd/quantization.h"

namespace kestrel::graph {

// Indexes into an array of vectors.
using Cluster = std::vector<std::uint32_t>;

struct SplitOptions {
  std::size_t leader_count = 2;  // At most simd::kMaxColumnCount.
  std::size_t fanout = 1;        // The number of nearest leaders that each member joins.
  // The k-means iterations, on a sample, that move the randomly drawn leaders.
  std::size_t iteration_count = 0;
  std::uint64_t seed = 0;
  std::size_t thread_count = 1;
};

// Returns one cluster, possibly empty, per leader. Requires fanout <= leader_count <= member count.
// With a fanout of 1 and several leaders, every cluster is smaller than `members`.
std::vector<Cluster> split_cluster(std::span<const simd::Int8Vector> vectors,
                                   std::span<const std::uint32_t> members,
                                   const SplitOptions& options);

// Returns a permutation of the indexes of `vectors` in which similar vectors are adjacent.
Cluster order_by_similarity(std::span<const simd::Int8Vector> vectors, std::size_t thread_count);

// Returns the mean direction of `members`, which must not be empty.
simd::Int8Vector compute_centroid(std::span<const simd::Int8Vector> vectors,
                                  std::span<const std::uint32_t> members);

std::vector<simd::Int8Vector> gather_vectors(std::span<const simd::Int8Vector> vectors,
                                             std::span<const std::uint32_t> members);

// Returns the indexes [0, size).
Cluster make_full_cluster(std::size_t size);

}  // namespace kestrel::graph
