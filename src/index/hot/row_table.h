// The fields of an index's rows, in ascending position, at about 14 bytes per row.
//
// A full block of rows stores each column's minimum once, and each value as its difference from it
// in as few bits as the block needs. The last rows stay unpacked until they fill a block. One
// writer at a time adds rows, and readers take no lock.
#pragma once

#include <array>
#include <atomic>

#include "base/types.h"
#include "index/simd/growing_array.h"
#include "index/simd/prefetch_batch.h"

namespace kestrel::hot {

enum Column : std::size_t {
  kImageId,
  kProductId,
  kPosition,
  kUploadTime,  // See encode_time.
  kMerchantIndex,
  kCategoryId,
  kNodeIndex,
  kMemberIndex,
  kRefinementIndex,  // The number of earlier rows that have a refinement.
  kHasRefinement,
  kColumnCount
};

using StoredRow = std::array<std::uint64_t, kColumnCount>;

// Preserves the order.
inline std::uint64_t encode_time(TimeMs time_ms) {
  return static_cast<std::uint64_t>(time_ms) ^ std::uint64_t{1} << 63;
}
inline TimeMs decode_time(std::uint64_t value) {
  return static_cast<TimeMs>(value ^ std::uint64_t{1} << 63);
}

struct RowRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  std::uint32_t size() const { return end - begin; }
  bool contains(std::uint32_t row_index) const { return row_index - begin < size(); }
};

// Inclusive.
struct TimeRange {
  TimeMs min_ms;
  TimeMs max_ms;

  bool overlaps(TimeRange other) const { return min_ms <= other.max_ms && max_ms >= other.min_ms; }
  bool contains(TimeRange other) const { return min_ms <= other.min_ms && max_ms >= other.max_ms; }
};

class RowTable {
 public:
  static constexpr std::uint32_t kRowsPerBlock = 512;

  explicit RowTable(std::size_t max_row_count);

  void add_row(const StoredRow& row);
  // Frees the blocks before that of `first_row`, which nothing may read any more. It may overlap
  // the writer.
  void release_rows(std::uint32_t first_row);

  std::uint32_t size() const { return row_count_.load(std::memory_order_acquire); }
  std::uint64_t read_field(std::uint32_t row_index, Column column) const {
    if (!is_packed(row_index)) [[unlikely]] {
      const std::uint64_t value = open_rows_[row_index % kRowsPerBlock][column];
      if (!is_packed(row_index)) return value;
    }
    return unpack_field(blocks_[row_index / kRowsPerBlock], row_index % kRowsPerBlock, column);
  }
  StoredRow read_row(std::uint32_t row_index) const;
  // False if no row of the row's block has an upload time in `times`.
  bool may_contain_time(std::uint32_t row_index, TimeRange times) const {
    return !is_packed(row_index) || block_times_[row_index / kRowsPerBlock].overlaps(times);
  }
  // Removes the blocks without such a row from both ends of `range`, and returns the number of its
  // rows in the other blocks. Upload times need not ascend.
  std::uint32_t narrow_range(TimeRange times, RowRange& range) const;

  // A read has two dependent cache misses. Call these in turn, some time apart.
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_block(std::uint32_t row_index,
                                             Prefetcher&& prefetcher = {}) const {
    prefetcher.add_address(&blocks_[row_index / kRowsPerBlock].minima);
    prefetcher.add_address(&blocks_[row_index / kRowsPerBlock].first_word);
  }
  template <typename Prefetcher = simd::DirectPrefetcher>
  [[gnu::always_inline]] void prefetch_row(std::uint32_t row_index,
                                           Prefetcher&& prefetcher = {}) const {
    if (!is_packed(row_index)) return;
    const Block& block = blocks_[row_index / kRowsPerBlock];
    const std::size_t bit = row_index % kRowsPerBlock * block.bit_offsets.back();
    prefetcher.add_address(&words_[block.first_word + bit / 64]);
    prefetcher.add_address(&words_[block.first_word + (bit + block.bit_offsets.back()) / 64 + 1]);
  }

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(blocks_);
    visit(block_times_);
    visit(span_times_);
    visit(words_);
    visit(open_rows_);
  }
  // Derives the row count after the arrays were read from a file.
  void finish_load() { row_count_ = blocks_.size() * kRowsPerBlock + open_rows_.size(); }

 private:
  // Two cache lines.
  struct Block {
    StoredRow minima;
    std::array<std::uint16_t, kColumnCount + 1> bit_offsets;  // The last is the bits per row.
    std::array<std::uint16_t, 9> reserved;
    std::uint64_t first_word;
  };
  static_assert(sizeof(Block) == 128);
  static constexpr std::uint32_t kBlocksPerSpan = 64;

  // The writer reuses an open row only after publishing its block. So a value from open_rows_ is
  // valid if this is still false after the load.
  bool is_packed(std::uint32_t row_index) const {
    return row_index / kRowsPerBlock < blocks_.size();
  }
  std::uint64_t unpack_field(const Block& block, std::size_t slot, Column column) const {
    const std::size_t bit = slot * block.bit_offsets.back() + block.bit_offsets[column];
    const unsigned width = block.bit_offsets[column + 1] - block.bit_offsets[column];
    const std::uint64_t* words = &words_[block.first_word + bit / 64];
    const std::uint64_t bits = words[0] >> bit % 64 | words[1] << 1 << (63 - bit % 64);
    const std::uint64_t mask = width == 0 ? 0 : UINT64_MAX >> (64 - width);
    return block.minima[column] + (bits & mask);
  }
  void pack_open_rows();

  simd::GrowingArray<Block> blocks_;
  simd::GrowingArray<TimeRange> block_times_;
  simd::GrowingArray<TimeRange> span_times_;  // For each kBlocksPerSpan packed blocks.
  simd::GrowingArray<std::uint64_t> words_;
  simd::GrowingArray<std::array<std::atomic<std::uint64_t>, kColumnCount>> open_rows_;
  std::atomic<std::uint32_t> row_count_ = 0;
};

}  // namespace kestrel::hot
