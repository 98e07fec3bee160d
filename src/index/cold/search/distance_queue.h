// A priority queue with constant-time operations, for squared distances that may be rounded down by
// 1%. Equal distances leave in any order.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <vector>

namespace kestrel::cold {

class DistanceQueue {
 public:
  void push_item(float distance, std::uint32_t item) {
    const std::int32_t level = std::bit_cast<std::int32_t>(distance) >> kDroppedBits;
    const std::uint32_t bucket = std::clamp(level - kFirstLevel, 0, kBucketCount - 1);
    nodes_.push_back({item, heads_[bucket]});
    heads_[bucket] = nodes_.size();
    first_bucket_ = std::min(first_bucket_, bucket);
  }

  // Returns infinity if the queue is empty.
  float get_next_distance() const {
    if (first_bucket_ == kBucketCount) return std::numeric_limits<float>::infinity();
    return first_bucket_ == 0 ? 0
                              : std::bit_cast<float>((first_bucket_ + kFirstLevel) << kDroppedBits);
  }

  // Requires an item.
  std::uint32_t pop_item() {
    const Node node = nodes_[heads_[first_bucket_] - 1];
    heads_[first_bucket_] = node.next;
    while (first_bucket_ < kBucketCount && heads_[first_bucket_] == 0) ++first_bucket_;
    return node.item;
  }

 private:
  // 128 buckets for each power of 2, from 2^-13 to 2^2.
  static constexpr int kDroppedBits = 16;
  static constexpr std::int32_t kFirstLevel = std::bit_cast<std::int32_t>(0x1p-13F) >> kDroppedBits;
  static constexpr std::int32_t kBucketCount = 15 * 128;

  struct Node {
    std::uint32_t item;
    std::uint32_t next;
  };

  // Lists are linked by node index + 1, and end with 0.
  std::array<std::uint32_t, kBucketCount> heads_{};
  std::vector<Node> nodes_;
  std::uint32_t first_bucket_ = kBucketCount;
};

}  // namespace kestrel::cold
