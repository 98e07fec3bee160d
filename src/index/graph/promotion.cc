#include "index/graph/promotion.h"

namespace kestrel::graph {
namespace {

constexpr std::size_t kMaxNeighborCount = 48;
// A neighbor belongs to another cluster if its distance exceeds that of the neighbor of rank
// kMinClusterSize by this factor.
constexpr std::size_t kMinClusterSize = 12;
constexpr float kClusterGapFactor = 2.25F;
// A node covers others up to this multiple of its edge length.
constexpr float kMaxCoveredLengthFactor = 2;
// Bounds the memory of the upper layers on any data.
constexpr std::size_t kMinLayerRatio = 10;

bool is_covered(const Layer& layer, std::span<const ScoredNode> neighbors) {
  if (neighbors.empty()) return false;
  const float max_distance =
      kClusterGapFactor * neighbors[std::min(neighbors.size(), kMinClusterSize) - 1].distance;
  return std::ranges::any_of(
      neighbors.first(std::min(neighbors.size(), kMaxNeighborCount)), [&](ScoredNode neighbor) {
        const Node& node = layer.nodes[neighbor.index];
        return node.state == NodeState::kPromoted && neighbor.distance <= max_distance &&
               convert_to_length(1 - neighbor.distance) <=
                   kMaxCoveredLengthFactor * decode_length(node.edge_length);
      });
}

}  // namespace

void promote_if_uncovered(SearchGraph& graph, std::size_t layer_index, std::uint32_t index,
                          std::span<const ScoredNode> neighbors) {
  if (layer_index + 1 == kLayerCount) return;
  Layer& layer = graph.layers[layer_index];
  Layer& upper = graph.layers[layer_index + 1];
  if (layer.nodes[index].state != NodeState::kOrdinary ||
      upper.get_node_count() > layer.get_node_count() / kMinLayerRatio ||
      upper.get_remaining_capacity() == 0 || is_covered(layer, neighbors)) {
    return;
  }
  layer.nodes[index].state = NodeState::kPromoted;
  upper.add_node(layer.vectors[index], index, layer.nodes[index].radius);
}

}  // namespace kestrel::graph
