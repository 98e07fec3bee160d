#include "index/columns/run_map.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {

RunMap::RunMap(std::uint32_t max_row_count)
    : words_(reserve_words(max_row_count / kRowsPerWord + 1)),
      first_words_(count_words(max_row_count) + 1, count_words(max_row_count) + 1) {}

void RunMap::append_row(bool starts_run) {
  const std::uint32_t row_index = row_count_.load(std::memory_order_relaxed);
  const std::uint32_t word_index = row_index / kRowsPerWord;
  const std::uint32_t slot = row_index % kRowsPerWord;
  const std::uint64_t word = slot == 0 ? std::uint64_t{run_count_} << 32 : load_word(word_index);
  words_[word_index].store(word | std::uint64_t{starts_run} << slot, std::memory_order_relaxed);
  if (starts_run) {
    if (run_count_ % kRunsPerWord == 0) first_words_[run_count_ / kRunsPerWord] = word_index;
    ++run_count_;
  }
  row_count_.store(row_index + 1, std::memory_order_release);
}

std::uint32_t RunMap::release_rows(std::uint32_t first_row) {
  const std::uint32_t first_run = find_run(first_row);
  simd::release_pages(words_.data(), first_row / kRowsPerWord * sizeof(Word));
  simd::release_pages(first_words_.data(), first_run / kRunsPerWord * sizeof(std::uint32_t));
  return first_run;
}

RowRange RunMap::find_rows(std::uint32_t run_index, RowRange rows) const {
  const std::uint32_t last_word = (rows.end - 1) / kRowsPerWord;
  std::uint32_t index =
      std::max(first_words_[run_index / kRunsPerWord].load(), rows.begin / kRowsPerWord);
  while (index < last_word && load_word(index + 1) >> 32 <= run_index) ++index;
  const std::uint64_t word = load_word(index);
  auto starts = static_cast<std::uint32_t>(word);
  // A run that precedes the word's own has begun before `rows`.
  for (auto next_run = static_cast<std::uint32_t>(word >> 32); next_run <= run_index; ++next_run) {
    rows.begin = std::max(rows.begin, index * kRowsPerWord + std::countr_zero(starts));
    starts &= starts - 1;
  }
  while (starts == 0 && index < last_word) starts = static_cast<std::uint32_t>(load_word(++index));
  return {rows.begin, std::min(rows.end, index * kRowsPerWord + std::countr_zero(starts))};
}

void RunMap::append_rows(std::span<const std::uint32_t> run_indexes, RowRange rows,
                         std::vector<std::uint32_t>& row_indexes) const {
  for (const std::uint32_t run : run_indexes) prefetch_run(run);
  for (const std::uint32_t run : run_indexes) {
    const RowRange range = find_rows(run, rows);
    for (std::uint32_t row = range.begin; row < range.end; ++row) row_indexes.push_back(row);
  }
}

}  // namespace kestrel::columns
