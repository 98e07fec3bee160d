#include "cluster/routing/joining.h"

#include <gmock/gmock.h>

#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::routing {
namespace {

using Ids = std::vector<PartitionId>;

// Root 1 has children 2 to 7, of which 2 has children 10 to 12.
class JoiningTest : public testing::Test {
 protected:
  JoiningTest() {
    for (ImageId id = 0; id < 3000; ++id) {
      vectors.push_back(encode_half_vector(synthetic::embed_image(id * 40)));
    }
    tree.set_root_id(1);
    *tree.add_nodes() = train_routing_node(1, Ids{2, 3, 4, 5, 6, 7}, vectors, 1).value();
    *tree.add_nodes() = train_routing_node(2, Ids{10, 11, 12}, vectors, 1).value();
  }

  // Checks that every vector keeps its partition, and that no search needs one later than before.
  void join_and_compare(const Ids& leaf_ids, PartitionId joined_id) {
    const auto before = Router::create(tree).value();
    join_leaves(
        leaf_ids, joined_id, [&] { return ++last_id; }, tree);
    const auto after = Router::create(tree).value();
    EXPECT_EQ(after->get_partition_ids().size(),
              before->get_partition_ids().size() - leaf_ids.size() + 1);
    const auto map_id = [&](PartitionId id) {
      return std::ranges::count(leaf_ids, id) > 0 ? joined_id : id;
    };
    for (const HalfVector& vector : vectors) {
      ASSERT_EQ(after->assign_partition(vector), map_id(before->assign_partition(vector)));
      const Route route = after->route_query(vector);
      ASSERT_EQ(route.partitions[0].partition_id, after->assign_partition(vector));
      for (const RankedPartition& previous : before->route_query(vector).partitions) {
        const auto ranked = std::ranges::find(route.partitions, map_id(previous.partition_id),
                                              &RankedPartition::partition_id);
        ASSERT_LE(ranked->boundary_distance, previous.boundary_distance);
      }
    }
  }

  std::vector<HalfVector> vectors;
  pb::RoutingTree tree;
  std::uint64_t last_id = 100;
};

TEST_F(JoiningTest, SomeChildrenGiveTheirAncestorsNewIds) {
  join_and_compare({10, 12}, 20);
  EXPECT_EQ(tree.root_id(), 102);
  EXPECT_THAT(tree.nodes(1).child_ids(), testing::ElementsAre(20, 11, 20));
  join_and_compare({3, 7, 5}, 21);
  join_and_compare({21, 4}, 22);
  EXPECT_THAT(list_distinct_children(tree.nodes(0)), testing::ElementsAre(101, 22, 6));
}

TEST_F(JoiningTest, AllChildrenRemoveTheirNode) {
  join_and_compare({10, 11, 12}, 2);
  EXPECT_EQ(tree.nodes_size(), 1);
  join_and_compare({2, 3, 4, 5, 6, 7}, 1);
  EXPECT_EQ(tree.nodes_size(), 0);
}

TEST_F(JoiningTest, ChildOfTwoNodesIsRejected) {
  tree.mutable_nodes(1)->set_child_ids(0, 3);
  EXPECT_EQ(Router::create(tree).status().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace kestrel::routing
