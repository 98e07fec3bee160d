#include "index/graph/search_graph.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/parallel.h"
#include "dataset/dataset.h"
#include "index/graph/bulk_linker.h"
#include "index/graph/clustering.h"
#include "index/graph/online_linker.h"
#include "index/graph/pruning.h"

namespace kestrel::graph {
namespace {

using testing::ElementsAre;

void add_nodes_on_circle(std::initializer_list<float> angles, Layer& layer) {
  for (const float angle : angles) {
    layer.add_node(simd::quantize_vector(Vector{std::cos(angle), std::sin(angle)}));
  }
}

void add_clustered_nodes(std::size_t count, Layer& layer) {
  const auto data =
      dataset::make_dataset({.name = "clustered", .row_count = count, .query_count = 0});
  for (const ImageRow& row : data->rows) layer.add_node(simd::quantize_vector(row.vector));
}

// Starts from the nodes that are also in layer 1.
std::size_t count_reachable_nodes(const Layer& layer) {
  std::vector<bool> is_reached(layer.nodes.size());
  std::vector<std::uint32_t> stack;
  for (std::uint32_t index = 0; index < layer.nodes.size(); ++index) {
    if (layer.nodes[index].state == NodeState::kPromoted) stack.push_back(index);
  }
  while (!stack.empty()) {
    const std::uint32_t index = stack.back();
    stack.pop_back();
    if (is_reached[index]) continue;
    is_reached[index] = true;
    std::ranges::copy(layer.get_edges(index), std::back_inserter(stack));
  }
  return std::count(is_reached.begin(), is_reached.end(), true);
}

TEST(PruningTest, KeepsTheNearestCandidateInEachDirection) {
  Layer layer(5);
  add_nodes_on_circle({0, 0.2F, 0.4F, -0.3F, -0.6F}, layer);
  const std::vector<std::uint32_t> candidates = {4, 2, 0, 3, 1, 1};
  EXPECT_THAT(prune_edges(layer, 0, candidates, 4), ElementsAre(1, 3));
  EXPECT_THAT(prune_edges(layer, 0, candidates, 1), ElementsAre(1));
}

TEST(PruningTest, HubDoesNotMakeAllItsCopiesRedundant) {
  Layer layer(40);
  for (std::size_t axis = 0; axis < 40; ++axis) {
    Vector vector{};
    vector[axis] = 0.1F;
    vector[0] = 1;
    layer.add_node(simd::quantize_vector(vector));
  }
  EXPECT_EQ(prune_edges(layer, 1, make_full_cluster(40), kMaxDegree).size(), kMaxDegree);
}

TEST(EdgeListTest, KeepsEveryBitOfEverySlot) {
  EdgeList edges;
  for (std::size_t slot = 0; slot < kMaxDegree; ++slot) {
    EdgeList::Slots slots{};
    slots[slot] = kMaxNodeCount - 1;
    edges.store_slots(slots);
    EXPECT_EQ(edges.load_slots(), slots);
  }
}

TEST(LengthCodeTest, RoundsUpByAtMostFourPercent) {
  for (float length = 0.01F; length < 1.9F; length *= 1.01F) {
    ASSERT_GE(decode_length(encode_length(length)), length);
    ASSERT_LE(decode_length(encode_length(length)), 1.04F * length);
  }
  EXPECT_NE(encode_length(0), 0);
}

TEST(LayerTest, RemainingEdgesKeepTheirSlots) {
  Layer layer(4);
  add_nodes_on_circle({0, 1, 2, 3}, layer);
  layer.set_edges(0, std::vector{1U, 2U});
  layer.set_edges(0, std::vector{2U, 3U});
  EXPECT_THAT(layer.get_edges(0), ElementsAre(3, 2));
  EXPECT_EQ(layer.nodes[1].in_degree, 0);
  EXPECT_EQ(layer.nodes[2].in_degree, 1);
}

TEST(LinkerTest, BulkLinkingReachesEveryNode) {
  SearchGraph graph;
  add_clustered_nodes(6000, graph.layers[0]);
  link_all_nodes(graph, 4);
  EXPECT_EQ(count_reachable_nodes(graph.layers[0]), 6000);
}

TEST(LinkerTest, ConcurrentOnlineLinkingReachesEveryNodeAndFillsUpperLayers) {
  SearchGraph graph;
  add_clustered_nodes(3200, graph.layers[0]);
  OnlineLinker linker(graph);
  run_in_parallel(4, 3200, 1, [&](auto, auto, auto) { EXPECT_TRUE(linker.link_next_node()); });
  EXPECT_FALSE(linker.link_next_node());
  EXPECT_EQ(count_reachable_nodes(graph.layers[0]), 3200);
  EXPECT_EQ(graph.layers[1].linked_count, graph.layers[1].nodes.size());
  EXPECT_THAT(graph.layers[1].nodes.size(),
              testing::AllOf(testing::Gt(3200 / 64), testing::Le(3200 / 10 + 1)));
}

}  // namespace
}  // namespace kestrel::graph
