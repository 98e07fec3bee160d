#include "index/cold/resident_sections.h"

namespace kestrel::cold {

void ResidentSections::derive_tables(const SegmentHeader& header) {
  first_cell_by_chunk.reserve(divide_rounding_up(graph_row_count, kRowsPerChunk));
  for (std::uint32_t index = 0; index < cells.size(); ++index) {
    first_cell_by_chunk.resize(
        divide_rounding_up(cells[index].first_row + cells[index].row_count, kRowsPerChunk), index);
  }
  ordinals_by_owner.reserve(get_owner_count());
  for (std::uint32_t owner = 0; owner < get_owner_count(); ++owner) {
    ordinals_by_owner.push_back(assign_merchant_ordinal(merchant_ids[get_merchant_index(owner)]));
  }
  if (header.has_merchant_lists == 0) return;
  merchant_lists = MerchantLists(merchant_row_counts, header.row_count, [&](std::uint32_t row) {
    return get_merchant_index(get_tag(row).owner_index);
  });
}

std::uint64_t ResidentSections::get_memory_bytes() const {
  std::uint64_t byte_count = merchant_lists.get_memory_bytes() +
                             view_array_bytes(first_cell_by_chunk).size() +
                             view_array_bytes(ordinals_by_owner).size();
  visit_sections(*this, [&](const auto& array) { byte_count += view_array_bytes(array).size(); });
  return byte_count;
}

}  // namespace kestrel::cold
