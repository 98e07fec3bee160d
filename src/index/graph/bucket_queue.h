#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "base/buffer_memory.h"

namespace kestrel::graph {

// Grows a buffer whose size serves as its capacity.
template <typename T>
void reserve_buffer(CountedVector<T>& buffer, std::size_t size) {
  if (buffer.size() < size) [[unlikely]]
    buffer.resize(2 * size);
}

// A priority queue of the slots 0, 1, 2, ..., highest cosine first. A push has no branch. Slots
// whose Euclidean distances are within about 0.5% share a bucket, and leave it in any order.
class BucketQueue {
 public:
  static constexpr std::uint32_t kNoSlot = UINT32_MAX;

  BucketQueue() { heads_.fill(kNoSlot); }

  static std::uint32_t get_bucket(float cosine) {
    const std::int32_t code = std::bit_cast<std::int32_t>(1 - cosine) >> kIgnoredBitCount;
    return std::clamp(code - kFirstCode, 0, kLastBucket);
  }
  // Returns the lowest cosine of the nearest slot's bucket, or at most -1 if the queue is empty.
  float get_front_cosine() const {
    return 1 - std::bit_cast<float>((front_bucket_ + kFirstCode + 1) << kIgnoredBitCount);
  }

  void clear() {
    for (std::size_t word = front_bucket_ / 64; word < occupied_words_.size(); ++word) {
      if (occupied_words_[word] != 0) std::fill_n(&heads_[word * 64], 64, kNoSlot);
      occupied_words_[word] = 0;
    }
    front_bucket_ = kLastBucket;
    slot_count_ = 0;
  }

  // Counts the slots that were pushed since clear, popped ones included.
  std::uint32_t get_slot_count() const { return slot_count_; }

  // Pushes the next slot for each cosine.
  void push_slots(std::span<const float> cosines) {
    reserve_buffer(links_, slot_count_ + cosines.size());
    std::uint32_t* const links = links_.data();
    std::uint32_t slot = slot_count_;
    std::uint32_t front_bucket = front_bucket_;
    for (const float cosine : cosines) {
      const std::uint32_t bucket = get_bucket(cosine);
      links[slot] = heads_[bucket];
      heads_[bucket] = slot++;
      occupied_words_[bucket / 64] |= std::uint64_t{1} << bucket % 64;
      front_bucket = std::min(front_bucket, bucket);
    }
    slot_count_ = slot;
    front_bucket_ = front_bucket;
  }

  // Returns kNoSlot if no bucket up to `max_bucket` has a slot.
  std::uint32_t pop_slot(std::uint32_t max_bucket) {
    std::uint32_t word = front_bucket_ / 64;
    while (word < kLastBucket / 64 && occupied_words_[word] == 0) ++word;
    const std::uint64_t bits = occupied_words_[word];
    const std::uint32_t bucket = word * 64 + std::countr_zero(bits);
    if (bucket > max_bucket) {
      front_bucket_ = std::max(front_bucket_, max_bucket);
      return kNoSlot;
    }
    front_bucket_ = bucket;
    const std::uint32_t slot = heads_[bucket];
    heads_[bucket] = links_[slot];
    occupied_words_[word] = bits & (bits - static_cast<std::uint64_t>(heads_[bucket] == kNoSlot));
    return slot;
  }

 private:
  // A bucket is the exponent and the top 6 mantissa bits of 1 - cosine, from 2^-16 to 2.
  static constexpr int kIgnoredBitCount = 17;
  static constexpr std::int32_t kFirstCode = (127 - 16) << 6;
  static constexpr std::int32_t kLastBucket = 17 << 6;

  std::array<std::uint32_t, kLastBucket + 64> heads_;
  std::array<std::uint64_t, kLastBucket / 64 + 1> occupied_words_{};  // One bit per bucket.
  CountedVector<std::uint32_t> links_;
  std::uint32_t front_bucket_ = kLastBucket;  // Every lower bucket is empty.
  std::uint32_t slot_count_ = 0;
};

}  // namespace kestrel::graph
