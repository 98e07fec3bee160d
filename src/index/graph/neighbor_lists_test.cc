#include "index/graph/neighbor_lists.h"

#include <gtest/gtest.h>

#include <set>

#include "base/bytes.h"
#include "index/graph/clustering.h"
#include "index/graph/duplicate_groups.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::graph {
namespace {

std::vector<simd::Int8Vector> make_vectors(std::size_t count) {
  std::vector<simd::Int8Vector> vectors(count);
  for (ImageId id = 0; id < count; ++id) {
    vectors[id] = simd::quantize_vector(synthetic::make_image_row(id, id + 1, 0).vector);
  }
  vectors.resize(group_duplicates(vectors, 2).first_indexes.size());
  return vectors;
}

TEST(DuplicateGroupsTest, NumbersGroupsByFirstRow) {
  const std::vector<simd::Int8Vector> distinct = make_vectors(3);
  std::vector vectors = {distinct[0], distinct[1], distinct[0], distinct[2], distinct[1]};
  const DuplicateGroups groups = group_duplicates(vectors, 2);
  EXPECT_EQ(Cluster(groups.group_indexes.begin(), groups.group_indexes.end()),
            (Cluster{0, 1, 0, 2, 1}));
  EXPECT_EQ(groups.first_indexes, (Cluster{0, 1, 3}));
  vectors.resize(3);
  EXPECT_EQ(vectors, distinct);
}

TEST(NeighborListsTest, TinyInputsListEveryOtherVector) {
  for (const std::size_t size : {0, 1, 2, 9}) {
    const NeighborLists lists = build_neighbor_lists(make_vectors(size), {});
    ASSERT_EQ(lists.counts.size(), size);
    for (const std::uint8_t count : lists.counts) EXPECT_EQ(count, size - 1);
  }
}

TEST(NeighborListsTest, FindsMostExactNeighborsInOrder) {
  const auto vectors = make_vectors(40'000);
  const NeighborLists lists = build_neighbor_lists(vectors, {.thread_count = 4});
  std::size_t found_count = 0;
  for (std::uint32_t index = 0; index < 100 * 300; index += 300) {
    std::vector<float> cosines(vectors.size());
    simd::compute_cosines(simd::widen_to_query(vectors[index]), vectors.data(), kDimension,
                          vectors.size(), cosines.data());
    const auto neighbors = lists.get_neighbors(index);
    EXPECT_TRUE(std::ranges::is_sorted(neighbors, std::greater(), &Neighbor::cosine));
    std::set<std::uint32_t> seen = {index};
    for (const Neighbor& neighbor : neighbors) {
      EXPECT_TRUE(seen.insert(neighbor.index).second);
      EXPECT_NEAR(neighbor.cosine, cosines[neighbor.index], 2e-4);
    }
    std::ranges::nth_element(cosines, cosines.begin() + 10, std::greater());
    for (const Neighbor& neighbor : neighbors.first(10)) {
      found_count += neighbor.cosine >= cosines[10] - 1e-6;
    }
  }
  EXPECT_GE(found_count, 930);
}

TEST(NeighborListsTest, ResultDoesNotDependOnThreadCount) {
  const auto vectors = make_vectors(5000);
  EXPECT_TRUE(view_array_bytes(build_neighbor_lists(vectors, {.thread_count = 1}).neighbors) ==
              view_array_bytes(build_neighbor_lists(vectors, {.thread_count = 4}).neighbors));
}

TEST(NeighborListsTest, RangeOfOwnersGetsTheSameLists) {
  const auto vectors = make_vectors(20'000);
  const NeighborLists all = build_neighbor_lists(vectors, {.thread_count = 2});
  const NeighborLists some =
      build_neighbor_lists(vectors, {.first_owner = 7000, .owner_count = 3000, .thread_count = 2});
  ASSERT_EQ(some.counts.size(), 3000);
  for (std::size_t owner = 7000; owner < 10'000; ++owner) {
    ASSERT_TRUE(view_array_bytes(some.get_neighbors(owner)) ==
                view_array_bytes(all.get_neighbors(owner)))
        << "owner=" << owner;
  }
}

TEST(NeighborListsTest, TerminatesWhenAllDistancesTie) {
  const std::vector vectors(3000, simd::quantize_vector(synthetic::embed_image(1)));
  const NeighborLists lists = build_neighbor_lists(vectors, {.leaves_per_vector = 2});
  for (const std::uint8_t count : lists.counts) ASSERT_EQ(count, lists.capacity);
}

TEST(ClusteringTest, SimilarityOrderIsPermutationWithSimilarAdjacentVectors) {
  std::vector<simd::Int8Vector> vectors(5000);
  for (std::size_t index = 0; index < vectors.size(); ++index) {
    vectors[index] = simd::quantize_vector(synthetic::embed_image(4 * index));
  }
  Cluster order = order_by_similarity(vectors, 2);
  double cosine_sum = 0;
  for (std::size_t rank = 1; rank < order.size(); ++rank) {
    cosine_sum +=
        simd::compute_cosine(simd::widen_to_query(vectors[order[rank - 1]]), vectors[order[rank]]);
  }
  EXPECT_GT(cosine_sum / order.size(), 0.4);
  std::ranges::sort(order);
  EXPECT_EQ(order, make_full_cluster(vectors.size()));
}

}  // namespace
}  // namespace kestrel::graph
