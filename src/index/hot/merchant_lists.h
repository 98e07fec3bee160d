// Numbers the merchants of one index densely, and lists the rows of each.
// One writer at a time calls the non-const methods, and readers take no lock.
#pragma once

#include <array>
#include <optional>

#include "base/types.h"
#include "index/hot/hash_chains.h"

namespace kestrel::hot {

class MerchantLists {
 public:
  explicit MerchantLists(std::size_t max_row_count);

  // Returns the merchant's index, which is new if the merchant is.
  std::uint32_t add_merchant(MerchantId merchant_id);
  // Row indexes must ascend.
  void add_row(std::uint32_t merchant_index, std::uint32_t row_index);

  std::optional<std::uint32_t> find_merchant(MerchantId merchant_id) const;
  std::size_t get_merchant_count() const { return merchants_.size(); }
  MerchantId get_merchant_id(std::uint32_t merchant_index) const {
    return merchants_[merchant_index].merchant_id;
  }
  std::uint32_t get_row_count(std::uint32_t merchant_index) const {
    return merchants_[merchant_index].head.load().row_count;
  }

  // Calls visit(row_index), newest first, until it returns false.
  template <typename Visit>
  void visit_rows(std::uint32_t merchant_index, const Visit& visit) const {
    auto [row_count, chunk_index] = merchants_[merchant_index].head.load();
    while (row_count > 0) {
      const Chunk& chunk = chunks_[chunk_index];
      chunk_index = chunk.previous_index;
      __builtin_prefetch(&chunks_[chunk_index]);
      do {
        if (!visit(chunk.row_indexes[--row_count % kRowsPerChunk])) return;
      } while (row_count % kRowsPerChunk != 0);
    }
  }

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(merchants_);
    visit(chunks_);
    merchants_by_id_.visit_arrays(visit);
  }

 private:
  static constexpr std::uint32_t kRowsPerChunk = 15;

  // One cache line.
  struct Chunk {
    std::uint32_t previous_index;
    std::array<std::uint32_t, kRowsPerChunk> row_indexes;
  };
  struct ListHead {
    std::uint32_t row_count;
    std::uint32_t last_chunk_index;
  };
  struct Merchant {
    MerchantId merchant_id;
    std::atomic<ListHead> head;  // Its store publishes the rows that it counts.
  };

  simd::GrowingArray<Merchant> merchants_;
  simd::GrowingArray<Chunk> chunks_;
  HashChains merchants_by_id_;
};

}  // namespace kestrel::hot
