#pragma once

#include <vector>

#include "index/graph/search_graph.h"

namespace kestrel::graph {

// An exact set of node indexes. Clearing it takes time proportional to its size.
class NodeBitmap {
 public:
  // Returns true if the index was absent.
  bool insert(std::uint32_t index) {
    std::uint64_t& word = words_[index / 64];
    const std::uint64_t old_word = word;
    word |= std::uint64_t{1} << index % 64;
    if (used_word_count_ == used_words_.size()) [[unlikely]] {
      used_words_.resize(2 * used_word_count_ + 1024);
    }
    used_words_[used_word_count_] = index / 64;
    used_word_count_ += old_word == 0;
    return word != old_word;
  }

  bool empty() const { return used_word_count_ == 0; }
  bool contains(std::uint32_t index) const { return (words_[index / 64] >> index % 64 & 1) != 0; }
  [[gnu::always_inline]] void prefetch_index(std::uint32_t index) const {
    __builtin_prefetch(&words_[index / 64]);
  }

  void clear() {
    for (const std::uint32_t word : std::span(used_words_).first(used_word_count_))
      words_[word] = 0;
    used_word_count_ = 0;
  }

 private:
  simd::HugeArray<std::uint64_t> words_{kMaxNodeCount / 64, kMaxNodeCount / 64};
  std::vector<std::uint32_t> used_words_;
  std::size_t used_word_count_ = 0;
};

}  // namespace kestrel::graph
