#include "index/cold/search/chunk_selection.h"

#include <bit>

namespace kestrel::cold {
namespace {

constexpr std::size_t kMinScannedChunkCount = 8;
constexpr index::WorkUnits kSelectedChunkCost = 4;
constexpr index::WorkUnits kCellCost = 30;
constexpr index::WorkUnits kTestedChunkCost = 40;

}  // namespace

ChunkSelection::ChunkSelection(const SegmentFile& file, const SegmentFilter& filter,
                               std::span<const std::uint32_t> merchant_indexes)
    : file_(file),
      filter_(filter),
      chunk_bits_(std::countr_zero(file.resident.merchant_lists.get_rows_per_chunk())),
      words_((file.get_row_count() >> chunk_bits_) / 64 + 1),
      merchant_words_(file.resident.get_owner_count() / 64 + 1) {
  std::size_t chunk_count = 0;
  std::uint64_t* const words = words_.data();
  for (const std::uint32_t merchant_index : merchant_indexes) {
    merchant_words_[merchant_index / 64] |= std::uint64_t{1} << merchant_index % 64;
    file.resident.merchant_lists.visit_chunks(merchant_index, [&](std::uint32_t chunk) {
      words[chunk / 64] |= std::uint64_t{1} << chunk % 64;
      ++chunk_count;
    });
  }
  work_ = chunk_count * kSelectedChunkCost;
}

bool ChunkSelection::queue_cell(std::uint32_t cell_index) {
  const CellRows first = file_.resident.cell_rows[cell_index];
  const CellRows end = file_.resident.cell_rows[cell_index + 1];
  const std::size_t previous_count = ranges_.size();
  work_ += kCellCost;
  add_ranges({first.first_row, end.first_row});
  const std::size_t chunk_count = ranges_.size() - previous_count;
  if (chunk_count > kMinScannedChunkCount &&
      2 * chunk_count << chunk_bits_ > end.first_row - first.first_row) {
    ranges_.resize(previous_count);
    return false;
  }
  add_ranges({first.first_copy_row, end.first_copy_row});
  return true;
}

void ChunkSelection::add_ranges(RowRange range) {
  std::uint32_t chunk = range.begin >> chunk_bits_;
  while (range.begin < range.end && chunk << chunk_bits_ < range.end) {
    const std::uint64_t word = words_[chunk / 64] >> chunk % 64;
    if (word % 2 == 0) {
      chunk += word == 0 ? 64 - chunk % 64 : std::countr_zero(word);
      continue;
    }
    ranges_.push_back({std::max(range.begin, chunk << chunk_bits_),
                       std::min(range.end, (chunk + 1) << chunk_bits_)});
    filter_.prefetch_tag(ranges_.back().begin);
    filter_.prefetch_tag(ranges_.back().end - 1);
    ++chunk;
  }
}

std::span<const std::uint32_t> ChunkSelection::take_visible_rows() {
  // Local copies stay in registers while rows are written.
  const TagFormat tag_format = file_.resident.tag_format;
  const std::uint8_t* const tags = file_.resident.tags.data();
  const std::size_t merchant_count = file_.resident.merchant_ids.size();
  rows_.resize(std::max(rows_.size(), ranges_.size() << chunk_bits_));
  std::size_t row_count = 0;
  for (const RowRange range : ranges_) {
    for (std::uint32_t row = range.begin; row < range.end; ++row) {
      std::uint32_t merchant = tag_format.read_tag(tags, row).owner_index;
      if (merchant >= merchant_count) [[unlikely]] {
        merchant = file_.resident.get_merchant_index(merchant);
      }
      // A branch here would be unpredictable.
      rows_[row_count] = row;
      row_count += merchant_words_[merchant / 64] >> merchant % 64 & 1;
    }
  }
  work_ += ranges_.size() * kTestedChunkCost;
  ranges_.clear();
  return std::span(rows_).first(row_count);
}

}  // namespace kestrel::cold
