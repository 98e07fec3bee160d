// Divides an index's rows into runs of consecutive rows, at 2 bits per row. One writer at a time
// appends rows, and readers take no lock.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "index/columns/word_array.h"

namespace kestrel::columns {

struct RowRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

class RunMap {
 public:
  static constexpr std::uint32_t kRowsPerWord = 32;

  explicit RunMap(std::uint32_t max_row_count);

  // The first row must start a run.
  void append_row(bool starts_run);
  // Frees what only the rows below `first_row` need, and returns the first run that remains.
  // Requires first_row < get_row_count(). It may overlap the writer.
  std::uint32_t release_rows(std::uint32_t first_row);

  std::uint32_t get_row_count() const { return row_count_.load(std::memory_order_acquire); }
  // The methods below require row_index < get_row_count(). A released row gives any valid run.
  std::uint32_t find_run(std::uint32_t row_index) const {
    const std::uint64_t word = load_word(row_index / kRowsPerWord);
    const auto starts = static_cast<std::uint32_t>(word << (31 - row_index % kRowsPerWord));
    return std::max(static_cast<std::uint32_t>(word >> 32) + count_bits(starts), 1U) - 1;
  }
  bool starts_run(std::uint32_t row_index) const {
    return (load_word(row_index / kRowsPerWord) >> row_index % kRowsPerWord & 1) != 0;
  }
  void prefetch_row(std::uint32_t row_index) const {
    __builtin_prefetch(&words_[row_index / kRowsPerWord]);
  }
  // Returns the rows of a run that lie in `rows`, of which there must be one.
  RowRange find_rows(std::uint32_t run_index, RowRange rows) const;
  // Appends the results of find_rows for each of `run_indexes`.
  void append_rows(std::span<const std::uint32_t> run_indexes, RowRange rows,
                   std::vector<std::uint32_t>& row_indexes) const;
  void prefetch_run(std::uint32_t run_index) const {
    __builtin_prefetch(&words_[first_words_[run_index / kRunsPerWord].load()]);
  }

  static std::size_t get_memory_bytes(std::size_t row_count, std::size_t run_count) {
    return row_count / kRowsPerWord * sizeof(Word) + count_words(run_count) * sizeof(std::uint32_t);
  }

 private:
  // std::popcount would be a library call, because the baseline instruction set has none.
  static std::uint32_t count_bits(std::uint32_t bits) {
    bits -= bits >> 1 & 0x5555'5555;
    bits = (bits & 0x3333'3333) + (bits >> 2 & 0x3333'3333);
    return ((bits + (bits >> 4)) & 0x0F0F'0F0F) * 0x0101'0101 >> 24;
  }
  std::uint64_t load_word(std::size_t index) const {
    return words_[index].load(std::memory_order_relaxed);
  }

  // Bit i of the low half is set if row i starts a run. The high half counts the earlier runs.
  WordArray words_;
  // For every 64th run, the index of the word in which it starts.
  simd::HugeArray<std::atomic<std::uint32_t>> first_words_;
  std::atomic<std::uint32_t> row_count_ = 0;
  std::uint32_t run_count_ = 0;  // Only the writer uses it.
};

}  // namespace kestrel::columns
