// A split-block Bloom filter: a key sets one bit in each word of one cache line. Cold segments
// store such filters, so the bits of a key must not change.
#pragma once

#include <array>

#include "base/bytes.h"

namespace kestrel {

using BloomBlock = std::array<std::uint64_t, 8>;

class BloomProbe {
 public:
  explicit BloomProbe(std::uint64_t key) : hash_(mix_bits(key)), bits_(mix_bits(hash_)) {}

  // Requires 0 < block_count < 2^32.
  std::size_t get_block_index(std::size_t block_count) const {
    return (hash_ >> 32) * block_count >> 32;
  }
  void set_bits(BloomBlock& block) const {
    for (std::size_t word = 0; word < block.size(); ++word) block[word] |= get_mask(word);
  }
  bool test_bits(const BloomBlock& block) const {
    std::uint64_t missing_bits = 0;
    for (std::size_t word = 0; word < block.size(); ++word)
      missing_bits |= get_mask(word) & ~block[word];
    return missing_bits == 0;
  }

 private:
  std::uint64_t get_mask(std::size_t word) const { return 1ULL << (bits_ >> (6 * word) & 63); }

  std::uint64_t hash_;
  std::uint64_t bits_;
};

}  // namespace kestrel
