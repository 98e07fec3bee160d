// A layered proximity graph. Layer 0 holds every node. An upper layer holds a cover of the layer
// below (see promotion.h), so its edges connect regions that the edges below leave apart.
//
// One writer at a time adds nodes to a layer. Linkers (online_linker.h) change edges,
// node_removal.h frees slots for later nodes, and readers (graph_walk.h) take no lock.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>
#include <mutex>
#include <vector>

#include "index/simd/growing_array.h"
#include "index/simd/prefetch_batch.h"
#include "index/simd/quantization.h"
#include "index/simd/walk_kernels.h"

namespace kestrel::graph {

inline constexpr int kIndexBits = simd::kEdgeBits;
inline constexpr std::uint32_t kMaxNodeCount = 1U << kIndexBits;
inline constexpr std::size_t kMaxDegree = simd::kEdgeCount;
inline constexpr std::size_t kLayerCount = 6;

// The Euclidean distance of two unit vectors.
inline float convert_to_length(float cosine) { return std::sqrt(std::max(2 - 2 * cosine, 0.0F)); }
constexpr float convert_to_cosine(float length) { return 1 - length * length / 2; }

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
      words[word] = words_[word].load(std::memory_order_acquire);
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
  void clear_slots(std::uint32_t owner) {
    Slots slots;
    slots.fill(owner);
    store_slots(slots);
  }
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_slots(Prefetcher&& prefetcher = {}) const {
    prefetcher.add_address(&words_.front());
    prefetcher.add_address(&words_.back());
  }

 private:
  static constexpr std::size_t kWordCount = (kMaxDegree * kIndexBits + 63) / 64;

  std::array<std::atomic<std::uint64_t>, kWordCount> words_;
};
static_assert(sizeof(EdgeList) == simd::kEdgeListBytes);

enum class NodeState : std::uint8_t {
  kOrdinary,
  kPromoted,  // The layer above has this node too.
  kRemoved,   // It gets no new edges, but walks may pass through it.
  // Its fields may be overwritten at any time. Only a torn edge leads to it. A reader that sees any
  // other state may use the node until its ReadEpochs::Guard ends.
  kFree
};

// What a walk needs to decide whether to expand a node.
struct Node {
  // In layer 0 the graph's owner defines it. Otherwise it is the node's index in the layer below.
  std::atomic<std::uint32_t> payload;
  // The node stands for vectors within this distance of its own. 0 if it is a single vector.
  LengthCode radius;
  std::atomic<LengthCode> edge_length;  // The root mean square over the node's edges.
  std::atomic<std::uint8_t> in_degree;  // Modulo 256.
  std::atomic<NodeState> state;

  bool is_live() const { return state < NodeState::kRemoved; }
  bool is_free() const { return state == NodeState::kFree; }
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
  // A slot is reused at most this many times on average.
  static constexpr std::size_t kAdditionsPerSlot = 8;

  explicit Layer(std::size_t capacity)
      : vectors(capacity),
        edges(capacity),
        nodes(capacity),
        added_indexes(capacity * kAdditionsPerSlot) {}

  // Publishes a node without edges, in a released slot if there is one, and returns its index.
  std::uint32_t add_node(const simd::Int8Vector& vector, std::uint32_t payload = 0,
                         LengthCode radius = 0);
  // Calls of the next three methods for one node must not overlap.
  std::vector<std::uint32_t> get_edges(std::uint32_t index) const;
  // Keeps a remaining edge in its slot, so a concurrent walk cannot miss it. Maintains in_degree.
  // `targets` are at most kMaxDegree distinct other nodes.
  void set_edges(std::uint32_t index, std::span<const std::uint32_t> targets);
  void update_edge_length(std::uint32_t index);
  // Lets add_node reuse free slots that no reader holds. May overlap it.
  void release_slots(std::span<const std::uint32_t> indexes);

  // Writes the cosines of the slots from `begin` on, and NaN for a free one.
  void compute_cosines(const simd::Int16Query& query, std::uint32_t begin,
                       std::span<float> cosines) const;
  // These two exclude removed nodes.
  std::uint32_t get_node_count() const {
    const std::uint32_t count = removed_count;
    return added_indexes.size() - count;
  }
  bool has_linked_nodes() const { return linked_count > removed_count; }
  std::size_t get_remaining_capacity() const {
    return std::min(nodes.capacity() - nodes.size() + released_slot_count,
                    added_indexes.capacity() - added_indexes.size());
  }

  simd::GrowingArray<simd::Int8Vector> vectors;
  simd::GrowingArray<EdgeList> edges;
  simd::GrowingArray<Node> nodes;  // Its size publishes a node in a new slot.
  // The index of each node that was ever added, in that order. Valid only from linked_count on.
  simd::GrowingArray<std::uint32_t> added_indexes;
  // The first this many of those were linked. Later ones may be unreachable by edges.
  std::atomic<std::uint32_t> linked_count = 0;
  std::atomic<std::uint32_t> removed_count = 0;  // Of those, linked or not.
  std::atomic<LengthCode> max_radius = 0;

  std::mutex slot_mutex;                      // Guards the next field.
  std::vector<std::uint32_t> released_slots;  // The last is reused first.
  std::atomic<std::uint32_t> released_slot_count = 0;
};

struct SearchGraph {
  std::array<Layer, kLayerCount> layers = {Layer(kMaxNodeCount),       Layer(kMaxNodeCount >> 3),
                                           Layer(kMaxNodeCount >> 6),  Layer(kMaxNodeCount >> 9),
                                           Layer(kMaxNodeCount >> 12), Layer(kMaxNodeCount >> 15)};
};

}  // namespace kestrel::graph
