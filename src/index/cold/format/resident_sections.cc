#include "index/cold/format/resident_sections.h"

namespace kestrel::cold {

void ResidentSections::derive_tables(const SegmentHeader& header) {
  ordinals_by_owner.reserve(get_owner_count());
  for (std::uint32_t owner = 0; owner < get_owner_count(); ++owner) {
    ordinals_by_owner.push_back(assign_merchant_ordinal(merchant_ids[get_merchant_index(owner)]));
  }
  if (header.list_chunk_bits == 0) return;
  cell_rows.resize(cells.size() + 1, {graph_row_count, header.row_count});
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const std::uint32_t row = cell_rows[cell].first_row = cells[cell].first_row;
    const auto* set = std::ranges::lower_bound(duplicate_sets, row, {}, &DuplicateSet::graph_row);
    if (set != duplicate_sets.end()) cell_rows[cell].first_copy_row = set->first_copy_row;
  }
  merchant_lists = MerchantLists(
      merchant_row_counts, header.row_count, header.list_chunk_bits,
      [&](std::uint32_t row) { return get_merchant_index(get_tag(row).owner_index); });
}

std::uint64_t ResidentSections::get_memory_bytes() const {
  std::uint64_t byte_count = merchant_lists.get_memory_bytes() +
                             view_array_bytes(cell_rows).size() + cell_index->get_memory_bytes() +
                             view_array_bytes(ordinals_by_owner).size();
  visit_sections(*this, [&](const auto& array) { byte_count += view_array_bytes(array).size(); });
  return byte_count;
}

}  // namespace kestrel::cold
