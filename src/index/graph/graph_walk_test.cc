#include "index/graph/graph_walk.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::graph {
namespace {

TEST(GraphWalkTest, BeamOfAnyWidthKeepsTheLowestDistances) {
  std::mt19937 generator;
  for (std::size_t width = 1; width <= 18; ++width) {
    std::vector<float> beam(width, INFINITY);
    std::vector<float> expected = beam;
    for (int iteration = 0; iteration < 100; ++iteration) {
      const float distance = generator() % 50;
      add_to_beam(beam, distance);
      expected.insert(std::ranges::upper_bound(expected, distance), distance);
      expected.pop_back();
      ASSERT_EQ(beam, expected);
    }
  }
}

}  // namespace
}  // namespace kestrel::graph
