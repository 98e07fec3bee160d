#pragma once

#include <atomic>
#include <cstdint>

#include "index/simd/huge_array.h"

namespace kestrel::columns {

using Word = std::atomic<std::uint64_t>;
inline constexpr std::uint32_t kRunsPerWord = 64;

// Zero-initialized. Only the pages that were written are resident.
using WordArray = simd::HugeArray<Word>;

inline WordArray reserve_words(std::size_t count) { return WordArray(count, count); }

inline std::size_t count_words(std::size_t run_count) {
  return (run_count + kRunsPerWord - 1) / kRunsPerWord;
}

// One bit for each run, in words that lie `stride` apart. Borrows them.
struct Plane {
  Word* words = nullptr;  // Null if no bit was ever set.
  std::uint32_t stride = 1;

  // Requires `words`. The acquire load matches the release store in store_bit.
  std::uint64_t load_word(std::size_t word_index) const {
    return words[word_index * stride].load(std::memory_order_acquire);
  }
  bool load_bit(std::uint32_t run_index) const {
    return words != nullptr &&
           (load_word(run_index / kRunsPerWord) >> run_index % kRunsPerWord & 1) != 0;
  }
  // Requires `words`, and that there is no other writer.
  void store_bit(std::uint32_t run_index, bool value) const {
    Word& word = words[std::size_t{run_index / kRunsPerWord} * stride];
    const std::uint64_t bit = std::uint64_t{1} << run_index % kRunsPerWord;
    const std::uint64_t bits = word.load(std::memory_order_relaxed);
    if (((bits & bit) != 0) != value) word.store(bits ^ bit, std::memory_order_release);
  }
};

}  // namespace kestrel::columns
