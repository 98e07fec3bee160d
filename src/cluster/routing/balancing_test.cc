#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::routing {
namespace {

// The sizes of the partitions over their mean, in ascending order.
std::vector<double> train_and_measure(const std::vector<HalfVector>& sample, int partition_count) {
  std::vector<PartitionId> ids(partition_count);
  std::iota(ids.begin(), ids.end(), 0);
  pb::RoutingTree tree;
  tree.set_root_id(partition_count);
  *tree.add_nodes() = train_routing_node(partition_count, ids, sample, 2).value();
  const auto router = Router::create(tree).value();
  std::vector<double> ratios(partition_count);
  for (const HalfVector& vector : sample) {
    ratios[router->assign_partition(vector)] +=
        static_cast<double>(partition_count) / sample.size();
  }
  std::ranges::sort(ratios);
  return ratios;
}

std::vector<HalfVector> make_sample() {
  std::vector<HalfVector> sample(20'000);
  for (std::size_t index = 0; index < sample.size(); ++index) {
    sample[index] = encode_half_vector(synthetic::embed_image(index * 1000));
  }
  return sample;
}

TEST(BalancingTest, LargestPartitionIsNearTheMean) {
  const std::vector<HalfVector> sample = make_sample();
  for (const int partition_count : {2, 3, 24}) {
    EXPECT_LT(train_and_measure(sample, partition_count).back(), 1.03) << partition_count;
  }
}

TEST(BalancingTest, DenseClusterOfDistinctVectorsIsDivided) {
  for (const std::uint64_t seed : {1, 2, 3, 4}) {
    std::vector<HalfVector> sample = make_sample();
    sample.resize(4000);
    std::mt19937_64 random(seed);
    std::normal_distribution<float> normal;
    Vector center;
    std::ranges::generate(center, [&] { return normal(random); });
    std::generate_n(sample.begin(), sample.size() * 92 / 100, [&] {
      Vector vector = center;
      for (float& component : vector) component += 0.08F * normal(random);
      const float norm =
          std::sqrt(std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.0F));
      for (float& component : vector) component /= norm;
      return encode_half_vector(vector);
    });
    for (const int partition_count : {2, 4, 8}) {
      EXPECT_LT(train_and_measure(sample, partition_count).back() / partition_count, 0.6)
          << "seed=" << seed << " partition_count=" << partition_count;
    }
  }
}

TEST(BalancingTest, IdenticalVectorsLeaveNoPartitionEmpty) {
  std::vector<HalfVector> sample = make_sample();
  std::fill_n(sample.begin(), sample.size() / 2, sample.back());
  const std::vector<double> ratios = train_and_measure(sample, 8);
  EXPECT_GT(ratios.front(), 0.3);
  EXPECT_LT(ratios.back(), 4.3);
}

}  // namespace
}  // namespace kestrel::routing
