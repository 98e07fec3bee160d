// Leads from a merchant to its rows without a read: a resident list of the chunks that hold them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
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
  // Calls visit(chunk_index) for each of the merchant's chunks in ascending order. Requires
  // has_list.
  template <typename Visitor>
  void visit_chunks(std::uint32_t merchant_index, const Visitor& visit) const {
    // A load yields at least 57 bits, of which a gap's low part takes at most 24.
    constexpr int kMaxZeroCount = 32;
    const std::uint8_t* const bytes = bytes_.data();
    const int low_bit_count = bytes[offsets_[merchant_index]];
    const std::uint64_t end_offset = 8 * std::uint64_t{offsets_[merchant_index + 1]};
    std::uint32_t chunk = 0;
    for (std::uint64_t offset = 8 * (std::uint64_t{offsets_[merchant_index]} + 1);
         offset < end_offset;) {
      const std::uint64_t bits = load_bits(bytes, offset);
      const int zero_count = std::countr_zero(bits | 1ULL << kMaxZeroCount);
      offset += zero_count;
      chunk += zero_count << low_bit_count;
      if (zero_count == kMaxZeroCount || offset >= end_offset) [[unlikely]]
        continue;
      chunk += bits >> zero_count >> 1 & ((1U << low_bit_count) - 1);
      offset += low_bit_count + 1;
      visit(chunk++);
    }
  }
  std::size_t get_memory_bytes() const {
    return offsets_.size() * sizeof(std::uint32_t) + bytes_.size();
  }

 private:
  static std::uint64_t load_bits(const std::uint8_t* bytes, std::uint64_t bit_offset) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes + bit_offset / 8, sizeof(word));
    return word >> bit_offset % 8;
  }
  static void set_bits(std::uint64_t value, std::uint64_t bit_offset, std::uint8_t* bytes);

  std::uint32_t chunk_bits_ = 0;
  std::vector<std::uint32_t> offsets_;
  // For each list, one byte with a bit count, then the gaps between its chunks in a Rice code: the
  // high part as that many zeros, a one, and that count of low bits. Zeros fill the list.
  std::vector<std::uint8_t> bytes_;
};

}  // namespace kestrel::cold
