#include "cluster/routing/router.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "cluster/routing/training.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::routing {
namespace {

using Ids = std::vector<PartitionId>;

struct RouteQuality {
  double covered_share = 0;  // Of the 10 nearest visible vectors.
  double partition_count = 0;
};

std::vector<Vector> make_queries(std::size_t query_count = 200) {
  std::vector<Vector> queries(query_count);
  for (std::size_t id = 0; id < query_count; ++id)
    queries[id] = synthetic::embed_query(id * 40, id);
  return queries;
}

RouteQuality measure_routes(const Router& router, const std::vector<Vector>& queries,
                            const std::vector<HalfVector>& visible_vectors, bool is_exact = false) {
  double covered_count = 0;
  double partition_count = 0;
  for (const Vector& query : queries) {
    std::vector<std::pair<float, const HalfVector*>> scores;
    scores.reserve(visible_vectors.size());
    for (const HalfVector& vector : visible_vectors) {
      scores.emplace_back(compute_dot_product(query, decode_half_vector(vector)), &vector);
    }
    std::ranges::partial_sort(scores, scores.begin() + 10, std::greater());
    Route route = router.route_query(encode_half_vector(query), is_exact ? HUGE_VALF : 1);
    route.partitions.resize(route.get_widened_count(scores[9].first));
    partition_count += route.partitions.size();
    for (const auto& [score, vector] : std::span(scores).first(10)) {
      covered_count += std::ranges::count(route.partitions, router.assign_partition(*vector),
                                          &RankedPartition::partition_id);
    }
  }
  return {covered_count / (10 * queries.size()), partition_count / queries.size()};
}

class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    for (ProductId product_id = 0; product_id < 8000; ++product_id) {
      vectors.push_back(encode_half_vector(synthetic::embed_image(4 * product_id)));
    }
    tree.set_root_id(1);
    *tree.add_nodes() = train_routing_node(1, Ids{2, 3, 4, 5, 6, 7, 8, 9}, vectors, 2).value();
    router = Router::create(tree).value();
  }

  std::vector<HalfVector> vectors;
  pb::RoutingTree tree;
  std::shared_ptr<const Router> router;
};

TEST_F(RouterTest, PartitionsAreBalanced) {
  std::map<PartitionId, int> row_counts;
  for (const HalfVector& vector : vectors) ++row_counts[router->assign_partition(vector)];
  ASSERT_EQ(row_counts.size(), 8U);
  for (const auto& [partition_id, row_count] : row_counts) EXPECT_NEAR(row_count, 1000, 300);
}

TEST_F(RouterTest, SplitMovesOnlyItsOwnRowsAndQueriesStartInTheirPartition) {
  *tree.add_nodes() = train_routing_node(2, Ids{10, 11}, vectors, 1).value();
  const auto split_router = Router::create(tree).value();
  for (const HalfVector& vector : vectors) {
    const PartitionId partition_id = split_router->assign_partition(vector);
    EXPECT_EQ(partition_id >= 10 ? 2 : partition_id, router->assign_partition(vector));
    const Route route = split_router->route_query(vector);
    ASSERT_EQ(route.partitions.size(), 9U);
    EXPECT_EQ(route.partitions[0].partition_id, partition_id);
    EXPECT_GE(route.initial_count, 1U);
  }
}

TEST_F(RouterTest, RouteCoversNearestNeighborsWithFewPartitions) {
  const RouteQuality quality = measure_routes(*router, make_queries(), vectors);
  EXPECT_GE(quality.covered_share, 0.985);
  EXPECT_LE(quality.partition_count, 4.5);
}

TEST_F(RouterTest, NodeWithoutCalibrationCoversNearestNeighbors) {
  tree.mutable_nodes(0)->clear_boundary_ratio();
  EXPECT_GE(measure_routes(*Router::create(tree).value(), make_queries(), vectors).covered_share,
            0.985);
}

TEST_F(RouterTest, RouteCoversNearestNeighborsAmong250Partitions) {
  Ids child_ids(250);
  std::iota(child_ids.begin(), child_ids.end(), 2);
  *tree.mutable_nodes(0) = train_routing_node(1, child_ids, vectors, 2).value();
  EXPECT_GE(measure_routes(*Router::create(tree).value(), make_queries(), vectors).covered_share,
            0.985);
}

