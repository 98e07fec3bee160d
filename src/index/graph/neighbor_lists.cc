#include "index/graph/neighbor_lists.h"

#include <cmath>
#include <cstring>
#include <mutex>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/graph/clustering.h"
#include "index/simd/nearest_columns.h"

namespace kestrel::graph {
namespace {

constexpr std::size_t kMeanLeafSize = 400;
constexpr std::size_t kMutexCount = 4096;

// During the build a Neighbor's `cosine` holds its distance. Its bits, as one little-endian
// integer, then order by distance and index.
std::uint64_t get_sort_key(Neighbor neighbor) { return std::bit_cast<std::uint64_t>(neighbor); }

struct LeafSplitter {
  std::span<const simd::Int8Vector> vectors;
  std::uint32_t first_owner;
  std::size_t owner_count;
  LeafVisitor visit;

  // Puts each member in about `leaf_count` leaves, and visits those leaves.
  void process_cluster(const Cluster& members, std::size_t leaf_count, std::uint64_t seed,
                       std::size_t thread_count) {
    const auto is_owner = [&](std::uint32_t index) {
      return index >= first_owner && index - first_owner < owner_count;
    };
    if (members.size() < 2 || std::ranges::none_of(members, is_owner)) return;
    if (members.size() <= simd::kMaxColumnCount) return visit(members);
    SplitOptions options{.leader_count = members.size() * leaf_count / kMeanLeafSize,
                         .fanout = leaf_count,
                         .iteration_count = 1,
                         .seed = seed,
                         .thread_count = thread_count};
    if (options.leader_count > simd::kMaxColumnCount) {
      options.leader_count = simd::kMaxColumnCount;
      // The top level leaves a part of the fanout to the next.
      if (members.size() == vectors.size() && leaf_count > 2) {
        options.fanout = std::ceil(std::sqrt(leaf_count));
        options.leader_count = std::min<std::size_t>(
            options.leader_count, members.size() * options.fanout / (8 * kMeanLeafSize));
        options.iteration_count = 4;
      }
    }
    std::vector<Cluster> clusters = split_cluster(vectors, members, options);
    run_in_parallel(thread_count, clusters.size(), 1, [&](auto index, auto, auto) {
      const Cluster cluster = std::move(clusters[index]);
      process_cluster(cluster, leaf_count / options.fanout, mix_bits(seed) + index, 1);
    });
  }
};

class ListBuilder {
 public:
  ListBuilder(std::span<const simd::Int8Vector> vectors, NeighborLists& lists)
      : vectors_(vectors), lists_(lists), mutexes_(kMutexCount) {}

  void score_leaf(const Cluster& members) {
    constexpr std::size_t kPrefetchDistance = 4;
    Cluster owners = members;
    std::erase_if(owners, [&](std::uint32_t index) {
      return index - lists_.first_owner >= lists_.counts.size();
    });
    const std::vector<simd::Int8Vector> leaf = gather_vectors(vectors_, members);
    const auto nearest = std::make_unique_for_overwrite<simd::NearestColumns[]>(owners.size());
    simd::find_nearest_columns(gather_vectors(vectors_, owners), leaf, nearest.get());
    for (std::size_t index = 0; index < owners.size(); ++index) {
      if (index + kPrefetchDistance < owners.size())
        prefetch_list(owners[index + kPrefetchDistance] - lists_.first_owner);
      merge_neighbors(owners[index], members, nearest[index]);
    }
  }

 private:
  [[gnu::always_inline]] void prefetch_list(std::size_t list_index) const {
    __builtin_prefetch(&lists_.counts[list_index]);
    __builtin_prefetch(&mutexes_[list_index % kMutexCount]);
    for (std::size_t slot = 0; slot < lists_.capacity; slot += 64 / sizeof(Neighbor)) {
      __builtin_prefetch(&lists_.neighbors[list_index * lists_.capacity + slot]);
    }
  }

