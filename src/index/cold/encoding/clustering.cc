#include "index/cold/encoding/clustering.h"

#include <absl/container/inlined_vector.h>

#include <cmath>

#include "base/parallel.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

using simd::CentroidKey;
using simd::CentroidTile;
using simd::Int8Vector;
using Vectors = std::span<const Int8Vector>;

constexpr std::size_t kSampleRowsPerCentroid = 512;
constexpr int kIterationCount = 6;

constexpr std::size_t kClusteringChunkSize = 2048;
constexpr std::size_t kPrefetchDistance = 8;
// Bounds the quadratic choice of a common cell for a product with many photos.
constexpr std::size_t kMaxJointVectorCount = 16;

// The cells that may hold one vector, nearest first. Missing entries repeat the last cell.
struct NearestCells {
  std::array<std::uint32_t, kNearestCellCount> cells;
  std::array<float, kNearestCellCount> distances;
};

void append_keys(const simd::CentroidQuery& query, std::span<const CentroidTile> tiles,
                 std::vector<CentroidKey>& keys) {
  const std::size_t first_index = keys.size();
  keys.resize(first_index + tiles.size() * simd::kCentroidsPerTile);
  simd::compute_centroid_keys(query, tiles, first_index, keys.data() + first_index);
}

std::vector<std::uint32_t> assign_nearest(Vectors vectors, std::span<const Vector> centroids,
                                          std::size_t thread_count) {
  const std::vector<CentroidTile> tiles = simd::pack_centroids(centroids);
  std::vector<std::uint32_t> labels(vectors.size());
  run_in_parallel(
      thread_count, vectors.size(), kClusteringChunkSize, [&](auto begin, auto end, auto) {
        std::vector<CentroidKey> keys(tiles.size() * simd::kCentroidsPerTile);
        for (std::size_t index = begin; index < end; ++index) {
          simd::compute_centroid_keys(simd::CentroidQuery(vectors[index]), tiles, 0, keys.data());
          labels[index] = simd::get_key_index(simd::find_next_key(keys, 0));
        }
      });
  return labels;
}

// Moves each centroid that has members to their mean.
void update_centroids(Vectors vectors, std::span<const std::uint32_t> labels,
                      std::span<Vector> centroids, std::size_t thread_count) {
  const Buckets buckets(labels, centroids.size());
  run_in_parallel(thread_count, centroids.size(), 16, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      const auto members = buckets.get_members(index);
      if (!members.empty()) centroids[index] = compute_mean_vector(vectors, members);
    }
  });
}

// Returns up to `sample_count` vectors, one from each of as many equal strata.
std::vector<Int8Vector> sample_vectors(Vectors vectors, std::size_t sample_count) {
  std::vector<Int8Vector> sample(std::min(sample_count, vectors.size()));
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const std::size_t offset = mix_bits(index) % (vectors.size() / sample.size());
    sample[index] = vectors[index * vectors.size() / sample.size() + offset];
  }
  return sample;
}

// Lloyd's algorithm on a sample.
std::vector<Vector> train_centroids(Vectors vectors, std::size_t centroid_count,
                                    std::size_t thread_count) {
  const auto sample = sample_vectors(vectors, centroid_count * kSampleRowsPerCentroid);
  std::vector<Vector> centroids;
  for (const Int8Vector& seed : sample_vectors(sample, centroid_count)) {
    centroids.push_back(simd::dequantize_vector(seed));
  }
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    update_centroids(sample, assign_nearest(sample, centroids, thread_count), centroids,
                     thread_count);
  }
  return centroids;
}