TEST_F(RouterTest, QueryAtItsCentroidReachesFarNeighborsIfTheRowsThereAreHidden) {
  // Each query has a tight cluster, and with it a partition, of its own.
  const std::vector<Vector> queries = make_queries(8);
  std::vector<HalfVector> sample = vectors;
  for (const Vector& query : queries) sample.insert(sample.end(), 4000, encode_half_vector(query));
  Ids child_ids(24);
  std::iota(child_ids.begin(), child_ids.end(), 2);
  *tree.mutable_nodes(0) = train_routing_node(1, child_ids, sample, 2).value();
  router = Router::create(tree).value();
  EXPECT_GE(measure_routes(*router, queries, vectors).covered_share, 0.985);
  EXPECT_EQ(measure_routes(*router, queries, sample).partition_count, 1);
}

TEST_F(RouterTest, QueryAtTheCenterOfATightClusterCrossesABoundaryThatCutsIt) {
  const auto make_vector = [](std::vector<double> components) {
    components.resize(kDimension);
    return normalize_vector(components).value_or(Vector());
  };
  // The boundary is the plane on which axis 1 is 0, far from both centroids.
  std::vector sample(100, encode_half_vector(make_vector({1, 1})));
  sample.resize(200, encode_half_vector(make_vector({1, -1})));
  pb::RoutingNode& node = *tree.mutable_nodes(0);
  node = train_routing_node(1, Ids{2, 3}, sample, 1).value();
  node.set_boundary_ratio(0.3F);
  std::vector cluster(5, encode_half_vector(make_vector({1, 0.09, 0.08})));
  cluster.resize(10, encode_half_vector(make_vector({1, -0.01, -0.08})));

  EXPECT_EQ(measure_routes(*Router::create(tree).value(), {make_vector({1, 0.04})}, cluster)
                .covered_share,
            1);
}

TEST_F(RouterTest, OnlyAnExactRouteCoversTheNeighborsInEverySubset) {
  const std::vector<Vector> queries = make_queries();
  std::vector<HalfVector> subset;
  std::ranges::copy_if(vectors, std::back_inserter(subset), [&](const HalfVector& vector) {
    return router->assign_partition(vector) == 2;
  });
  EXPECT_LT(measure_routes(*router, queries, subset).covered_share, 1);
  EXPECT_EQ(measure_routes(*router, queries, subset, /*is_exact=*/true).covered_share, 1);
}

TEST_F(RouterTest, NoVectorIsNearerThanTheBoundaryOfItsPartition) {
  Ids child_ids(60);
  std::iota(child_ids.begin(), child_ids.end(), 2);
  // In 3 dimensions, unlike in 64, some vectors come close to the bound.
  std::vector<HalfVector> flat_vectors;
  for (const HalfVector& vector : vectors) {
    const Vector full = decode_half_vector(vector);
    std::vector<double> components(kDimension);
    std::copy_n(full.begin(), 3, components.begin());
    flat_vectors.push_back(encode_half_vector(normalize_vector(components).value_or(full)));
  }
  *tree.mutable_nodes(0) = train_routing_node(1, child_ids, flat_vectors, 2).value();
  router = Router::create(tree).value();
  for (const HalfVector& query : std::span(flat_vectors).first(50)) {
    std::map<PartitionId, float> bounds;
    for (const RankedPartition& partition : router->route_query(query).partitions)
      bounds[partition.partition_id] = partition.boundary_distance;
    for (const HalfVector& vector : flat_vectors) {
      const Vector left = decode_half_vector(query);
      const Vector right = decode_half_vector(vector);
      const float squared_distance = compute_dot_product(left, left) +
                                     compute_dot_product(right, right) -
                                     2 * compute_dot_product(left, right);
      ASSERT_LE(bounds[router->assign_partition(vector)],
                std::sqrt(std::max(squared_distance, 0.0F)) + 2e-3F);
    }
  }
}

