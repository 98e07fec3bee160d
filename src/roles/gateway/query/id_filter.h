#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/bytes.h"
#include "base/types.h"
#include "cluster/proto/search.pb.h"
#include "index/simd/huge_array.h"

namespace kestrel::query {

// An image and a product with the same ID have different keys.
inline std::uint64_t make_image_key(ImageId image_id) { return image_id; }
inline std::uint64_t make_product_key(ProductId product_id) { return mix_bits(product_id); }

// A Bloom filter of the image and product keys of some rows. It has no false negatives. A key sets
// bits of one cache line, and the fewer the less memory there is per row.
class IdFilter {
 public:
  IdFilter(std::size_t byte_count, std::uint64_t row_count)
      : blocks_(byte_count / sizeof(Block) + 1),
        bit_count_(std::clamp(std::round(kBitsPerRowByte * byte_count / (row_count + 1)), 1.0,
                              kMaxBitCount)) {}

  void add_key(std::uint64_t key) { set_bits(mix_bits(key)); }
  void add_page(const pb::IdPage& page) {
    add_ids(page.image_id_deltas(), make_image_key);
    add_ids(page.product_id_deltas(), make_product_key);
  }
  bool may_contain(std::uint64_t key) const {
    const std::uint64_t hash = mix_bits(key);
    const Block& block = blocks_[get_block_index(hash)];
    std::uint64_t bits = mix_bits(hash);
    for (int index = 0; index < bit_count_; ++index, bits /= kBlockBits) {
      if ((block[bits % kBlockBits / 64] >> bits % 64 & 1) == 0) return false;
    }
    return true;
  }
  std::size_t get_memory_bytes() const { return blocks_.size() * sizeof(Block); }

 private:
  using Block = std::array<std::uint64_t, 8>;

  static constexpr std::uint64_t kBlockBits = 8 * sizeof(Block);
  // 8 ln 2 bits per byte and key minimize the false positives. A row has about 1.4 keys.
  static constexpr double kBitsPerRowByte = 4;
  static constexpr double kMaxBitCount = 7;  // Each takes 9 bits of a 64-bit hash.

  std::size_t get_block_index(std::uint64_t hash) const {
    return (hash >> 32) * blocks_.size() >> 32;
  }
  void set_bits(std::uint64_t hash) {
    Block& block = blocks_[get_block_index(hash)];
    std::uint64_t bits = mix_bits(hash);
    for (int index = 0; index < bit_count_; ++index, bits /= kBlockBits)
      block[bits % kBlockBits / 64] |= 1ULL << bits % 64;
  }
  // Nearly every key misses the caches, so the blocks of a batch are prefetched together.
  void add_ids(const google::protobuf::RepeatedField<std::int64_t>& deltas, const auto& make_key) {
    std::array<std::uint64_t, 64> hashes;
    std::uint64_t id = 0;
    for (auto delta = deltas.begin(); delta != deltas.end();) {
      std::size_t count = 0;
      for (; count < hashes.size() && delta != deltas.end(); ++count) {
        hashes[count] = mix_bits(make_key(id += *delta++));
        __builtin_prefetch(&blocks_[get_block_index(hashes[count])], 1);
      }
      for (std::size_t index = 0; index < count; ++index) set_bits(hashes[index]);
    }
  }

  simd::HugeArray<Block> blocks_;
  int bit_count_;
};

}  // namespace kestrel::query
