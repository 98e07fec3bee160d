// The parts of a segment that stay in memory.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "base/merchant_filter.h"
#include "index/cold/format/lookup_table.h"
#include "index/cold/format/merchant_lists.h"
#include "index/cold/format/node_table.h"
#include "index/cold/format/residual_basis.h"
#include "index/cold/format/residual_quantizer.h"

namespace kestrel::cold {

// A search scans the cells that may hold a row with the query's own vector (see CentroidTree), and
// as many more, because a query that was rounded differently may rank them lower.
inline constexpr cells::CellOptions kCellOptions = {
    .has_node_ranges = true, .has_owners = false, .near_group_count = 12, .base_cell_rank = 15};

struct Codebook {
  // A node's code is its magnitudes, the byte of its norm and, if memory suffices, that of its
  // radius. The cells::CellIndex holds its signs.
  std::size_t get_node_bytes() const {
    return nodes.format.get_magnitude_bytes() + 1 + radius_bytes;
  }
  // A member's code is its signs, its magnitudes and the byte of its norm.
  std::size_t get_member_bytes() const {
    return sizeof(simd::SignCode) + members.format.get_magnitude_bytes() + 1;
  }

  ResidualBasis basis;
  ResidualQuantizer nodes;
  ResidualQuantizer members;
  std::uint32_t radius_bytes;  // 0 or 1.
};

// The first graph row of a cell, and the first copy of any of its vectors or of later ones.
struct CellRows {
  std::uint32_t first_row;
  std::uint32_t first_copy_row;
};

struct ResidentSections {
  // Calls visit(array) for each stored array in file order. Those of cell_index follow.
  template <typename Self, typename Visitor>
  static void visit_sections(Self& self, const Visitor& visit) {
    const auto visit_each = [&](auto&... arrays) { (visit(arrays), ...); };
    visit_each(self.node_codes, self.member_codes, self.nodes.chunks, self.tags,
               self.duplicate_sets, self.cells, self.centroids, self.codebook, self.merchant_ids,
               self.merchant_row_counts, self.large_products, self.category_ids,
               self.category_row_counts, self.time_bounds, self.delisted_masks);
    for (auto& lookup : self.lookups) visit_each(lookup.first_keys, lookup.filter);
  }
  template <typename Visitor>
  void visit_sections(const Visitor& visit) {
    visit_sections(*this, visit);
  }

  // Fills the tables that are not stored.
  void derive_tables(const SegmentHeader& header);
  std::uint64_t get_memory_bytes() const;

  RowTag get_tag(std::uint32_t row_index) const {
    return tag_format.read_tag(tags.data(), row_index);
  }
  std::uint32_t get_owner_count() const { return merchant_ids.size() + large_products.size(); }
  bool is_padding(const RowTag& tag) const { return tag.owner_index == get_owner_count(); }
  // Returns null for a merchant and for padding.
  const LargeProduct* find_large_product(std::uint32_t owner_index) const {
    const std::size_t index = owner_index - merchant_ids.size();
    return index < large_products.size() ? &large_products[index] : nullptr;
  }
  // Returns the owner count for padding.
  std::uint32_t get_merchant_index(std::uint32_t owner_index) const {
    const LargeProduct* const product = find_large_product(owner_index);
    return product == nullptr ? owner_index : product->merchant_index;
  }
  std::optional<std::uint32_t> find_merchant_index(MerchantId merchant_id) const {
    const MerchantId* const stored_id = std::ranges::lower_bound(merchant_ids, merchant_id);
    if (stored_id == merchant_ids.end() || *stored_id != merchant_id) return std::nullopt;
    return stored_id - merchant_ids.begin();
  }
  std::uint32_t find_time_bucket(TimeMs time_ms) const {
    return std::ranges::upper_bound(time_bounds, time_ms) - time_bounds.begin();
  }

  std::uint32_t get_node_count() const { return nodes.count_nodes(graph_row_count); }
  bool is_graph_row(std::uint32_t row_index) const { return row_index < graph_row_count; }
  // Requires a graph row.
  std::uint32_t find_cell(std::uint32_t row_index) const {
    std::uint32_t cell = nodes.get_chunk(row_index).first_cell;
    while (row_index >= cells[cell].first_row + cells[cell].row_count) ++cell;
    return cell;
  }
  // Returns the next older row with the same vector. Requires RowTag::has_older_copy.
  std::uint32_t find_older_copy(std::uint32_t row_index) const {
    if (!is_graph_row(row_index)) return row_index + 1;
    return std::ranges::lower_bound(duplicate_sets, row_index, {}, &DuplicateSet::graph_row)
        ->first_copy_row;
  }
  // Returns the graph row that has the same vector.
  std::uint32_t find_graph_row(std::uint32_t row_index) const {
    if (is_graph_row(row_index)) return row_index;
    // The branches of std::upper_bound would be unpredictable.
    std::size_t index = 0;
    for (std::size_t count = duplicate_sets.size(); count > 1; count -= count / 2) {
      index +=
          count / 2 *
          static_cast<std::size_t>(duplicate_sets[index + count / 2].first_copy_row <= row_index);
    }
    return duplicate_sets[index].graph_row;
  }

  // Both end with simd::kCodePaddingCount unused bytes. See Codebook.
  simd::HugeArray<std::uint8_t> node_codes;
  simd::HugeArray<std::uint8_t> member_codes;
  NodeTable nodes;
  simd::HugeArray<std::uint8_t> tags;            // One per row; see TagFormat.
  simd::HugeArray<DuplicateSet> duplicate_sets;  // Ascending in both fields.
  simd::HugeArray<Cell> cells;
  simd::HugeArray<simd::FixedPointVector> centroids;  // The mean of each cell, rotated.
  std::unique_ptr<cells::CellIndex> cell_index;  // Has the same cells. See convert_to_cell_basis.
  simd::HugeArray<Codebook> codebook;            // One element.
  simd::HugeArray<MerchantId> merchant_ids;      // Ascending. Defines the merchant indexes.
  simd::HugeArray<std::uint32_t> merchant_row_counts;
  simd::HugeArray<LargeProduct> large_products;  // By ascending product ID.
  simd::HugeArray<CategoryId> category_ids;      // Ascending. Defines the category indexes.
  simd::HugeArray<std::uint32_t> category_row_counts;
  simd::HugeArray<TimeMs> time_bounds;  // Quantiles of the upload times.
  // One bit per row: the listing state at the build. Freed once SegmentMasks holds it.
  simd::HugeArray<std::uint32_t> delisted_masks;
  // The key of kByTime is the offset from SegmentHeader::min_time_ms. Entries with equal keys are
  // ordered by image ID. kByCategory is empty if all rows have one category.
  std::array<LookupIndex, kLookupKindCount> lookups;

  // Copies from the header.
  TagFormat tag_format{};
  std::uint32_t graph_row_count = 0;

  // Not stored.
  std::vector<MerchantOrdinal> ordinals_by_owner;
  MerchantLists merchant_lists;
  std::vector<CellRows> cell_rows;  // Ends with a sentinel. Empty without merchant lists.
};

}  // namespace kestrel::cold
