#include "index/graph/clustering.h"

#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/simd/nearest_columns.h"

namespace kestrel::graph {
namespace {

using Vectors = std::span<const simd::Int8Vector>;
using Members = std::span<const std::uint32_t>;

// The k-means tree of order_by_similarity.
constexpr std::size_t kLeafSize = 16;
constexpr std::size_t kBranchCount = 32;
constexpr std::size_t kIterationCount = 2;

// Draws one member from each of `count` equal strata.
Cluster draw_sample(Members members, std::size_t count, std::uint64_t seed) {
  Cluster sample(count);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t begin = index * members.size() / count;
    const std::size_t end = (index + 1) * members.size() / count;
    sample[index] = members[begin + mix_bits(mix_bits(seed) + index) % (end - begin)];
  }
  return sample;
}

std::vector<Cluster> assign_members(Vectors vectors, Members members, Vectors leaders,
                                    std::size_t fanout, std::size_t thread_count) {
  constexpr std::size_t kChunkSize = 1024;
  std::vector<std::uint16_t> assignments(members.size() * fanout);
  run_in_parallel(thread_count, members.size(), kChunkSize, [&](auto begin, auto end, auto) {
    const auto nearest = std::make_unique_for_overwrite<simd::NearestColumns[]>(end - begin);
    simd::find_nearest_columns(gather_vectors(vectors, members.subspan(begin, end - begin)),
                               leaders, nearest.get());
    for (std::size_t index = begin; index < end; ++index) {
      for (std::size_t rank = 0; rank < fanout; ++rank) {
        assignments[index * fanout + rank] = nearest[index - begin].get_column(rank);
      }
    }
  });
  std::vector<std::size_t> sizes(leaders.size());
  for (const std::uint16_t leader : assignments) ++sizes[leader];
  std::vector<Cluster> clusters(leaders.size());
  for (std::size_t leader = 0; leader < leaders.size(); ++leader) {
    clusters[leader].reserve(sizes[leader]);
  }
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (std::size_t rank = 0; rank < fanout; ++rank) {
      clusters[assignments[index * fanout + rank]].push_back(members[index]);
    }
  }
  return clusters;
}

void order_members(Vectors vectors, Cluster& members, std::size_t thread_count) {
  if (members.size() < 2 * kLeafSize) return;
  std::vector<Cluster> clusters =
      split_cluster(vectors, members,
                    {.leader_count = std::min(kBranchCount, members.size() / kLeafSize),
                     .iteration_count = kIterationCount,
                     .seed = members.size(),
                     .thread_count = thread_count});
  run_in_parallel(thread_count, clusters.size(), 1,
                  [&](auto index, auto, auto) { order_members(vectors, clusters[index], 1); });
  members.clear();
  for (const Cluster& cluster : clusters)
    members.insert(members.end(), cluster.begin(), cluster.end());
}

}  // namespace

std::vector<Cluster> split_cluster(Vectors vectors, Members members, const SplitOptions& options) {
  constexpr std::size_t kSamplesPerLeader = 32;
  std::vector<simd::Int8Vector> leaders =
      gather_vectors(vectors, draw_sample(members, options.leader_count, options.seed));
  for (std::size_t iteration = 1; iteration <= options.iteration_count; ++iteration) {
    const Cluster sample =
        draw_sample(members, std::min(members.size(), kSamplesPerLeader * leaders.size()),
                    options.seed + iteration);
    const auto clusters = assign_members(vectors, sample, leaders, 1, options.thread_count);
    for (std::size_t index = 0; index < leaders.size(); ++index) {
      if (!clusters[index].empty()) leaders[index] = compute_centroid(vectors, clusters[index]);
    }
  }
  auto clusters = assign_members(vectors, members, leaders, options.fanout, options.thread_count);

  // Tied distances can send nearly every member to one leader, and recursion would not terminate.
  const auto [smallest, largest] = std::ranges::minmax_element(clusters, {}, &Cluster::size);
  if (options.fanout == 1 && smallest != largest && largest->size() * 16 > members.size() * 15) {
    smallest->insert(smallest->end(), largest->begin() + largest->size() / 2, largest->end());
    largest->resize(largest->size() / 2);
  }
  return clusters;
}

Cluster order_by_similarity(Vectors vectors, std::size_t thread_count) {
  Cluster order = make_full_cluster(vectors.size());
  order_members(vectors, order, thread_count);
  return order;
}

simd::Int8Vector compute_centroid(Vectors vectors, Members members) {
  Vector sum{};
  for (const std::uint32_t member : members) {
    const Vector vector = simd::dequantize_vector(vectors[member]);
    for (std::size_t axis = 0; axis < kDimension; ++axis) sum[axis] += vector[axis];
  }
  return simd::quantize_vector(sum);
}

std::vector<simd::Int8Vector> gather_vectors(Vectors vectors, Members members) {
  std::vector<simd::Int8Vector> gathered;
  gathered.reserve(members.size());
  for (const std::uint32_t member : members) gathered.push_back(vectors[member]);
  return gathered;
}

Cluster make_full_cluster(std::size_t size) {
  Cluster cluster(size);
  std::iota(cluster.begin(), cluster.end(), 0);
  return cluster;
}

}  // namespace kestrel::graph
