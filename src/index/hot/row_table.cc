#include "index/hot/row_table.h"

#include <algorithm>
#include <bit>

namespace kestrel::hot {
namespace {

// Four columns have up to 64 bits, and the others at most 98 together.
constexpr std::size_t kMaxWordsPerRow = 6;
// unpack_field reads two words, even for a last column without bits.
constexpr std::size_t kPaddingWordCount = 2;

}  // namespace

RowTable::RowTable(std::size_t max_row_count)
    : blocks_(max_row_count / kRowsPerBlock + 1),
      block_times_(blocks_.capacity()),
      span_times_(blocks_.capacity() / kBlocksPerSpan + 1),
      words_(max_row_count * kMaxWordsPerRow),
      open_rows_(kRowsPerBlock) {}

void RowTable::add_row(const StoredRow& row) {
  const std::size_t slot = open_rows_.size();
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    open_rows_[slot][column].store(row[column], std::memory_order_release);
  }
  open_rows_.resize((slot + 1) % kRowsPerBlock);
  if (slot + 1 == kRowsPerBlock) pack_open_rows();
  row_count_.store(size() + 1, std::memory_order_release);
}

void RowTable::release_rows(std::uint32_t first_row) {
  const std::size_t packed_count = blocks_.size();
  if (packed_count == 0) return;
  const std::size_t first_block =
      std::min<std::size_t>(first_row / kRowsPerBlock, packed_count - 1);
  words_.release_prefix(blocks_[first_block].first_word);
  blocks_.release_prefix(first_block);
}

StoredRow RowTable::read_row(std::uint32_t row_index) const {
  StoredRow row;
  if (!is_packed(row_index)) [[unlikely]] {
    std::ranges::copy(open_rows_[row_index % kRowsPerBlock], row.begin());
    if (!is_packed(row_index)) return row;
  }
  const Block& block = blocks_[row_index / kRowsPerBlock];
#pragma GCC unroll 10
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    row[column] = unpack_field(block, row_index % kRowsPerBlock, static_cast<Column>(column));
  }
  return row;
}

void RowTable::pack_open_rows() {
  const std::span rows(open_rows_.data(), kRowsPerBlock);
  Block block{.first_word = words_.size()};
  block.minima.fill(UINT64_MAX);
  StoredRow maxima{};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    for (const auto& row : rows) {
      block.minima[column] = std::min(block.minima[column], row[column].load());
      maxima[column] = std::max(maxima[column], row[column].load());
    }
    block.bit_offsets[column + 1] =
        block.bit_offsets[column] + std::bit_width(maxima[column] - block.minima[column]);
  }
  words_.resize(block.first_word + kRowsPerBlock * block.bit_offsets.back() / 64 +
                kPaddingWordCount);
  for (std::size_t slot = 0; slot < kRowsPerBlock; ++slot) {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      const std::size_t bit = slot * block.bit_offsets.back() + block.bit_offsets[column];
      const std::uint64_t difference = rows[slot][column] - block.minima[column];
      words_[block.first_word + bit / 64] |= difference << bit % 64;
      words_[block.first_word + bit / 64 + 1] |= difference >> 1 >> (63 - bit % 64);
    }
  }
  block_times_.push_back(
      {decode_time(block.minima[kUploadTime]), decode_time(maxima[kUploadTime])});
  blocks_.push_back(block);
  if (blocks_.size() % kBlocksPerSpan != 0) return;
  const auto times = block_times_.get_span().last(kBlocksPerSpan);
  span_times_.push_back({std::ranges::min(times, {}, &TimeRange::min_ms).min_ms,
                         std::ranges::max(times, {}, &TimeRange::max_ms).max_ms});
}

std::uint32_t RowTable::narrow_range(TimeRange times, RowRange& range) const {
  constexpr std::uint32_t kRowsPerSpan = kBlocksPerSpan * kRowsPerBlock;
  RowRange narrowed;
  std::uint32_t row_count = 0;
  for (std::uint32_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    const std::uint32_t span = begin / kRowsPerSpan;
    const bool is_uniform = span < span_times_.size() && (times.contains(span_times_[span]) ||
                                                          !times.overlaps(span_times_[span]));
    const std::uint32_t step = is_uniform ? kRowsPerSpan : kRowsPerBlock;
    end = std::min(range.end, (begin / step + 1) * step);
    if (!may_contain_time(begin, times)) continue;
    narrowed = {row_count == 0 ? begin : narrowed.begin, end};
    row_count += end - begin;
  }
  range = narrowed;
  return row_count;
}

}  // namespace kestrel::hot
