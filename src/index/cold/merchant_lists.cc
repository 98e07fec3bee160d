#include "index/cold/merchant_lists.h"

#include <array>
#include <numeric>
#include <utility>

#include "index/cold/arrays.h"

namespace kestrel::cold {

MerchantLists::MerchantLists(std::span<const std::uint32_t> merchant_row_counts,
                             std::uint32_t row_count,
                             const std::function<std::uint32_t(std::uint32_t)>& get_merchant_index)
    : offsets_(merchant_row_counts.size() + 1) {
  const std::size_t max_row_count = get_max_listed_row_count(row_count);
  const auto visit_entries = [&](const auto& visit) {
    std::vector<std::uint32_t> end_chunks(merchant_row_counts.size());
    for (std::uint32_t row = 0; row < row_count; ++row) {
      const std::uint32_t merchant = get_merchant_index(row);
      if (merchant >= end_chunks.size() || merchant_row_counts[merchant] > max_row_count) continue;
      const std::uint32_t end_chunk = row / kRowsPerChunk + 1;
      const std::uint32_t difference = end_chunk - std::exchange(end_chunks[merchant], end_chunk);
      if (difference == 0) continue;
      std::array<std::uint8_t, 5> bytes;
      std::uint8_t* end = bytes.data();
      write_varint(difference, end);
      visit(merchant, std::span(bytes.data(), end));
    }
  };
  visit_entries(
      [&](std::uint32_t merchant, auto bytes) { offsets_[merchant + 1] += bytes.size(); });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  differences_.resize(offsets_.back());
  std::vector<std::uint32_t> ends = offsets_;
  visit_entries([&](std::uint32_t merchant, auto bytes) {
    for (const std::uint8_t byte : bytes) differences_[ends[merchant]++] = byte;
  });
}

void MerchantLists::append_chunks(std::uint32_t merchant_index,
                                  std::vector<std::uint32_t>& chunk_indexes) const {
  const std::uint8_t* input = differences_.data() + offsets_[merchant_index];
  const std::uint8_t* const end = differences_.data() + offsets_[merchant_index + 1];
  for (std::uint32_t end_chunk = 0; input != end;) {
    end_chunk += read_varint(input);
    chunk_indexes.push_back(end_chunk - 1);
  }
}

}  // namespace kestrel::cold
