// An open segment file: its header, its resident sections, and access to its pages.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "index/cold/centroid_tree.h"
#include "index/cold/lookup_table.h"
#include "index/cold/residual_quantizer.h"
#include "index/common/search_query.h"

namespace kestrel::cold {

// The parts of a segment that stay in memory.
struct ResidentSections {
  // Calls visit(array) for each of the kSectionCount arrays in file order.
  template <typename Visitor>
  void visit_sections(const Visitor& visit) {
    const auto visit_each = [&](auto&... arrays) { (visit(arrays), ...); };
    visit_each(code_blocks, copy_tags, duplicate_sets, cells, first_cell_by_page, tree.group_tiles,
               tree.cell_tiles, tree.groups, quantizer, merchant_ids, merchant_row_counts,
               time_bounds, delisted_masks);
    for (LookupIndex& lookup : lookups) visit_each(lookup.first_keys, lookup.filter);
  }

  std::uint32_t get_graph_row_count() const { return code_blocks.size() * kRowsPerBlock; }
  bool is_graph_row(std::uint32_t row_index) const { return row_index < get_graph_row_count(); }
  RowTag get_tag(std::uint32_t row_index) const {
    return is_graph_row(row_index)
               ? std::bit_cast<RowTag>(
                     code_blocks[row_index / kRowsPerBlock].tags[row_index % kRowsPerBlock])
               : copy_tags[row_index - get_graph_row_count()];
  }
  // Requires a graph row.
  std::uint32_t find_cell(std::uint32_t row_index) const {
    std::uint32_t cell = first_cell_by_page[row_index / kRowsPerPage];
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
    return std::ranges::upper_bound(duplicate_sets, row_index, {},
                                    &DuplicateSet::first_copy_row)[-1]
        .graph_row;
  }
  std::uint32_t find_time_bucket(TimeMs time_ms) const {
    return std::ranges::upper_bound(time_bounds, time_ms) - time_bounds.begin();
  }

  simd::HugeArray<simd::CodeBlock> code_blocks;  // One code per graph row.
  simd::HugeArray<RowTag> copy_tags;             // One per later row.
  simd::HugeArray<DuplicateSet> duplicate_sets;  // Ascending in both fields.
  simd::HugeArray<Cell> cells;
  simd::HugeArray<std::uint32_t> first_cell_by_page;
  CentroidTree tree;
  simd::HugeArray<ResidualQuantizer> quantizer;  // One element.
  simd::HugeArray<MerchantId> merchant_ids;      // Ascending. Defines the merchant indexes.
  simd::HugeArray<std::uint32_t> merchant_row_counts;
  simd::HugeArray<TimeMs> time_bounds;  // Quantiles of the upload times.
  // One bit per row, one word per page: the listing state when the segment was built.
  simd::HugeArray<std::uint32_t> delisted_masks;
  // The key of kByTime is the offset from SegmentHeader::min_time_ms. Entries with equal keys are
  // ordered by image ID.
  std::array<LookupIndex, kLookupKindCount> lookups;
};

struct StoredRow {
  index::Hit hit;  // Its score is 0.
  simd::Int8Vector vector;
};

// Immutable and thread-safe.
struct SegmentFile {
  // Returns kDataLoss for a corrupt or truncated file, and kUnimplemented for an unknown
  // format version.
  static Result<SegmentFile> open(const Path& path);

  // Padding rows included.
  std::uint32_t get_row_count() const {
    return resident.get_graph_row_count() + resident.copy_tags.size();
  }
  LookupTable get_lookup_table(LookupKind kind) const {
    return {pages, header.first_lookup_pages[kind], resident.lookups[kind]};
  }
  index::Hit make_hit(const RowPage& page, std::size_t row_slot, float score) const;
  // Returns the row of each entry. Blocks on batched reads.
  Result<std::vector<StoredRow>> read_rows(std::span<const LookupEntry> entries) const;

  PageFile pages;
  SegmentHeader header;
  ResidentSections resident;
};

}  // namespace kestrel::cold
