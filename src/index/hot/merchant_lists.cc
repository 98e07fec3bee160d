#include "index/hot/merchant_lists.h"

#include "base/bytes.h"
#include "base/merchant_filter.h"

namespace kestrel::hot {

MerchantLists::MerchantLists(std::size_t max_row_count)
    : merchants_(max_row_count), chunks_(max_row_count), merchants_by_id_(max_row_count) {}

std::uint32_t MerchantLists::add_merchant(MerchantId merchant_id) {
  if (const auto existing = find_merchant(merchant_id)) return *existing;
  assign_merchant_ordinal(merchant_id);
  const std::uint32_t merchant_index = merchants_.size();
  merchants_[merchant_index].merchant_id = merchant_id;
  merchants_.resize(merchant_index + 1);
  merchants_by_id_.add_item(mix_bits(merchant_id),
                            [&](std::uint32_t item) { return mix_bits(get_merchant_id(item)); });
  return merchant_index;
}

void MerchantLists::add_row(std::uint32_t merchant_index, std::uint32_t row_index) {
  ListHead head = merchants_[merchant_index].head.load(std::memory_order_relaxed);
  if (head.row_count % kRowsPerChunk == 0) {
    chunks_.push_back({.previous_index = head.last_chunk_index});
    head.last_chunk_index = chunks_.size() - 1;
  }
  chunks_[head.last_chunk_index].row_indexes[head.row_count++ % kRowsPerChunk] = row_index;
  merchants_[merchant_index].head.store(head, std::memory_order_release);
}

std::optional<std::uint32_t> MerchantLists::find_merchant(MerchantId merchant_id) const {
  std::optional<std::uint32_t> match;
  merchants_by_id_.visit_candidates(mix_bits(merchant_id), [&](std::uint32_t item) {
    if (get_merchant_id(item) == merchant_id) match = item;
    return !match;
  });
  return match;
}

}  // namespace kestrel::hot
