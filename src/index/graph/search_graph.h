// A layered proximity graph. Layer 0 holds every node. An upper layer holds a cover of the layer
// below (see promotion.h), so its edges connect regions that the edges below leave apart.
//
// One writer at a time adds nodes to a layer. Linkers (online_linker.h) change edges, and readers
// (graph_walk.h) take no lock.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "index/simd/growing_array.h"
#include "index/simd/quantization.h"
#include "index/simd/walk_kernels.h"

namespace kestrel::graph {

inline constexpr int kIndexBits = simd::kEdgeBits;
inline constexpr std::uint32_t kMaxNodeCount = 1U << kIndexBits;
inline constexpr std::size_t kMaxDegree = simd::kEdgeCount;
inline constexpr std::size_t kLayerCount = 6;

// The Euclidean distance of two unit vectors.
inline float convert_to_length(float cosine) { return std::sqrt(std::max(2 - 2 * cosine, 0.0F)); }
inline float convert_to_cosine(float length) { return 1 - length * length / 2; }

// A Euclidean length in one byte: 0, or a float with 3 exponent and 5 mantissa bits in (2^-7, 2).
using LengthCode = std::uint8_t;
// Rounds up, and never returns 0.
LengthCode encode_length(float length);
constexpr float decode_length(LengthCode code) {
  const std::uint32_t mask = -static_cast<std::uint32_t>(code != 0);  // Avoids a branch.
  return std::bit_cast<float>(((120U << 23) + (std::uint32_t{code} << 18)) & mask);
}

// kMaxDegree indexes of kIndexBits bits. An unused slot holds the node's own index. A slot may span
// two words, so a reader that overlaps a writer may get any value for a slot that changes.
class EdgeList {
 public:
  using Slots = std::array<std::uint32_t, kMaxDegree>;

  [[gnu::always_inline]] Slots load_slots() const {
    std::uint64_t words[kWordCount + 1] = {};
#pragma GCC unroll 16
    for (std::size_t word = 0; word < kWordCount; ++word) {
      words[word] = words_[word].load(std::memory_order_relaxed);
    }
    Slots slots;
#pragma GCC unroll 32
    for (std::size_t slot = 0; slot < kMaxDegree; ++slot) {
      const std::size_t word = slot * kIndexBits / 64;
      const std::size_t shift = slot * kIndexBits % 64;
      const std::uint64_t high = shift + kIndexBits > 64 ? words[word + 1] << (64 - shift) : 0;
      slots[slot] = (words[word] >> shift | high) % kMaxNodeCount;
    }
    return slots;
  }
  void store_slots(const Slots& slots);
  [[gnu::always_inline]] void prefetch_slots() const {
    __builtin_prefetch(&words_.front());
    __builtin_prefetch(&words_.back());
  }

 private:
  static constexpr std::size_t kWordCount = (kMaxDegree * kIndexBits + 63) / 64;

  std::array<std::atomic<std::uint64_t>, kWordCount> words_;
};
static_assert(sizeof(EdgeList) == simd::kEdgeListBytes);

// What a walk needs to decide whether to expand a node.
struct Node {
  // In layer 0 the graph's owner defines it. Otherwise it is the node's index in the layer below.
  std::atomic<std::uint32_t> payload;
  // The node stands for vectors within this distance of its own. 0 if it is a single vector.
  LengthCode radius;
  std::atomic<LengthCode> edge_length;  // The root mean square over the node's edges.
  std::atomic<std::uint8_t> in_degree;  // Modulo 256.
  std::atomic<bool> is_promoted;        // The layer above has this node too.
};
static_assert(sizeof(Node) == 8);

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
  explicit Layer(std::size_t capacity) : vectors(capacity), edges(capacity), nodes(capacity) {}

  // Publishes a node without edges and returns its index.
  std::uint32_t add_node(const simd::Int8Vector& vector, std::uint32_t payload = 0,
                         LengthCode radius = 0);
  // Calls of the next three methods for one node must not overlap.
  std::vector<std::uint32_t> get_edges(std::uint32_t index) const;
  // Keeps a remaining edge in its slot, so a concurrent walk cannot miss it. Maintains in_degree.
  // `targets` are at most kMaxDegree distinct other nodes.
  void set_edges(std::uint32_t index, std::span<const std::uint32_t> targets);
  void update_edge_length(std::uint32_t index);

  simd::GrowingArray<simd::Int8Vector> vectors;
  simd::GrowingArray<EdgeList> edges;
  simd::GrowingArray<Node> nodes;  // Grows last, so its size publishes a node.
  // The nodes below this index are linked. Later ones may be unreachable by edges.
  std::atomic<std::uint32_t> linked_count = 0;
  std::atomic<LengthCode> max_radius = 0;
};

struct SearchGraph {
  std::array<Layer, kLayerCount> layers = {Layer(kMaxNodeCount),       Layer(kMaxNodeCount >> 3),
                                           Layer(kMaxNodeCount >> 6),  Layer(kMaxNodeCount >> 9),
                                           Layer(kMaxNodeCount >> 12), Layer(kMaxNodeCount >> 15)};
};

}  // namespace kestrel::graph
