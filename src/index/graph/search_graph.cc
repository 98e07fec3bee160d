#include "index/graph/search_graph.h"

#include <algorithm>

namespace kestrel::graph {

std::uint32_t Layer::add_node(const simd::Int8Vector& vector, std::uint32_t payload,
                              std::uint16_t payload_size) {
  const std::uint32_t index = nodes.size();
  vectors.push_back(vector);
  Node& node = nodes[index];
  for (auto& edge : node.edges) edge.store(index, std::memory_order_relaxed);
  node.payload.store(payload, std::memory_order_relaxed);
  node.payload_size = payload_size;
  nodes.resize(index + 1);
  return index;
}

std::vector<std::uint32_t> Layer::get_edges(std::uint32_t index) const {
  std::vector<std::uint32_t> targets;
  targets.reserve(kMaxDegree + 1);
  for (const auto& edge : nodes[index].edges) {
    const std::uint32_t target = edge.load(std::memory_order_acquire);
    if (target != index) targets.push_back(target);
  }
  return targets;
}

void Layer::set_edges(std::uint32_t index, std::span<const std::uint32_t> targets) {
  auto& edges = nodes[index].edges;
  std::array<bool, kMaxDegree> is_present{};
  for (auto& edge : edges) {
    const std::uint32_t target = edge.load(std::memory_order_acquire);
    if (target == index) continue;
    if (const auto match = std::ranges::find(targets, target); match != targets.end()) {
      is_present[match - targets.begin()] = true;
    } else {
      edge.store(index, std::memory_order_release);
      --nodes[target].in_degree;
    }
  }
  std::size_t slot = 0;
  for (std::size_t rank = 0; rank < targets.size(); ++rank) {
    if (is_present[rank]) continue;
    while (edges[slot].load(std::memory_order_relaxed) != index) ++slot;
    edges[slot].store(targets[rank], std::memory_order_release);
    ++nodes[targets[rank]].in_degree;
  }
}

}  // namespace kestrel::graph