  // A pair has the same distance in every leaf, so equal keys identify repeated neighbors.
  void merge_neighbors(std::size_t owner, const Cluster& members,
                       const simd::NearestColumns& nearest) {
    constexpr std::uint64_t kEndKey = UINT64_MAX;
    const std::size_t capacity = lists_.capacity;
    const std::size_t list_index = owner - lists_.first_owner;
    Neighbor* list = &lists_.neighbors[list_index * capacity];
    const std::lock_guard lock(mutexes_[list_index % kMutexCount]);
    const std::size_t old_count = lists_.counts[list_index];
    std::uint64_t old_keys[simd::kNearestColumnCount + 1];
    std::memcpy(old_keys, list, old_count * sizeof(Neighbor));
    old_keys[old_count] = kEndKey;
    const std::uint64_t key_bound = old_keys[std::min(old_count, capacity - 1)];

    std::uint64_t new_keys[simd::kNearestColumnCount + 1];
    std::size_t new_count = 0;
    const std::size_t rank_count = std::min<std::size_t>(members.size(), simd::kNearestColumnCount);
    for (std::size_t rank = 0; rank < rank_count; ++rank) {
      const std::uint32_t index = members[nearest.get_column(rank)];
      const std::uint64_t key = get_sort_key({index, nearest.get_distance(rank)});
      // Equal distances are in column order, so only a greater distance ends the loop.
      if (key >> 32 > key_bound >> 32) break;
      new_keys[new_count] = key;
      new_count += index != owner;
    }
    if (!std::is_sorted(new_keys, new_keys + new_count)) std::sort(new_keys, new_keys + new_count);
    new_keys[new_count] = kEndKey;

    std::size_t count = 0;
    for (std::size_t old_rank = 0, new_rank = 0; count < capacity; ++count) {
      const std::uint64_t old_key = old_keys[old_rank];
      const std::uint64_t new_key = new_keys[new_rank];
      if ((old_key & new_key) == kEndKey) break;
      list[count] = std::bit_cast<Neighbor>(std::min(old_key, new_key));
      old_rank += old_key <= new_key;
      new_rank += new_key <= old_key;
    }
    if (count != old_count) lists_.counts[list_index] = count;
  }

  std::span<const simd::Int8Vector> vectors_;
  NeighborLists& lists_;
  std::vector<std::mutex> mutexes_;  // Each guards the lists of one residue class.
};

}  // namespace

void visit_leaves(std::span<const simd::Int8Vector> vectors, const NeighborOptions& options,
                  LeafVisitor visit) {
  LeafSplitter{vectors, options.first_owner, options.owner_count, visit}.process_cluster(
      make_full_cluster(vectors.size()), options.leaves_per_vector, 0, options.thread_count);
}

NeighborLists build_neighbor_lists(std::span<const simd::Int8Vector> vectors,
                                   const NeighborOptions& options) {
  KESTREL_CHECK(options.neighbor_count >= 1 &&
                    options.neighbor_count <= simd::kNearestColumnCount &&
                    options.leaves_per_vector >= 1 && options.leaves_per_vector <= 64,
                "neighbor_count={} and leaves_per_vector={} must be in [1, 64]",
                options.neighbor_count, options.leaves_per_vector);
  const std::size_t list_count =
      std::min(options.owner_count, vectors.size() - options.first_owner);
  NeighborLists lists{.capacity = options.neighbor_count,
                      .first_owner = options.first_owner,
                      .neighbors = simd::HugeArray<Neighbor>(list_count * options.neighbor_count),
                      .counts = simd::HugeArray<std::uint8_t>(list_count)};
  ListBuilder builder(vectors, lists);
  visit_leaves(vectors, options, [&](const Cluster& members) { builder.score_leaf(members); });
  run_in_parallel(options.thread_count, lists.neighbors.size(), 1 << 16,
                  [&](auto begin, auto end, auto) {
                    for (std::size_t slot = begin; slot < end; ++slot) {
                      lists.neighbors[slot].cosine = 1 - lists.neighbors[slot].cosine;
                    }
                  });
  return lists;
}

}  // namespace kestrel::graph
