// Leads from a merchant to its rows without a read: a resident list of the chunks that hold them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace kestrel::cold {

inline constexpr std::uint32_t kRowsPerChunk = 32;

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
                const std::function<std::uint32_t(std::uint32_t)>& get_merchant_index);

  bool has_list(std::uint32_t merchant_index) const {
    return !offsets_.empty() && offsets_[merchant_index] != offsets_[merchant_index + 1];
  }
  // Appends the merchant's chunk indexes in ascending order. Requires has_list.
  void append_chunks(std::uint32_t merchant_index, std::vector<std::uint32_t>& chunk_indexes) const;
  std::size_t get_memory_bytes() const {
    return offsets_.size() * sizeof(std::uint32_t) + differences_.size();
  }

 private:
  std::vector<std::uint32_t> offsets_;
  std::vector<std::uint8_t> differences_;  // Between consecutive chunk indexes, as varints.
};

}  // namespace kestrel::cold