// Returns the cell centroids of all groups in order, and sets tree.groups.
std::vector<Vector> train_cells(Vectors vectors, const Buckets& groups, std::size_t mean_cell_size,
                                std::size_t thread_count, CentroidTree& tree) {
  std::vector<std::vector<Vector>> centroids_by_group(groups.get_bucket_count());
  run_in_parallel(thread_count, centroids_by_group.size(), 1, [&](auto group, auto, auto) {
    std::vector<Int8Vector> members;
    members.reserve(groups.get_members(group).size());
    for (const std::uint32_t index : groups.get_members(group)) members.push_back(vectors[index]);
    const std::size_t cell_count = divide_rounding_up(members.size(), mean_cell_size);
    centroids_by_group[group] =
        train_centroids(members, std::min(cell_count, kMaxCellsPerGroup), 1);
  });
  std::vector<Vector> centroids;
  tree.groups = simd::HugeArray<CellGroup>(centroids_by_group.size() + 1);
  for (std::size_t group = 0; group < centroids_by_group.size(); ++group) {
    const std::vector<Vector>& cells = centroids_by_group[group];
    centroids.insert(centroids.end(), cells.begin(), cells.end());
    tree.groups[group + 1].first_cell = centroids.size();
    tree.groups[group + 1].first_tile =
        tree.groups[group].first_tile + divide_rounding_up(cells.size(), simd::kCentroidsPerTile);
  }
  return centroids;
}

void pack_cell_tiles(std::span<const Vector> centroids, CentroidTree& tree) {
  std::vector<CentroidTile> tiles;
  for (std::size_t group = 0; group + 1 < tree.groups.size(); ++group) {
    std::ranges::copy(simd::pack_centroids({centroids.data() + tree.groups[group].first_cell,
                                            centroids.data() + tree.groups[group + 1].first_cell}),
                      std::back_inserter(tiles));
  }
  tree.cell_tiles = copy_to_huge_array(tiles);
}

// `keys` is scratch space.
NearestCells find_nearest_cells(const CentroidTree& tree, const Int8Vector& vector,
                                std::vector<CentroidKey>& keys) {
  const simd::CentroidQuery query(vector);
  keys.clear();
  append_keys(query, tree.group_tiles, keys);
  absl::InlinedVector<std::uint32_t, kNearestGroupCount> groups;
  for (CentroidKey key = 0; groups.size() < kNearestGroupCount; ++key) {
    key = simd::find_next_key(keys, key);
    if (!simd::is_valid_key(key)) break;
    groups.push_back(simd::get_key_index(key));
  }
  keys.clear();
  absl::InlinedVector<std::uint32_t, kNearestGroupCount> first_indexes;
  for (const std::uint32_t group : groups) {
    first_indexes.push_back(keys.size());
    append_keys(query, tree.get_cell_tiles(group), keys);
  }
  NearestCells nearest{};
  CentroidKey key = simd::find_next_key(keys, 0);
  for (std::size_t rank = 0; rank < kNearestCellCount; ++rank) {
    if (rank > 0) {
      const CentroidKey next_key = simd::find_next_key(keys, key + 1);
      if (simd::is_valid_key(next_key)) key = next_key;
    }
    const std::uint32_t index = simd::get_key_index(key);
    const auto slot =
        std::ranges::count_if(first_indexes, [&](auto first) { return first <= index; }) - 1;
    nearest.cells[rank] = tree.groups[groups[slot]].first_cell + index - first_indexes[slot];
    nearest.distances[rank] = simd::get_key_distance(key);
  }
  return nearest;
}

// Visits the vectors in `order`, which keeps the tiles of neighboring groups in the CPU cache.
void rank_cells(Vectors vectors, std::span<const std::uint32_t> order, const CentroidTree& tree,
                std::size_t thread_count, std::span<NearestCells> nearest_cells) {
  run_in_parallel(
      thread_count, order.size(), kClusteringChunkSize, [&](auto begin, auto end, auto) {
        std::vector<CentroidKey> keys;
        for (std::size_t index = begin; index < end; ++index) {
          __builtin_prefetch(&vectors[order[std::min(index + kPrefetchDistance, end - 1)]]);
          __builtin_prefetch(&nearest_cells[order[index]]);
          nearest_cells[order[index]] = find_nearest_cells(tree, vectors[order[index]], keys);
        }
      });
}

