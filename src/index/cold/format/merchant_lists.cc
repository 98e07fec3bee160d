#include "index/cold/format/merchant_lists.h"

#include <bit>
#include <cstring>
#include <utility>

namespace kestrel::cold {

void MerchantLists::set_bits(std::uint64_t value, std::uint64_t bit_offset, std::uint8_t* bytes) {
  const std::uint64_t word = load_bits(bytes + bit_offset / 8, 0) | value << bit_offset % 8;
  std::memcpy(bytes + bit_offset / 8, &word, sizeof(word));
}

MerchantLists::MerchantLists(std::span<const std::uint32_t> merchant_row_counts,
                             std::uint32_t row_count, std::uint32_t chunk_bits,
                             const std::function<std::uint32_t(std::uint32_t)>& get_merchant_index)
    : chunk_bits_(chunk_bits), offsets_(merchant_row_counts.size() + 1) {
  const std::size_t merchant_count = merchant_row_counts.size();
  const std::size_t max_row_count = get_max_listed_row_count(row_count);
  const auto visit_gaps = [&](const auto& visit) {
    std::vector<std::uint32_t> end_chunks(merchant_count);
    for (std::uint32_t row = 0; row < row_count; ++row) {
      const std::uint32_t merchant = get_merchant_index(row);
      if (merchant >= merchant_count || merchant_row_counts[merchant] > max_row_count) continue;
      const std::uint32_t end_chunk = (row >> chunk_bits) + 1;
      const std::uint32_t difference = end_chunk - std::exchange(end_chunks[merchant], end_chunk);
      if (difference > 0) visit(merchant, difference - 1);
    }
  };
  std::vector<std::uint32_t> entry_counts(merchant_count);
  std::vector<std::uint64_t> gap_sums(merchant_count);
  visit_gaps([&](std::uint32_t merchant, std::uint32_t gap) {
    ++entry_counts[merchant];
    gap_sums[merchant] += gap;
  });
  std::vector<std::uint8_t> low_bit_counts(merchant_count);
  for (std::size_t merchant = 0; merchant < merchant_count; ++merchant) {
    const std::uint64_t entry_count = entry_counts[merchant];
    std::uint64_t byte_count = 0;
    if (entry_count > 0) {
      const int low_bit_count = std::bit_width(gap_sums[merchant] / entry_count / 2);
      low_bit_counts[merchant] = low_bit_count;
      // An upper bound, because each gap's high part is rounded down by itself.
      const std::uint64_t bit_count =
          entry_count * (low_bit_count + 1) + (gap_sums[merchant] >> low_bit_count);
      byte_count = 1 + (bit_count + 7) / 8;
    }
    offsets_[merchant + 1] = offsets_[merchant] + byte_count;
  }
  bytes_.resize(offsets_.back() + sizeof(std::uint64_t));
  std::vector<std::uint64_t> bit_offsets(merchant_count);
  for (std::size_t merchant = 0; merchant < merchant_count; ++merchant) {
    if (has_list(merchant)) bytes_[offsets_[merchant]] = low_bit_counts[merchant];
    bit_offsets[merchant] = 8 * (std::uint64_t{offsets_[merchant]} + 1);
  }
  visit_gaps([&](std::uint32_t merchant, std::uint64_t gap) {
    const int low_bit_count = low_bit_counts[merchant];
    bit_offsets[merchant] += gap >> low_bit_count;
    set_bits((gap & ((1U << low_bit_count) - 1)) << 1 | 1, bit_offsets[merchant], bytes_.data());
    bit_offsets[merchant] += low_bit_count + 1;
  });
}

}  // namespace kestrel::cold
