// A layered proximity graph. Layer 0 holds every node, and node i of a layer is node
// i * kLayerRatio of the layer below, so upper layers only select the entry points of a search.
//
// One writer at a time adds nodes to layer 0. Linkers (online_linker.h) change edges, and readers
// (graph_walk.h) take no lock.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "index/simd/growing_array.h"
#include "index/simd/quantization.h"

namespace kestrel::graph {

inline constexpr std::uint32_t kMaxNodeCount = 1U << 26;
inline constexpr std::size_t kMaxDegree = 30;
inline constexpr std::uint32_t kLayerRatio = 32;
inline constexpr std::size_t kLayerCount = 5;

// Two cache lines.
struct Node {
  // An unused slot holds the node's own index. Stores are releases, which match the acquire loads
  // of a walk, so the target's vector is visible to it.
  std::array<std::atomic<std::uint32_t>, kMaxDegree> edges;
  std::atomic<std::uint16_t> in_degree;  // Modulo 65,536.
  // The graph's owner defines these two for layer 0. A walk loads them with the edges.
  std::uint16_t payload_size;
  std::atomic<std::uint32_t> payload;
};
static_assert(sizeof(Node) == 128);

struct ScoredNode {
  std::uint32_t index;
  float distance;  // 1 - cosine. Never negative, so its bits order as its value does.

  bool operator==(const ScoredNode&) const = default;
  // Orders by distance, then by index.
  friend bool operator<(ScoredNode left, ScoredNode right) {
    return std::bit_cast<std::uint64_t>(left) < std::bit_cast<std::uint64_t>(right);
  }
};

struct Layer {
  explicit Layer(std::size_t capacity) : vectors(capacity), nodes(capacity) {}

  // Publishes a node without edges and returns its index.
  std::uint32_t add_node(const simd::Int8Vector& vector, std::uint32_t payload = 0,
                         std::uint16_t payload_size = 0);
  std::vector<std::uint32_t> get_edges(std::uint32_t index) const;
  // Keeps a remaining edge in its slot, so a concurrent walk cannot miss it. Maintains in_degree.
  // `targets` are at most kMaxDegree distinct other nodes. Calls for one node must not overlap.
  void set_edges(std::uint32_t index, std::span<const std::uint32_t> targets);

  simd::GrowingArray<simd::Int8Vector> vectors;
  simd::GrowingArray<Node> nodes;
  // The nodes below this index are linked. Later ones may be unreachable by edges.
  std::atomic<std::uint32_t> linked_count = 0;
};

struct SearchGraph {
  std::array<Layer, kLayerCount> layers = {Layer(kMaxNodeCount), Layer(kMaxNodeCount >> 5),
                                           Layer(kMaxNodeCount >> 10), Layer(kMaxNodeCount >> 15),
                                           Layer(kMaxNodeCount >> 20)};
};

}  // namespace kestrel::graph