TEST_F(RouterTest, RatioFallsWithDensityOnlyIfTheSampleShowsThatTrend) {
  const Ids child_ids = {2, 3, 4, 5, 6, 7, 8, 9};
  const auto get_share = [&](std::uint64_t row_count) {
    const pb::RoutingNode node = train_routing_node(1, child_ids, vectors, 2, row_count).value();
    return node.has_min_ratio_share() ? node.min_ratio_share() : 1;
  };
  vectors.resize(20'000);
  for (std::size_t index = 0; index < vectors.size(); ++index)
    vectors[index] = encode_half_vector(synthetic::embed_image(4 * index));
  EXPECT_EQ(get_share(vectors.size()), 1);
  EXPECT_LT(get_share(100'000'000), 0.9);

  std::mt19937 random(1);
  for (HalfVector& vector : vectors) {
    std::vector<double> components(kDimension);
    std::generate_n(components.begin(), 10, [&] { return std::normal_distribution()(random); });
    vector = encode_half_vector(normalize_vector(components).value_or(Vector()));
  }
  EXPECT_GT(get_share(100'000'000), 0.95);
}

TEST_F(RouterTest, MatchRouteReachesTheGarmentOnAnotherBackground) {
  constexpr std::size_t kBackgroundCount = 6;
  std::mt19937 random(1);
  const auto draw_vector = [&] {
    std::vector<double> components(kDimension);
    std::ranges::generate(components, [&] { return std::normal_distribution()(random); });
    return normalize_vector(components).value_or(Vector());
  };
  std::array<Vector, kBackgroundCount> backgrounds;
  std::ranges::generate(backgrounds, draw_vector);
  for (const double weight : {0.35, 0.5, 0.65}) {
    const auto make_photo = [&](std::size_t garment_index, std::size_t background_index) {
      const Vector garment = synthetic::embed_image(4 * garment_index);
      std::vector<double> components(kDimension);
      for (std::size_t axis = 0; axis < kDimension; ++axis)
        components[axis] =
            garment[axis] + weight * backgrounds[background_index % kBackgroundCount][axis];
      return encode_half_vector(normalize_vector(components).value_or(garment));
    };
    for (std::size_t index = 0; index < vectors.size(); ++index)
      vectors[index] = make_photo(index, index);
    *tree.mutable_nodes(0) = train_routing_node(1, Ids{2, 3, 4, 5, 6, 7, 8, 9}, vectors, 2).value();
    router = Router::create(tree).value();
    int missed_count = 0;
    int partition_count = 0;
    int exact_count = 0;
    for (std::size_t index = 0; index < 1000; ++index) {
      const HalfVector query = make_photo(index, index + 1 + random() % (kBackgroundCount - 1));
      const Vector decoded = decode_half_vector(query);
      const auto get_score = [&](const HalfVector& row) {
        return compute_dot_product(decoded, decode_half_vector(row));
      };
      const HalfVector best_match = std::ranges::max(vectors, {}, get_score);
      const float distance = convert_to_distance(get_score(best_match));
      for (const RankedPartition& partition : router->route_query(query).partitions) {
        const bool is_needed = partition.min_match_distance <= distance;
        missed_count +=
            !is_needed && partition.partition_id == router->assign_partition(best_match);
        partition_count += is_needed;
        exact_count += partition.boundary_distance <= distance;
      }
    }
    EXPECT_LT(missed_count, 5) << "weight=" << weight;
    EXPECT_LT(partition_count, exact_count) << "weight=" << weight;
  }
}

TEST_F(RouterTest, HashNodeSearchesEveryChild) {
  tree.mutable_nodes(0)->clear_centroids();
  router = Router::create(tree).value();
  const Route route = router->route_query(vectors[0]);
  EXPECT_EQ(route.initial_count, 8U);
  EXPECT_EQ(route.partitions[0].partition_id, router->assign_partition(vectors[0]));
}

TEST_F(RouterTest, IdenticalVectorsCannotBeSplit) {
  EXPECT_EQ(train_routing_node(1, Ids{2, 3}, std::vector(100, vectors[0]), 1).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(RouterTest, RejectsCycle) {
  tree.mutable_nodes(0)->set_child_ids(0, 1);
  EXPECT_EQ(Router::create(tree).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(RouterTest, RejectsTruncatedCentroids) {
  tree.mutable_nodes(0)->mutable_centroids()->pop_back();
  EXPECT_EQ(Router::create(tree).status().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace kestrel::routing
