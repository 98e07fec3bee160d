#include "index/cold/format/resident_sections.h"

namespace kestrel::cold {

void ResidentSections::derive_tables(const SegmentHeader& header) {
  ordinals_by_owner.reserve(get_owner_count());
  for (std::uint32_t owner = 0; owner < get_owner_count(); ++owner) {
    ordinals_by_owner.push_back(assign_merchant_ordinal(merchant_ids[get_merchant_index(owner)]));
  }
  if (header.list_chunk_bits == 0) return;
  merchant_lists = MerchantLists(
      merchant_row_counts, header.row_count, header.list_chunk_bits,
      [&](std::uint32_t row) { return get_merchant_index(get_tag(row).owner_index); });
}

std::uint64_t ResidentSections::get_memory_bytes() const {
  std::uint64_t byte_count = merchant_lists.get_memory_bytes() + cell_index->get_memory_bytes() +
                             view_array_bytes(ordinals_by_owner).size();
  visit_sections(*this, [&](const auto& array) { byte_count += view_array_bytes(array).size(); });
  return byte_count;
}

}  // namespace kestrel::cold