// Returns the candidate cell of members[0] that the most members share, then the nearest one in
// total.
std::uint32_t choose_common_cell(std::span<const std::uint32_t> members,
                                 std::span<const NearestCells> nearest_cells) {
  std::pair<int, float> best_score{0, 0};
  std::uint32_t best_cell = 0;
  for (const std::uint32_t cell : nearest_cells[members[0]].cells) {
    std::pair<int, float> score{0, 0};
    for (const std::uint32_t member : members) {
      const NearestCells& nearest = nearest_cells[member];
      const std::size_t rank = std::ranges::find(nearest.cells, cell) - nearest.cells.begin();
      if (rank < kNearestCellCount)
        score = {score.first + 1, score.second - nearest.distances[rank]};
    }
    if (score > best_score) {
      best_score = score;
      best_cell = cell;
    }
  }
  return best_cell;
}

void assign_products(std::span<const ProductId> product_ids,
                     std::span<const NearestCells> nearest_cells,
                     std::span<std::uint32_t> cell_indexes) {
  std::vector<std::pair<ProductId, std::uint32_t>> order(product_ids.size());
  for (std::uint32_t index = 0; index < order.size(); ++index) {
    order[index] = {product_ids[index], index};
  }
  std::ranges::stable_sort(order);
  std::vector<std::uint32_t> members;
  for (auto entry = order.begin(); entry != order.end();) {
    const ProductId product_id = entry->first;
    for (; entry != order.end() && entry->first == product_id &&
           members.size() < kMaxJointVectorCount;
         ++entry) {
      members.push_back(entry->second);
    }
    while (!members.empty()) {
      const std::uint32_t cell = choose_common_cell(members, nearest_cells);
      for (const std::uint32_t member : members) cell_indexes[member] = cell;
      std::erase_if(members, [&](auto member) {
        return std::ranges::count(nearest_cells[member].cells, cell) > 0;
      });
    }
  }
}

}  // namespace

Vector compute_mean_vector(Vectors vectors, std::span<const std::uint32_t> members) {
  Vector mean{};
  for (std::size_t index = 0; index < members.size(); ++index) {
    __builtin_prefetch(&vectors[members[std::min(index + kPrefetchDistance, members.size() - 1)]]);
    add_scaled_vector(simd::dequantize_vector(vectors[members[index]]), 1.0F / members.size(),
                      mean);
  }
  return mean;
}

Clustering cluster_vectors(Vectors vectors, std::span<const ProductId> product_ids,
                           std::size_t mean_cell_size, std::size_t thread_count) {
  Clustering clustering;
  CentroidTree& tree = clustering.tree;
  // This group count minimizes the centroids scored per vector: all groups, then the cells of
  // kNearestGroupCount of them.
  const std::size_t cell_count = divide_rounding_up(vectors.size(), mean_cell_size);
  const auto group_count =
      std::min<std::size_t>(divide_rounding_up(cell_count, simd::kCentroidsPerTile),
                            std::sqrt(cell_count * kNearestGroupCount));
  const std::vector<Vector> group_centroids = train_centroids(vectors, group_count, thread_count);
  tree.group_tiles = copy_to_huge_array(simd::pack_centroids(group_centroids));
  const Buckets groups(assign_nearest(vectors, group_centroids, thread_count), group_count);
  std::vector<Vector> centroids = train_cells(vectors, groups, mean_cell_size, thread_count, tree);
  clustering.cell_count = centroids.size();
  clustering.cell_indexes.resize(vectors.size());

  simd::HugeArray<NearestCells> nearest_cells(vectors.size());

  pack_cell_tiles(centroids, tree);
  rank_cells(vectors, groups.get_all_members(), tree, thread_count, nearest_cells);
  assign_products(product_ids, nearest_cells, clustering.cell_indexes);
  return clustering;
}

}  // namespace kestrel::cold
