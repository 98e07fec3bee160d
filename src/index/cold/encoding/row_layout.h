// Decides the order of a segment's rows. See segment_format.h for the numbering.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "base/image_row.h"
#include "index/cold/format/segment_format.h"

namespace kestrel::cold {

inline constexpr std::uint32_t kPaddingRow = std::numeric_limits<std::uint32_t>::max();

struct RowLayout {
  std::uint32_t rows_per_page = 0;
  // For each row of the file, its index in the input or kPaddingRow. Fills whole pages.
  std::vector<std::uint32_t> input_indexes;
  // For each graph row, its vector. A padding row repeats the preceding vector.
  simd::HugeArray<simd::Int8Vector> vectors;
  std::vector<bool> has_older_copy;
  // The rows that belong to cells: [0, graph_row_count).
  std::uint32_t graph_row_count = 0;
  std::vector<Cell> cells;
  std::vector<DuplicateSet> duplicate_sets;
  std::vector<cells::GroupLayout> groups;  // See encode_cells.
};

// Keeps the photos of a product in one block, and similar blocks on one page, where possible.
RowLayout arrange_rows(std::span<const ImageRow> rows, std::size_t product_count,
                       std::uint32_t rows_per_page, std::size_t thread_count);

}  // namespace kestrel::cold
