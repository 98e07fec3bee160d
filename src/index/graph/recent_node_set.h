#pragma once

#include <array>
#include <cstdint>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// A direct-mapped set of node indexes that stays in the L1 cache, whatever the graph's size. An
// insertion may evict another index, so the set has false negatives but no false positives.
class RecentNodeSet {
 public:
  void clear() {
    generation_ += kTagCount;
    if (generation_ <= UINT16_MAX) return;
    generation_ = kTagCount;
    slots_.fill(0);
  }

  // Returns true if the index was absent.
  bool insert(std::uint32_t index) {
    const bool is_absent = !contains(index);
    slots_[hash_index(index) / kTagCount] = get_entry(index);
    return is_absent;
  }

  bool contains(std::uint32_t index) const {
    return slots_[hash_index(index) / kTagCount] == get_entry(index);
  }

 private:
  static constexpr std::uint32_t kSlotCount = 8192;
  static constexpr std::uint32_t kTagCount = kMaxNodeCount / kSlotCount;

  // A bijection, so a slot and a tag identify one index.
  static std::uint32_t hash_index(std::uint32_t index) {
    return index * 0x278DDE7U % kMaxNodeCount;
  }
  std::uint32_t get_entry(std::uint32_t index) const {
    return generation_ + hash_index(index) % kTagCount;
  }

  std::array<std::uint16_t, kSlotCount> slots_{};
  std::uint32_t generation_ = kTagCount;  // Occupies the bits of an entry above the tag.
};

}  // namespace kestrel::graph
