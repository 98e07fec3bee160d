// Leads from a merchant to its rows without a read: a resident list of the chunks that hold them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace kestrel::cold {

// A chunk has 2^chunk_bits rows. Smaller chunks take more memory, and leave fewer tags to test.
inline constexpr std::uint8_t kCoarseChunkBits = 5;
inline constexpr std::uint8_t kFineChunkBits = 3;

// For a filter that passes more of a segment's rows, a scan of the nearest cells is faster than
// scoring every passing row.
inline std::size_t get_max_listed_row_count(std::size_t segment_row_count) {
  return std::max<std::size_t>(8192, segment_row_count / 128);
}

// Immutable and thread-safe.
class MerchantLists {
 public:
  // Has no list.
  MerchantLists() = default;
  // Lists the merchants that have at most get_max_listed_row_count(row_count) rows. Rows for which
  // get_merchant_index returns merchant_row_counts.size() or more have no merchant.
  MerchantLists(std::span<const std::uint32_t> merchant_row_counts, std::uint32_t row_count,
                std::uint32_t chunk_bits,
                const std::function<std::uint32_t(std::uint32_t)>& get_merchant_index);

  bool has_list(std::uint32_t merchant_index) const {
    return !offsets_.empty() && offsets_[merchant_index] != offsets_[merchant_index + 1];
  }
  std::uint32_t get_rows_per_chunk() const { return 1U << chunk_bits_; }
  // Appends the first row of each of the merchant's chunks in ascending order. Requires has_list.
  void append_first_rows(std::uint32_t merchant_index,
                         std::vector<std::uint32_t>& row_indexes) const;
  std::size_t get_memory_bytes() const {
    return offsets_.size() * sizeof(std::uint32_t) + bytes_.size();
  }

 private:
  std::uint32_t chunk_bits_ = 0;
  std::vector<std::uint32_t> offsets_;
  // For each list, one byte with a bit count, then the gaps between its chunks in a Rice code: the
  // high part as that many zeros, a one, and that count of low bits. Zeros fill the list.
  std::vector<std::uint8_t> bytes_;
};

}  // namespace kestrel::cold
